/*
 * A split. A parent gives one slot to a child, while commands for it are sent, copied, delayed and lost.
 * Each group is one history here: the other models show that its replicas agree.
 *
 * Commands 0 and 1 are two tries of one id, on a key of that slot. Command 2 crosses slots.
 * In every reachable state:
 *
 *   - at most one group serves the slot, and one of them keeps its keys;
 *   - no command, and no id, has charged twice;
 *   - whoever serves the slot has every charge that was acknowledged;
 *   - a command that was refused has not run, and never does.
 */

#include "common.h"

#ifndef COPIES
#define COPIES 3	/* that each command may send */
#endif
#ifndef IDS
#define IDS 1		/* whether command 0 has an id, and so a second try */
#endif
#ifndef CROSSING
#define CROSSING 0	/* whether command 2 is sent in place of the others */
#endif
#ifndef OUTER
#define OUTER 0		/* whether a Go client behind edges numbers the commands, with one session for both groups */
#endif

#define ONLY_PROPOSER_CHECKS	1
#define SLOT_BEFORE_REPLY	2
#define PROPOSER_SKIPS_REPLY	3
#define RENUMBERED_BY_MAP	4
#define SESSIONS_LEFT_BEHIND	5
#define IDS_LEFT_BEHIND		6
#define FOUNDED_AT_PLAN		7
#define FOUNDED_BEHIND		8
#define RELEASED_EARLY		9
#define CROSSSLOT_FORGOTTEN	10
#define EDGE_REFUSES_NUMBERED	11
#define LATE_STEP_COUNTS	12

/* The parent's stages. Counting changes nothing that is modelled. */
#define WHOLE		0
#define TRIED		1
#define PLANNED		2
#define CEDED		3
#define RELEASED	4
#define NO_STEP		5

/* Replies. */
#define NONE		0
#define GRANTED		1
#define CROSSSLOT	2
#define WRONGGROUP	3

#define CROSSES(c)	((c) == 2)
#define CHARGE(c)	(CROSSES(c) -> 1 : 0)	/* the tries of an id are one charge */
#define EXISTS(c)	(CROSSING -> CROSSES(c) : (c) <= IDS)

typedef Replica {
	byte reply[3];	/* what the sessions remember */
	bool id;
	byte charged[2]
}

Replica parent, child, lagging;	/* the last is a replica or a follower of the parent that may be behind */
byte stage, laggingStage;
byte step = NO_STEP;		/* a barrier that has been proposed */
bool stepIsLate;		/* another has been passed since */
bool serving, confirmed;	/* the child */
bool childAnswered;
bool edgeKnows;			/* that the slot is the child's */

byte sent[3], toParent[3], proposed[3], toChild[3];
bool handedBack[3];		/* it has left the edge's session in the parent */
byte answer[3];
byte ran[2];
byte r;				/* the reply in hand */

inline copy(to, from) {
	to.reply[0] = from.reply[0]; to.reply[1] = from.reply[1]; to.reply[2] = from.reply[2];
	to.id = from.id; to.charged[0] = from.charged[0]; to.charged[1] = from.charged[1]
}

inline charge(s, c) {
	if
	:: !CROSSES(c) && s.id
	:: else -> s.charged[CHARGE(c)]++; ran[CHARGE(c)]++; s.id = s.id || IDS && !CROSSES(c)
	fi;
	s.reply[c] = GRANTED; r = GRANTED
}

/* Any reply may be lost. */
inline hear(c) {
	if
	:: skip
	:: r == WRONGGROUP -> handedBack[c] = true; edgeKnows = true
	:: r != WRONGGROUP && answer[c] == NONE -> answer[c] = r
	fi;
	r = NONE
}

inline intake(c) {
	toParent[c]--;
	if
	:: laggingStage >= CEDED ->
		r = (weak(PROPOSER_SKIPS_REPLY) -> NONE : lagging.reply[c]);
		r = (r != NONE -> r : (CROSSES(c) -> CROSSSLOT : WRONGGROUP));
		hear(c)
	:: proposed[c]++	/* by a replica that is further behind */
	fi
}

inline applyInParent(c) {
	proposed[c]--;
	r = (weak(SLOT_BEFORE_REPLY) && stage >= CEDED -> NONE : parent.reply[c]);
	if
	:: r != NONE
	:: r == NONE && CROSSES(c) && stage >= TRIED ->
		r = CROSSSLOT; parent.reply[c] = (weak(CROSSSLOT_FORGOTTEN) -> NONE : r)
	:: r == NONE && !CROSSES(c) && stage >= CEDED && !weak(ONLY_PROPOSER_CHECKS) -> r = WRONGGROUP
	:: else -> charge(parent, c)
	fi;
	hear(c)
}

inline applyInChild(c) {
	toChild[c]--; childAnswered = true; r = child.reply[c];
	if
	:: r != NONE
	:: r == NONE && CROSSES(c) -> r = CROSSSLOT
	:: else -> charge(child, c)
	fi;
	hear(c)
}

#define MAY_SEND(c)	(EXISTS(c) && answer[c] == NONE && sent[c] < COPIES)

/* A Go client's copies go through any edge, with a map of any age. An edge's own stay with one group. */
#define COMMAND(c) \
	:: atomic { MAY_SEND(c) && (OUTER || !handedBack[c]) -> sent[c]++; toParent[c]++ } \
	:: atomic { MAY_SEND(c) && edgeKnows && (OUTER || handedBack[c] || sent[c] == 0 || weak(RENUMBERED_BY_MAP)) -> \
		sent[c]++; toChild[c]++; handedBack[c] = true } \
	:: atomic { MAY_SEND(c) && edgeKnows && CROSSES(c) && (OUTER -> weak(EDGE_REFUSES_NUMBERED) : sent[c] == 0) -> answer[c] = CROSSSLOT } \
	:: atomic { toParent[c] > 0 -> intake(c) } \
	:: atomic { proposed[c] > 0 -> applyInParent(c) } \
	:: atomic { toChild[c] > 0 && serving -> applyInChild(c) }

inline found() {
	copy(child, lagging);
	if
	:: !OUTER || weak(SESSIONS_LEFT_BEHIND) -> child.reply[0] = NONE; child.reply[1] = NONE; child.reply[2] = NONE	/* an edge has a new session there */
	:: else
	fi;
	child.id = child.id && !weak(IDS_LEFT_BEHIND); serving = true
}

#define HOLDS(s, c)	(answer[c] != GRANTED || s.charged[CHARGE(c)] == 1)
#define HOLDS_ALL(s)	(HOLDS(s, 0) && HOLDS(s, 1) && HOLDS(s, 2))
#define SAFE ( \
	!(serving && stage < CEDED) && (serving || stage < RELEASED) && ran[0] <= 1 && ran[1] <= 1 && \
	(serving -> HOLDS_ALL(child) : HOLDS_ALL(parent)) && (answer[2] != CROSSSLOT || ran[1] == 0))

init {
end:	do
	COMMAND(0)
	COMMAND(1)
	COMMAND(2)

	/* One operator's step may be long on its way, while another operator's pass. */
	:: atomic { step == NO_STEP && stage < CEDED -> if :: step = stage + 1 :: step = WHOLE fi }
	:: atomic { step != NO_STEP -> stage = (stepIsLate && !weak(LATE_STEP_COUNTS) -> stage : step); step = NO_STEP; stepIsLate = false }
	:: atomic { stage < CEDED -> if :: stage++ :: stage = WHOLE fi; stepIsLate = step != NO_STEP }
	:: atomic { stage == CEDED && (confirmed || weak(RELEASED_EARLY) && serving) -> stage = RELEASED }

	:: atomic { copy(lagging, parent); laggingStage = stage }
	:: atomic { !serving && (laggingStage == CEDED || weak(FOUNDED_AT_PLAN) && laggingStage == PLANNED || weak(FOUNDED_BEHIND) && stage == CEDED) -> found() }
	:: atomic { serving -> confirmed = true }
	/* A child that dies. Once it has answered, to lose most of its disks loses writes, as in any cluster. */
	:: atomic { serving && !confirmed && !childAnswered -> serving = false }
	:: atomic { stage >= CEDED -> edgeKnows = true }

	:: atomic { !SAFE -> assert(false) }
	od
}
