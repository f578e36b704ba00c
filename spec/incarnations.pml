/*
 * Incarnation numbers: a process that starts after another of its replica has
 * reserved a number can reserve only a higher one, even if granters are wiped
 * meanwhile. ballots.pml relies on this to tell which promises are superseded.
 *
 * A process may ask for any unused number, which covers every way of picking
 * a counter and every draw of the random part.
 */

#include "common.h"

#ifndef RESTARTS
#define RESTARTS 3
#endif
#ifndef RESTARTERS
#define RESTARTERS 2	/* replicas that may restart */
#endif

#define GRANTS_NOT_MERGED	1
#define SUPERSEDED_GRANT_COUNTED 2
#define WIPED_NEEDS_FEWER	3
#define MARKED_DISK_GRANTS	4
#define REPLACED_DISK_UNMARKED	5

#define PROCESSES (N + RESTARTS)

typedef Process {
	byte replica;
	byte number;
	bool alive;
	bool marked;			/* its disk was found empty or stale */
	bool reserved;
	byte lastReserved;		/* by a process on its disk */
	byte asked;			/* a bit for each number asked for from its disk */
	byte mustExceed;		/* its replica's highest reserved number when it started */
	byte vector[RESTARTERS];	/* the reservations on its disk */
	byte merged[RESTARTERS];	/* the reservations that its grants showed */
	short granters			/* a bit for each process */
}

Process process[PROCESSES];
byte started = N;
byte highestReserved[RESTARTERS];
byte used[RESTARTERS];	/* a bit for each number */

/* Working values, zero between steps. */
byte p, q, n;
hidden int i, count;

#define asker process[p]
#define granter process[q]

/* Process p succeeds process q and asks for number n. A wiped q lives on as a zombie. */
inline start(wiped) {
	asker.replica = granter.replica;
	asker.number = n;
	asker.alive = true;
	asker.marked = wiped || granter.marked;
	asker.lastReserved = (wiped -> 0 : granter.lastReserved);
	asker.asked = (wiped -> 0 : granter.asked) | 1 << n;
	asker.mustExceed = highestReserved[asker.replica];
	for (i : 0 .. RESTARTERS - 1) {
		asker.vector[i] = (wiped -> 0 : granter.vector[i])
	}
	asker.vector[asker.replica] = n;
	granter.alive = wiped;
	used[asker.replica] = used[asker.replica] | 1 << n;
	printf("process %d starts as replica %d and asks for %d; wiped: %d\n", p, asker.replica, n, wiped);
	started++
}

/* A newer number that this disk never asked for shows that another disk has taken its place. */
#define showsReplacement(number) (number > asker.lastReserved && !(asker.asked >> number & 1))

inline grant() {
	printf("process %d grants process %d\n", q, p);
	asker.marked = asker.marked || (showsReplacement(granter.vector[asker.replica]) && !weak(REPLACED_DISK_UNMARKED));
	granter.vector[asker.replica] = asker.number;
	asker.granters = asker.granters | 1 << q;
	for (i : 0 .. RESTARTERS - 1) {
		asker.merged[i] = max(asker.merged[i], granter.vector[i])
	}
}

/* A grant may have been forgotten if its granter has since had a successor. */
#define superseded(g) (process[g].replica < RESTARTERS && !weak(SUPERSEDED_GRANT_COUNTED) && \
	process[g].number < max(asker.merged[process[g].replica], asker.vector[process[g].replica]))

inline reserveIfGranted() {
	count = 0;
	for (i : 0 .. PROCESSES - 1) {
		count = count | (asker.granters >> i & 1 && !superseded(i)) << process[i].replica
	}
	if
	:: ones(count) >= MAJORITY - (!asker.marked || weak(WIPED_NEEDS_FEWER)) ->
		printf("process %d has reserved %d\n", p, asker.number);
		assert(asker.number > asker.mustExceed);
		highestReserved[asker.replica] = max(highestReserved[asker.replica], asker.number);
		for (i : 0 .. RESTARTERS - 1) {
			asker.vector[i] = max(asker.vector[i], (weak(GRANTS_NOT_MERGED) -> 0 : asker.merged[i]));
			asker.merged[i] = 0
		}
		asker.reserved = true;
		asker.lastReserved = asker.number;
		asker.marked = false;	/* as early as its JOIN could clear the mark */
		asker.granters = 0;
		asker.mustExceed = 0
	:: else
	fi
}

/* Only a replica's newest disk is ever started again: an older one is a rollback. */
inline findNewest() {
	for (i : N .. started - 1) {
		q = (process[i].replica == process[q].replica -> i : q)
	}
}

active proctype cluster() {
	d_step {
		for (i : 0 .. N - 1) {
			process[i].replica = i;
			process[i].alive = true;
			process[i].reserved = true
		}
		skip
	}
end:	do
	:: atomic {
		started < PROCESSES ->
		choose(q, 0, RESTARTERS - 1);
		choose(n, 1, RESTARTS);
		d_step { p = started; findNewest(); skip };
		if
		:: used[granter.replica] >> n & 1
		:: !(used[granter.replica] >> n & 1) ->
			if
			:: d_step { start(true) }
			:: n > granter.vector[granter.replica] -> d_step { start(false) }
			fi
		fi;
		p = 0; q = 0; n = 0
	}
	:: atomic {
		started > N ->
		choose(p, N, started - 1);
		choose(q, 0, started - 1);
		if
		:: asker.alive && !asker.reserved && granter.alive && granter.replica != asker.replica &&
		   (!granter.marked || weak(MARKED_DISK_GRANTS)) && asker.number >= granter.vector[asker.replica] ->
			d_step { grant(); reserveIfGranted(); skip }
		:: else
		fi;
		p = 0; q = 0
	}
	od
}
