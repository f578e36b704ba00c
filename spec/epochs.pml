/*
 * A change of members. Machines 0, 1 and 2 vote in the first epoch, and the others follow.
 * Two operators propose a Stop each. Every machine passes the chosen one in its own time,
 * through kills, power cuts, and one disk that is put back to any earlier moment, or wiped.
 *
 * Agreement within an epoch is left to ballots.pml. Here a quorum adds one extension to the
 * longest history that its disks hold, and that must be all that the epoch has chosen.
 */

#define N 3
#include "common.h"

#ifndef MOVE
#define MOVE 0		/* whether the first Stop keeps one voter, and not two */
#endif
#ifndef LENGTH
#define LENGTH 2	/* extensions in each epoch */
#endif
#ifndef RESTARTS
#define RESTARTS 2
#endif

#define RUNS_AFTER_STOP		1
#define RIVAL_STOPS_COUNT	2
#define DISK_IS_SEEDED		3
#define ADDRESS_IS_SEEDED	4
#define VOTES_BEFORE_COMMIT	5
#define NO_HISTORY_ACROSS	6
#define NO_TOMBSTONE		7
#define UNREADY_NAMED		8

#define MACHINES	(4 + MOVE)

/* An epoch is called by the Stop that began it. An extension of the first holds a debit, a Stop, or both Stops. */
#define FIRST	0
#define DEBIT	0
#define STOP_A	1
#define STOP_B	2
#define BOTH	3
#define roster(e)	((e) == FIRST -> 7 : ((e) == STOP_B -> 11 : (MOVE -> 28 : 14)))
#define has(set, m)	((set) >> (m) & 1)

byte history[LENGTH + 1];	/* of the first epoch, from 1 */
byte chosen[3];			/* the length of each epoch's */
byte answered;			/* the last debit of the first epoch that a machine has applied */
byte successor, stoppedAt;	/* the epoch that has been entered, and from where */

/* A disk: its epoch, how much it has accepted there, and how much of the first history it has applied. */
byte epoch[MACHINES], held[MACHINES], applied[MACHINES];
/* These are sets of machines. A sound one is a member, or has a marker. A trusted one may vote from its disk. */
byte sound = 7, trusted = 7, uncommitted;
/* The Stops name these processes and disks, which a restart or a wipe ends. */
byte namedProcess = 31, namedDisk = 31;

byte restarts;
/* One disk goes bad. Its copy is kept here until then. */
byte copyOf = MACHINES, copyEpoch, copyHeld, copyApplied;
bit copyTrusted, spoiled;

byte m, e, q, longest, item;

inline restart(m) {
	restarts++;
	namedProcess = namedProcess & ~(1 << m);
	if
	:: has(uncommitted, m) -> epoch[m] = FIRST; applied[m]--; held[m] = chosen[FIRST]; uncommitted = uncommitted & ~(1 << m)
	:: else
	fi
}

/* A majority of sound voters chooses, or else all of them. The rest of the quorum joins with that extension. */
inline extend() {
	choose(e, FIRST, STOP_B);
	q = 0; longest = 0;
	for (m : 0 .. MACHINES - 1) {
		if
		:: has(roster(e), m) && epoch[m] == e && has(trusted, m) -> q = q | 1 << m; longest = max(longest, held[m])
		:: weak(NO_TOMBSTONE) && e == FIRST && m < N && !has(roster(epoch[m]), m) -> q = q | 1 << m
		:: true
		fi
	}
	if
	:: (ones(q & sound) >= MAJORITY || q == roster(e)) && longest < LENGTH ->
		printf("replicas %d choose extension %d of epoch %d\n", q, longest + 1, e);
		assert(longest == chosen[e]);
		chosen[e]++;
		if
		:: e == FIRST -> choose(history[chosen[e]], DEBIT, BOTH)
		:: else
		fi;
		for (m : 0 .. MACHINES - 1) { held[m] = (has(q, m) -> chosen[e] : held[m]) }
		if
		:: e != FIRST -> sound = sound | q
		:: else
		fi
	:: else
	fi
}

inline enter(m, item) {
	printf("process %d enters epoch %d after extension %d\n", m, item, applied[m]);
	assert(successor == FIRST || successor == item && stoppedAt == applied[m]);
	successor = item; stoppedAt = applied[m];
	epoch[m] = item; held[m] = 0;
	if
	:: !has(roster(item), m) || !has(namedDisk, m) && !weak(ADDRESS_IS_SEEDED) -> trusted = trusted & ~(1 << m); sound = sound & ~(1 << m)
	:: else ->
		trusted = trusted | 1 << m;
		sound = sound | (has(namedProcess, m) || weak(DISK_IS_SEEDED) || !has(namedDisk, m)) << m
	fi;
	uncommitted = uncommitted | weak(VOTES_BEFORE_COMMIT) << m
}

/* Whether the first epoch's next extension can be had: from a machine that has applied it, or from that epoch's voters. */
#define stillFirst	((epoch[0] == FIRST) + (epoch[1] == FIRST) + (epoch[2] == FIRST))
#define serves(d, i)	(d < MACHINES && applied[d % MACHINES] >= i && (epoch[d % MACHINES] == FIRST || !weak(NO_HISTORY_ACROSS)))
#define onOffer(i)	(stillFirst >= MAJORITY || serves(0, i) || serves(1, i) || serves(2, i) || serves(3, i) || serves(4, i))

inline learn() {
	choose(m, 0, MACHINES - 1);
	if
	:: (epoch[m] == FIRST || weak(RUNS_AFTER_STOP)) && applied[m] < chosen[FIRST] && onOffer(applied[m] + 1) ->
		applied[m]++;
		item = history[applied[m]];
		item = (item == BOTH && weak(RIVAL_STOPS_COUNT) -> (has(roster(STOP_A), m) -> STOP_A : STOP_B) : item);
		if
		:: item == DEBIT -> answered = max(answered, applied[m]); printf("process %d answers debit %d\n", m, applied[m])
		:: (item == STOP_A || item == STOP_B) && epoch[m] == FIRST -> enter(m, item)
		:: else
		fi
	:: else
	fi
}

inline harm() {
	choose(m, 0, MACHINES - 1);
	if
	:: restarts < RESTARTS -> restart(m); printf("process %d is killed\n", m)
	:: restarts < RESTARTS -> restart(m); sound = sound & ~(1 << m); printf("process %d loses its power\n", m)
	:: !spoiled && copyOf == MACHINES ->
		copyOf = m; copyEpoch = epoch[m]; copyHeld = held[m]; copyApplied = applied[m]; copyTrusted = has(trusted, m)
	:: !spoiled && (copyOf == m || copyOf == MACHINES) ->
		printf("process %d starts on an old disk, or an empty one\n", m);
		restart(m);
		epoch[m] = copyEpoch; held[m] = copyHeld; applied[m] = copyApplied;
		trusted = trusted & ~(1 << m) | copyTrusted << m; sound = sound & ~(1 << m);
		namedDisk = namedDisk & ~((copyOf != m) << m);
		spoiled = 1; copyOf = 0; copyEpoch = 0; copyHeld = 0; copyApplied = 0; copyTrusted = 0
	:: true
	fi
}

/* The new epoch can begin if a majority of its disks is in it, or can get there. */
inline check() {
	q = 0;
	for (m : 0 .. MACHINES - 1) { q = q | (epoch[m] == successor || onOffer(stoppedAt)) << m }
	assert(successor == FIRST || answered < stoppedAt && ones(q & roster(successor) & namedDisk) >= MAJORITY)
}

active proctype cluster() {
	namedDisk = (weak(UNREADY_NAMED) -> 7 : namedDisk);
	do
	:: atomic {
		if
		:: extend()
		:: learn()
		:: harm()
		fi;
		check();
		m = 0; e = 0; q = 0; longest = 0; item = 0
	}
	od
}
