/*
 * Classic ballots: whatever coordinators come and go, and whichever disks are
 * wiped, the extensions chosen form one history, each on top of the very
 * history that it was built on (which is what voting.pml relies on).
 *
 * A process is one incarnation of a replica. A wiped replica's old process
 * lives on as a zombie, which also stands for its delayed messages.
 */

#include "common.h"

#ifndef BALLOTS
#define BALLOTS 3
#endif
#ifndef REUSE
#define REUSE 0		/* whether a ballot may open with an adopted extension, and add none of its own */
#endif
#ifndef LENGTH
#define LENGTH 3	/* extensions in a history */
#endif
#ifndef RESTARTS
#define RESTARTS 0	/* at most 2 */
#endif
#ifndef RESTARTERS
#define RESTARTERS 1	/* replicas that take the restarts in turn */
#endif
/*
 * A process acts in rising order of ballot, so any run can be rearranged to
 * finish with one ballot before it starts the next. IN_TURN explores only
 * those runs; without it, accepts of old and new ballots interleave.
 */
#ifndef IN_TURN
#define IN_TURN 0
#endif
/*
 * The last ROLLBACK restarts are strict, and each finds an old copy of its disk.
 * A copy is made at any moment, and the process that it was taken from runs on.
 */
#ifndef ROLLBACK
#define ROLLBACK 0
#endif

#define RECOVER_PIECEWISE	1
#define TAKE_PART_OF_BALLOT	2
#define ADOPT_LONGEST		3
#define NO_CATCH_UP		4
#define APPLY_RAISES_ACCEPTED	5
#define APPLY_DROPS_TAIL	6
#define APPLY_KEEPS_PROMISE	7
#define ACCEPTED_CLAIMS_BASE	8
#define ZOMBIE_ACCEPTS_JOIN	9
#define SUPERSEDED_COUNTED	10
#define JOINS_OF_BASE_ONLY	11
#define MARKED_DISK_VOTES	12
#define ADOPT_UNLINKED		13
#define APPLY_KEEPS_TAIL	14
#define UNVERIFIED_PROMISE_COUNTED	15
#define UNVERIFIED_ACCEPT_COUNTED	16
#define UNVERIFIED_ACCEPT_REPEATED	17
#define ONE_OLD_DISK_ALLOWED_FOR	18

/* Processes: every replica's first, then one for each restart. */
#define PROCESSES	(N + RESTARTS)
#define replica(p)	((p) < N -> (p) : ((p) - N) % RESTARTERS)
#define previous(p)	((p) - N < RESTARTERS -> replica(p) : (p) - RESTARTERS)

/*
 * A history is packed five bits an extension: its origin ballot, and a bit for
 * each JOIN that it holds. Extensions count from 1.
 */
#define prefix(h, n)	((h) & ((1 << (5 * (n))) - 1))
#define beyond(h, n)	((h) - prefix(h, n))
#define at(h, k)	((k) == 0 -> 0 : (h) >> (5 * ((k) - 1)) & 31)
#define origin(h, k)	(at(h, k) & 7)
#define size(h)		(((h) > 0) + ((h) >> 5 > 0) + ((h) >> 10 > 0) + ((h) >> 15 > 0) + ((h) >> 20 > 0))
#define joins(h)	(((h) | (h) >> 5 | (h) >> 10 | (h) >> 15 | (h) >> 20) >> 3 & 3)
#define ownJoin(p)	((p) < N -> 0 : 1 << ((p) - N))
#define laterJoins(p)	((RESTARTS > 0 && (p) < N && (p) == 0) | \
	(RESTARTS > 1 && (p) < N + 1 && replica(p) == 1 % RESTARTERS) << 1)

typedef Process {
	bool voting;
	byte promised;
	byte accepted;	/* a ballot */
	byte base;
	int history;	/* base, then tail */
	short told	/* three bits a ballot: the length it told learners it had accepted */
}
#define toldIn(p, b) (process[p].told >> (3 * ((b) - 1)) & 7)

Process process[PROCESSES];
int proposal[BALLOTS + 1];	/* each coordinator's history */
byte whole[BALLOTS + 1];	/* its length just after phase 1 */
byte newest;			/* the highest ballot begun */
int chosen;
byte chosenIn[LENGTH + 1];	/* the lowest ballot that chose each, which binds appliers least */

/* A process on an old copy is unverified until its JOIN. */
#define onCopy(p) ((p) >= PROCESSES - ROLLBACK)
#define unverified(p) (beforeJoin >> (p) & 1)
byte beforeJoin;
byte acceptedUnverified[PROCESSES];	/* the length that each accepted last, if that was unverified */

/* Working values, zero between steps. */
byte p, b, n, quorum, newJoins, reuse;
hidden int i, j, k, v, h, count, best, shown;

#define inQuorum(p) (quorum >> (p) & 1)

/* A quorum with a process unverified needs one member more for each disk that may be old. */
#define spare (weak(ONE_OLD_DISK_ALLOWED_FOR) -> 1 : ROLLBACK)
#define needed (MAJORITY + (beforeJoin & quorum && !weak(UNVERIFIED_PROMISE_COUNTED) -> spare : 0))

/* Ballot b's coordinator adds an extension, with those of newJoins still due. */
inline append() {
	v = newJoins & ~joins(proposal[b]);
	v = (RESTARTERS == 1 && joins(proposal[b]) & 2 -> 0 : v);
	printf("ballot %d appends extension %d with JOINs %d\n", b, size(proposal[b]) + 1, v);
	proposal[b] = proposal[b] | (v << 3 | b) << (5 * size(proposal[b]))
}

/* Sets count to the replicas whose promises stand, or to 0 if any is discarded. */
inline countPromises() {
	shown = 0;
	for (i : 0 .. PROCESSES - 1) {
		h = (weak(JOINS_OF_BASE_ONLY) -> prefix(process[i].history, process[i].base) : process[i].history);
		shown = shown | (inQuorum(i) -> joins(h) : 0)
	}
	count = 0;
	k = true;
	for (i : 0 .. PROCESSES - 1) {
		if
		:: inQuorum(i) ->
			count = count | 1 << replica(i);
			k = k && (!(shown & laterJoins(i)) || weak(SUPERSEDED_COUNTED));
			k = k && (n >= process[i].base || weak(NO_CATCH_UP))
		:: else
		fi
	}
	count = (k -> ones(count) : 0)
}

/* Sets h to the history that a candidate with a base of n adopts. */
inline adopt() {
	best = 0;
	h = prefix(chosen, n);
	for (i : 0 .. PROCESSES - 1) {
		k = size(process[i].history);
		v = (weak(ADOPT_LONGEST) -> k * 8 + process[i].accepted : process[i].accepted * 8 + k);
		if
		:: inQuorum(i) && k > n && process[i].base <= n && v > best &&
		   (origin(process[i].history, n) == origin(chosen, n) || weak(ADOPT_UNLINKED)) ->
			best = v;
			h = prefix(chosen, n) | beyond(process[i].history, n)
		:: else
		fi
	}
	for (i : 0 .. PROCESSES - 1) {
		h = h | (weak(RECOVER_PIECEWISE) && inQuorum(i) -> beyond(process[i].history, size(h)) : 0)
	}
}

/* Phase 1 of ballot b with the given quorum, the candidate having caught up to n. */
inline elect() {
	countPromises();
	adopt();
	if
	:: count == needed && size(h) < LENGTH ->
		printf("ballot %d: processes %o (octal bits) promise, %d extensions adopted\n", b, quorum, size(h));
		proposal[b] = h;
		if
		:: reuse && size(h) > n
		:: else -> append()
		fi;
		whole[b] = size(proposal[b]);
		newest = (b > newest -> b : newest);
		for (i : 0 .. PROCESSES - 1) {
			process[i].promised = (inQuorum(i) || IN_TURN -> b : process[i].promised);
			process[i].told = (IN_TURN -> 0 : process[i].told);
			acceptedUnverified[i] = (IN_TURN -> 0 : acceptedUnverified[i])
		}
		whole[b - 1] = (IN_TURN -> 0 : whole[b - 1])
	:: else
	fi
}

/* Whatever a majority of replicas have told in ballot b is chosen. */
inline learn() {
	for (k : 1 .. size(proposal[b])) {
		count = 0;
		for (i : 0 .. PROCESSES - 1) {
			count = count | (toldIn(i, b) >= k) << replica(i)
		}
		if
		:: ones(count) >= MAJORITY ->
			h = prefix(proposal[b], k);
			assert(k > size(chosen) || h == prefix(chosen, k));
			assert(h == prefix(proposal[origin(h, k)], k));
			chosen = chosen | h;
			v = chosenIn[k] == 0 || (weak(APPLY_RAISES_ACCEPTED) -> b > chosenIn[k] : b < chosenIn[k]);
			chosenIn[k] = (v && !IN_TURN -> b : chosenIn[k])
		:: else
		fi
	}
}

inline tell(ballot, upTo) {
	v = (upTo > toldIn(p, ballot) -> upTo - toldIn(p, ballot) : 0);
	process[p].told = process[p].told + (v << (3 * (ballot - 1)))
}

/* Process p accepts ballot b's first n extensions. It cannot check those below its base. */
inline accept() {
	h = prefix(proposal[b], n);
	k = process[p].base;
	if
	:: (n >= whole[b] || weak(TAKE_PART_OF_BALLOT)) &&
	   (b > process[p].accepted || n > size(process[p].history)) &&
	   (n <= k || origin(h, k) == origin(process[p].history, k)) &&
	   (!(joins(h) & laterJoins(p)) || weak(ZOMBIE_ACCEPTS_JOIN)) ->
		printf("process %d accepts %d extensions in ballot %d\n", p, n, b);
		process[p].promised = b;
		process[p].accepted = b;
		process[p].history = prefix(process[p].history, k) | beyond(h, k);
		/* Such a quorum has a majority without the old disks, so their word adds nothing. */
		acceptedUnverified[p] = (unverified(p) -> n : acceptedUnverified[p]);
		tell(b, (unverified(p) && !weak(UNVERIFIED_ACCEPT_COUNTED) -> 0 : n));
		learn()
	:: else
	fi
}

/* After its JOIN a process repeats its last acceptance, unless that is below its promise. */
inline applyOwnJoin() {
	b = process[p].accepted;
	if
	:: acceptedUnverified[p] > 0 && (b >= process[p].promised || weak(UNVERIFIED_ACCEPT_REPEATED)) ->
		printf("process %d repeats that it accepted %d extensions in ballot %d\n", p, acceptedUnverified[p], b);
		tell(b, acceptedUnverified[p]);
		learn()
	:: else
	fi;
	beforeJoin = beforeJoin & ~(1 << p);
	acceptedUnverified[p] = 0
}

/* Process p applies the next chosen extension. */
inline apply() {
	k = process[p].base + 1;
	printf("process %d applies extension %d\n", p, k);
	process[p].base = k;
	if
	:: weak(APPLY_KEEPS_TAIL) ->
		process[p].history = prefix(chosen, k) | beyond(process[p].history, k)
	:: !weak(APPLY_KEEPS_TAIL) && (origin(process[p].history, k) != origin(chosen, k) || weak(APPLY_DROPS_TAIL)) ->
		process[p].history = prefix(chosen, k)
	:: else
	fi;
	v = (weak(APPLY_KEEPS_PROMISE) -> 0 : chosenIn[k]);
	process[p].promised = (v > process[p].promised -> v : process[p].promised);
	process[p].accepted = (weak(APPLY_RAISES_ACCEPTED) && v > process[p].accepted -> v : process[p].accepted);
	process[p].voting = process[p].voting || joins(at(chosen, k)) & ownJoin(p);
	if
	:: unverified(p) && joins(at(chosen, k)) & ownJoin(p) -> applyOwnJoin()
	:: weak(ACCEPTED_CLAIMS_BASE) && process[p].accepted > 0 ->
		b = process[p].accepted;
		tell(b, k);
		learn()
	:: else
	fi
}

#define exchange(x, y, field) v = process[x].field; process[x].field = process[y].field; process[y].field = v

inline exchangeDisks(x, y) {
	exchange(x, y, voting);
	exchange(x, y, promised);
	exchange(x, y, accepted);
	exchange(x, y, base);
	exchange(x, y, history);
	exchange(x, y, told)
}

/* Voting from disk. The old process ends: it has no vote, and nothing left to apply. */
inline takeOverDisk() {
	n = previous(p);
	printf("process %d votes from the disk of process %d\n", p, n);
	exchangeDisks(p, n);
	process[n].base = LENGTH
}

inline startOnCopy() {
	n = previous(p);
	printf("process %d votes from a copy of the disk of process %d\n", p, n);
	process[p].voting = true;
	process[p].promised = process[n].promised;
	process[p].accepted = process[n].accepted;
	process[p].base = process[n].base;
	process[p].history = process[n].history;
	beforeJoin = beforeJoin | 1 << p
}

/* Replicas that never restart are alike, so one order of them stands for all. */
#define sortKey(p) (process[p].told << 9 | process[p].promised << 6 | process[p].accepted << 3 | process[p].base)
inline finishStep() {
	for (i : (RESTARTS > 0 -> RESTARTERS : 0) .. N - 2) {
		for (j : i + 1 .. N - 1) {
			if
			:: sortKey(j) < sortKey(i) || (sortKey(j) == sortKey(i) && process[j].history < process[i].history) ->
				exchangeDisks(i, j)
			:: else
			fi
		}
	}
	p = 0; b = 0; n = 0; quorum = 0; newJoins = 0
}

inline chooseBallot() { choose(b, (IN_TURN -> newest : 1), newest) }
inline chooseJoins() { choose(newJoins, 0, (1 << RESTARTS) - 1) }

inline chooseQuorum() {
	do
	:: p < PROCESSES && ones(quorum) < MAJORITY + (beforeJoin -> spare : 0) ->
		if
		:: process[p].voting && process[p].promised < b -> quorum = quorum | 1 << p
		:: skip
		fi;
		p++
	:: else -> break
	od
}

/* A process that has not begun to vote starts applying only once its JOIN is chosen. */
#define mayApply(p) (process[p].base < size(chosen) && (process[p].voting || joins(chosen) & ownJoin(p)) && \
	!(joins(prefix(chosen, process[p].base + 1)) & laterJoins(p)))

active proctype cluster() {
	d_step {
		for (i : 0 .. PROCESSES - 1) {
			process[i].voting = i < N || weak(MARKED_DISK_VOTES)
		}
		skip
	}
end:	do
	:: atomic {
		newest < BALLOTS ->
		b = newest + 1;
		chooseQuorum();
		if
		:: ones(quorum) == needed ->
			choose(n, 0, size(chosen));
			chooseJoins();
			choose(reuse, 0, REUSE);
			d_step { elect(); reuse = 0 }
		:: else
		fi;
		d_step { finishStep() }
	}
	:: atomic {
		newest > 0 ->
		chooseBallot();
		if
		:: size(proposal[b]) < LENGTH -> chooseJoins(); d_step { append() }
		:: choose(p, 0, PROCESSES - 1);
			if
			:: process[p].voting && process[p].promised <= b ->
				choose(n, 1, size(proposal[b]));
				d_step { accept(); skip }
			:: else
			fi
		fi;
		d_step { finishStep() }
	}
	:: atomic {
		choose(p, 0, PROCESSES - 1);
		if
		:: mayApply(p) -> d_step { apply(); skip }
		:: p >= N && !process[p].voting && process[p].base == 0 && process[previous(p)].voting ->
			if
			:: onCopy(p) -> d_step { startOnCopy() }
			:: else -> d_step { takeOverDisk() }
			fi
		:: else
		fi;
		d_step { finishStep() }
	}
	od
}
