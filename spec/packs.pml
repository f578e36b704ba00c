/*
 * Order and retries through an edge, as internal/serving/session has them. One connection sends some commands
 * on one key. Their copies are delayed, pass each other, are refused or lose their links, and the edge sends
 * more, withdraws numbers and takes new ones. The replicas are one history here: the other models show that.
 *
 * A pack is only a way to carry copies, and each of them may meet any fate. So packs, links and timers are no
 * part of the state: the edge may send a copy whenever its rules allow, which covers hedges, probes and retries.
 * In every reachable state:
 *
 *   - no write has run twice, and one that was refused has not run, and never does;
 *   - no write runs after a later command has, unless it has been answered UNKNOWN;
 *   - a read that is answered saw no later write, and every earlier write that was not answered UNKNOWN and runs at all;
 *   - of two reads that are answered, the later saw no less.
 */

#include "common.h"

#ifndef COMMANDS
#define COMMANDS 3
#endif
#ifndef READS
#define READS 2		/* which of them read, as bits */
#endif
#ifndef RUNNERS
#define RUNNERS 0	/* which of them turn out to need a runner, and so cannot run chained */
#endif
#ifndef NEW_IDS
#define NEW_IDS 0	/* which of them have ids of their own, and so are void once they are refused */
#endif
#ifndef EXTRA
#define EXTRA 1		/* copies and withdrawals beyond one for each command */
#endif
#define COPIES (COMMANDS + EXTRA)

#define COPY_NAMES_NONE		1
#define FOLLOWS_BARE_READ	2
#define READ_NOT_KEPT		3
#define REFUSED_IN_DOUBT	4
#define REFUSED_OUT_OF_TURN	5
#define RENUMBERED_IN_DOUBT	6
#define READ_RENUMBERED		7
#define WITHDRAWN_COUNTS	8
#define UNCHAINED_AT_ONCE	9
#define ACKNOWLEDGED_COUNTS	10

#define IS_READ(c)	(READS >> (c) & 1)
#define NEEDS_RUNNER(c)	(RUNNERS >> (c) & 1)
#define IS_VOID(c)	(NEW_IDS >> (c) & 1 && cmd[c].answer == REFUSED)
#define BIT(c)		(1 << (c))

/* Forms. */
#define UNFORMED	0
#define BARE		1
#define NUMBERED	2
#define CHAINED		3
#define WITHDRAWAL	4	/* only of a copy */

/* Replies and answers. */
#define NONE		0
#define OUTCOME		1
#define REFUSED		2	/* also for a broken chain */
#define WITHDRAWN	3
#define UNKNOWN		4

typedef Command {
	byte form, number;	/* a number is the index of the first copy that had it, plus one */
	bit doubtful, withdrawing;
	bit done;		/* it gets no more copies */
	byte answer;		/* given once it has left the line */
	bit left;
	byte saw		/* what an answered read saw */
}

typedef Copy {
	byte command, form, number, names;
	bit onItsWay;		/* to the history */
	bit open;		/* the edge awaits its reply */
	byte reply, saw
}

Command cmd[COMMANDS];
Copy copy[COPIES];
byte submitted, sent;

/* The history. ran has the writes that have run. */
byte ran;
byte kept[COPIES + 1], keptSaw[COPIES + 1];	/* by number */
bit acknowledged[COPIES + 1];

byte c, k, i, before, opens;

/* Sets before to one more than the predecessor of c, or to zero. Only the last on the key is one, that is not void. */
inline findPredecessor() {
	before = c;
	do
	:: before > 0 && !cmd[before - 1].left && IS_VOID(before - 1) -> before--
	:: else -> break
	od;
	before = (before > 0 && !cmd[before - 1].left -> before : 0)
}

inline countOpen() {
	opens = 0;
	for (i : 0 .. COPIES - 1) { opens = opens + (copy[i].open && copy[i].command == c) }
	i = 0
}
#define MAY_RUN (cmd[c].form != BARE && (opens > 0 || cmd[c].doubtful))

/* The replies to its copies no longer matter, and the replicas may forget its number. */
inline forgetCopies() {
	for (i : 0 .. COPIES - 1) {
		if
		:: copy[i].command == c -> copy[i].open = 0; copy[i].reply = NONE; copy[i].saw = 0
		:: else
		fi
	}
	i = 0;
	acknowledged[cmd[c].number] = cmd[c].number > 0;
	cmd[c].form = UNFORMED; cmd[c].number = 0; cmd[c].doubtful = 0; cmd[c].withdrawing = 0
}

inline finish(with) {
	cmd[c].done = 1; cmd[c].answer = with;
	forgetCopies();
	cmd[c].left = (with == OUTCOME || weak(REFUSED_OUT_OF_TURN))
}

inline send(as, named) {
	copy[sent].command = c; copy[sent].form = as; copy[sent].number = cmd[c].number; copy[sent].names = named;
	copy[sent].onItsWay = 1; copy[sent].open = 1;
	printf("process sends copy %d of command %d in form %d, as number %d after %d\n", sent, c, as, cmd[c].number, named);
	sent++
}

inline execute() {
	if
	:: IS_READ(c) -> copy[k].saw = ran
	:: else ->
		assert(!(ran & BIT(c)));
		assert(ran < BIT(c) || cmd[c].left && cmd[c].answer == UNKNOWN);
		ran = ran | BIT(c)
	fi;
	copy[k].reply = OUTCOME
}

#define HAS_RUN(n) (kept[n] == OUTCOME || weak(WITHDRAWN_COUNTS) && kept[n] == WITHDRAWN || weak(ACKNOWLEDGED_COUNTS) && acknowledged[n])

inline apply() {
	if
	:: copy[k].form == BARE -> execute()
	:: copy[k].form != BARE && kept[copy[k].number] != NONE && !(weak(READ_NOT_KEPT) && IS_READ(c)) ->
		copy[k].reply = kept[copy[k].number]; copy[k].saw = keptSaw[copy[k].number]
	:: else ->
		if
		:: copy[k].form == WITHDRAWAL -> kept[copy[k].number] = WITHDRAWN; copy[k].reply = WITHDRAWN
		:: copy[k].form == CHAINED && (NEEDS_RUNNER(c) || copy[k].names > 0 && !HAS_RUN(copy[k].names)) -> copy[k].reply = REFUSED
		:: else -> execute(); kept[copy[k].number] = OUTCOME; keptSaw[copy[k].number] = copy[k].saw
		fi
	fi
}

inline check() {
	for (c : 0 .. COMMANDS - 1) {
		assert(IS_READ(c) || cmd[c].answer != REFUSED || !(ran & BIT(c)));
		if
		:: IS_READ(c) && cmd[c].answer == OUTCOME ->
			assert(cmd[c].saw < BIT(c));
			for (i : 0 .. c - 1) {
				assert(cmd[i].answer == UNKNOWN || !(ran & ~cmd[c].saw & BIT(i)));
				assert(!IS_READ(i) || !(cmd[i].saw & ~cmd[c].saw))
			}
		:: else
		fi
	}
	c = 0; k = 0; i = 0; before = 0; opens = 0
}

active proctype edge() {
end:	do
	:: atomic {
		/* The edge acts on a command. The first copies leave in order. */
		choose(c, 0, COMMANDS - 1);
		countOpen(); findPredecessor();
		if
		:: c <= submitted && !cmd[c].done && !cmd[c].withdrawing && (c == submitted || sent - submitted < EXTRA) ->
			if
			:: before == 0 && cmd[c].form != UNFORMED -> send(cmd[c].form, 0)
			:: before > 0 && weak(FOLLOWS_BARE_READ) && cmd[before - 1].form == BARE && cmd[c].form == UNFORMED ||
			   before > 0 && weak(UNCHAINED_AT_ONCE) && NEEDS_RUNNER(c) && c < submitted && cmd[c].form == UNFORMED ||
			   before == 0 && cmd[c].form == UNFORMED ->
				if
				:: IS_READ(c) -> cmd[c].form = BARE
				:: cmd[c].number = sent + 1; cmd[c].form = (IS_READ(c) -> CHAINED : NUMBERED)
				fi;
				send(cmd[c].form, 0)
			:: before > 0 && cmd[before - 1].number > 0 && (cmd[c].form == UNFORMED || cmd[c].number > cmd[before - 1].number) ->
				cmd[c].form = CHAINED; cmd[c].number = (cmd[c].number > 0 -> cmd[c].number : sent + 1);
				send(CHAINED, (weak(COPY_NAMES_NONE) && c < submitted -> 0 : cmd[before - 1].number))
			:: else -> goto over
			fi;
			submitted = max(submitted, c + 1)
		:: cmd[c].number > 0 && MAY_RUN && sent - submitted < EXTRA -> cmd[c].withdrawing = 1; send(WITHDRAWAL, 0)
		:: cmd[c].number > 0 && (!MAY_RUN || weak(RENUMBERED_IN_DOUBT) || weak(READ_RENUMBERED) && IS_READ(c)) ->
			printf("process drops the number of command %d\n", c);
			forgetCopies()
		:: c < submitted && !cmd[c].done ->
			printf("process gives command %d up\n", c);
			if
			:: MAY_RUN && !IS_READ(c) && !weak(REFUSED_IN_DOUBT) -> finish(UNKNOWN)
			:: else -> finish(REFUSED)
			fi
		:: cmd[c].done && !cmd[c].left && before == 0 -> cmd[c].left = 1
		:: else
		fi;
over:		check()
	}
	:: atomic {
		/* Something becomes of a copy. */
		sent > 0;
		choose(k, 0, sent - 1);
		c = copy[k].command;
		if
		:: copy[k].onItsWay ->
			copy[k].onItsWay = 0;
			if
			:: apply()
			:: copy[k].open -> copy[k].reply = REFUSED	/* by a proposer, or since its session has forgotten what it names */
			fi;
			printf("replica answers copy %d with %d\n", k, copy[k].reply);
			if
			:: !copy[k].open -> copy[k].reply = NONE; copy[k].saw = 0
			:: else
			fi
		:: copy[k].open ->
			printf("process loses the link of copy %d\n", k);
			copy[k].open = 0; copy[k].reply = NONE; copy[k].saw = 0; cmd[c].doubtful = 1
		:: copy[k].open && copy[k].reply != NONE ->
			printf("process hears the reply to copy %d\n", k);
			if
			:: copy[k].reply == OUTCOME -> cmd[c].saw = copy[k].saw; finish(OUTCOME)
			:: copy[k].reply == WITHDRAWN -> forgetCopies()
			:: else -> copy[k].open = 0; copy[k].reply = NONE
			fi
		:: else
		fi;
		if
		:: !copy[k].open && !copy[k].onItsWay -> copy[k].command = 0; copy[k].form = 0; copy[k].number = 0; copy[k].names = 0
		:: else
		fi;
		check()
	}
	od
}
