/*
 * Reserving an incarnation, rule by rule as rejoin/reserve.go and standing.go do it.
 * incarnations.pml lets a process ask for any number. Here it counts as the code
 * does, so two lives can ask for one count, and a request can come to nothing.
 *
 * A process is one life of a replica, with the disk that it runs on. A request
 * and its answer are one step, and the answer may be lost.
 */

#include "common.h"

#ifndef RESTARTS
#define RESTARTS 3	/* at most 4 */
#endif
#ifndef COUNTS
#define COUNTS RESTARTS	/* the highest count that may be asked for */
#endif
/*
 * With RIVALS a replaced disk stays: its process runs on, and it can be started
 * again. Without, it is gone, and then no good disk may ever be held back.
 */
#ifndef RIVALS
#define RIVALS 0
#endif
/*
 * Starts are strict, and one of them may find its disk as it was at the founding, and no marker.
 * All others on an old disk find their markers: a reboot would only make them ask for more.
 */
#ifndef ROLLBACK
#define ROLLBACK 0
#endif
/* Bit k: the kth restart is of replica 1 and not of replica 0. Unset, any order. */
#ifndef ORDER
#define ORDER (-1)
#endif

#define COUNT_RAISED_EARLY	1
#define SUPERSEDED_GRANT_COUNTED 2
#define OUTDONE_GRANT_COUNTED	3
#define REPLACED_DISK_OUTBIDS	4
#define HEARSAY_IGNORED		5
#define CONTEST_KEEPS_LARGER	6
#define CONTEST_KEEPS_FIRST	7
#define REPLACING_JOIN_IGNORED	8
#define DISK_VOTES_ON_FEWER	9
#define WIPED_NEEDS_FEWER	10
#define MARKED_DISK_GRANTS	11
#define STRICT_NEEDS_NO_MORE	12
#define SUPERSEDED_HOLDER_COUNTED 13
#define UNVERIFIED_GRANT_COUNTED 14

/* Replicas 0 and 1 restart. The others, the bystanders, only grant, and are numbered after the processes. */
#define PROCESSES	(2 + RESTARTS)
#define BYSTANDERS	(N - 2)

/* A number is a count and the process that drew it, which also tells the disk. */
#define number(c, p)	((c) << 3 | (p))
#define count(i)	((i) >> 3)
#define VOID		7	/* in place of a process: nobody may have this count */
#define diskOf(i)	(((i) & 7) == VOID -> VOID : disk[(i) & 7])

/* An answer is signed with its maker's count, and whether that is its name yet. */
#define signature(c, named)	((1 + (c)) << 1 | (named))
#define signer(s)		(((s) >> 1) - 1)

typedef Process {
	bool alive;
	bool replica;
	bool trusted;
	bool unverified;
	bool named;
	byte voted;		/* the count under which its disk last voted */
	byte reserved[2];	/* on its disk */
	byte wanted;
	byte mustExceed;	/* its replica's highest named count when it started */
	/* What it has from the other replica that restarts: signatures, or 0. */
	byte granted;
	bool doubtful;		/* that grant was unverified */
	byte held;		/* that replica holds this process's highest count */
	byte contested		/* a count that two of that replica's lives asked for */
}

typedef Bystander {
	byte reserved[2];
	byte granted, holds	/* a bit for each process */
}

Process process[PROCESSES];
Bystander bystander[BYSTANDERS];
byte disk[PROCESSES];
byte started = 2;
byte namedAs[2 * (COUNTS + 1)];	/* 1 + the disk that was named with each replica's each count */
byte joined[2];			/* the highest number whose JOIN is chosen */
bool rolledBack;

#define owner(r, c) namedAs[(r) * (COUNTS + 1) + (c)]

/* Working values, zero between steps. */
byte p, q, kind;
bool enough;
hidden int i, j, k, v, own, other, asked, theirs, heard;

#define asker process[p]
#define highest asker.reserved[asker.replica]
#define isBystander(q) ((q) >= PROCESSES)
#define stander bystander[q - PROCESSES]

/* Whether a reservation shows that the asker's id has moved to another disk. */
#define displaces(i, request) (asker.trusted && diskOf(i) != diskOf(request) && count(i) > asker.voted && \
	!weak(REPLACED_DISK_OUTBIDS))

/* Whether an answer's maker is not known to have a successor, which may have forgotten it. */
#define superseded(s) (signer(s) < count(asker.reserved[1 - asker.replica]) && !weak(SUPERSEDED_GRANT_COUNTED))
#define outdone(s) (!((s) & 1) && signer(s) == asker.contested && !weak(OUTDONE_GRANT_COUNTED))
#define stands(s) ((s) != 0 && !superseded(s) && !outdone(s))

inline giveUpWanted() {
	asker.wanted = 0; asker.granted = 0; asker.doubtful = false;
	for (i : 0 .. BYSTANDERS - 1) {
		bystander[i].granted = bystander[i].granted & ~(1 << p)
	}
}

inline forgetHolders() {
	asker.held = 0;
	for (i : 0 .. BYSTANDERS - 1) {
		bystander[i].holds = bystander[i].holds & ~(1 << p)
	}
}

inline stopAsking() {
	giveUpWanted();
	forgetHolders();
	asker.contested = 0; asker.mustExceed = 0
}

/* A disk that nothing has replaced or rolled back is never marked. */
inline mark() {
	printf("process %d finds its disk replaced\n", p);
	assert(RIVALS || rolledBack);
	asker.trusted = false;
	giveUpWanted()
}

/* mayRaiseCount, then wantIncarnation. used is the highest count known to have been named. */
inline want(used) {
	k = stands(asker.held) || asker.held != 0 && weak(SUPERSEDED_HOLDER_COUNTED);
	for (i : 0 .. BYSTANDERS - 1) {
		k = k + (bystander[i].holds >> p & 1)
	}
	if
	:: asker.wanted == 0 && count(highest) < COUNTS &&
	   (count(highest) <= used || k >= MAJORITY - 1 || weak(COUNT_RAISED_EARLY)) ->
		highest = number(count(highest) + 1, p);
		asker.wanted = highest;
		printf("process %d asks for count %d\n", p, count(highest));
		forgetHolders()
	:: else
	fi
}

#define SAME_DISK 0
#define NEW_DISK  1
#define OLD_COPY  2

/* Process p succeeds process q. */
inline start() {
	printf("process %d succeeds process %d as replica %d; same disk, new disk or old copy: %d\n",
		started, q, process[q].replica, kind);
	p = started;
	started++;
	asker.alive = true;
	asker.replica = process[q].replica;
	asker.trusted = (kind == SAME_DISK -> process[q].trusted : kind == OLD_COPY);
	asker.unverified = (kind == SAME_DISK -> process[q].unverified : kind == OLD_COPY);
	asker.voted = (kind == SAME_DISK -> process[q].voted : 0);
	for (i : 0 .. 1) {
		asker.reserved[i] = (kind == SAME_DISK -> process[q].reserved[i] : i)
	}
	disk[p] = (kind == NEW_DISK -> p : disk[q]);
	rolledBack = rolledBack || kind == OLD_COPY;
	for (i : 1 .. COUNTS) {
		asker.mustExceed = (owner(asker.replica, i) > 0 -> i : asker.mustExceed)
	}
	want(asker.voted);
	if
	:: kind == NEW_DISK && RIVALS
	:: else ->
		p = q;
		stopAsking();
		asker.alive = false; asker.trusted = false; asker.unverified = false; asker.named = false;
		asker.voted = 0; asker.reserved[0] = 0; asker.reserved[1] = 0
	fi
}

/* hearReserve at process or bystander q. It leaves the answer in theirs and heard. */
inline request() {
	own = asker.replica;
	other = 1 - own;
	asked = highest;
	theirs = (isBystander(q) -> stander.reserved[own] : process[q].reserved[own]);
	heard = (isBystander(q) -> stander.reserved[other] : process[q].reserved[other]);
	theirs = (count(asked) > count(theirs) && !displaces(theirs, asked) -> asked : theirs);
	if
	:: isBystander(q) -> stander.reserved[own] = theirs
	:: else -> process[q].reserved[own] = theirs
	fi;
	printf("process %d asks %d, which then holds count %d of process %d\n", p, q, count(theirs), theirs & 7)
}

/* mergeReservations, for the other replica that restarts. */
inline mergeOther() {
	v = asker.reserved[other];
	if
	:: count(heard) > count(v) -> asker.reserved[other] = heard
	:: count(heard) == count(v) && heard != v ->
		asker.contested = count(v);
		asker.reserved[other] = (weak(CONTEST_KEEPS_FIRST) -> v :
			(weak(CONTEST_KEEPS_LARGER) -> max(v, heard) : number(count(v), VOID)))
	:: else
	fi
}

/* hearReservations. */
inline hearAnswer() {
	if
	:: displaces(theirs, p) -> mark()
	:: else
	fi;
	if
	:: weak(HEARSAY_IGNORED)
	:: else -> mergeOther()
	fi;
	if
	:: count(theirs) > count(highest) -> highest = theirs; forgetHolders()
	:: else
	fi;
	v = count(theirs) >= count(highest) && count(highest) < COUNTS;
	k = asker.wanted != 0 && theirs == asker.wanted;
	if
	:: isBystander(q) ->
		stander.holds = stander.holds & ~(1 << p) | v << p;
		stander.granted = stander.granted | k << p
	:: else ->
		j = signature(count(heard), process[q].named);
		asker.held = (v -> j : 0);
		asker.doubtful = (k && signer(j) >= signer(asker.granted) -> process[q].unverified : asker.doubtful);
		asker.granted = (k && signer(j) >= signer(asker.granted) -> j : asker.granted)
	fi;
	if
	:: !k && count(theirs) >= count(asker.wanted) -> giveUpWanted()
	:: else
	fi;
	want(asker.voted)
}

/* A trusted disk counts as a grant. If it or any granter is unverified, one more is needed. */
#define inDoubt (asker.trusted && asker.unverified && !weak(STRICT_NEEDS_NO_MORE) || \
	asker.doubtful && stands(asker.granted) && !weak(UNVERIFIED_GRANT_COUNTED))
#define needed (inDoubt + (asker.trusted -> MAJORITY - 1 - weak(DISK_VOTES_ON_FEWER) : MAJORITY - weak(WIPED_NEEDS_FEWER)))

inline countGrants() {
	k = stands(asker.granted);
	for (i : 0 .. BYSTANDERS - 1) {
		k = k + (bystander[i].granted >> p & 1)
	}
	enough = asker.wanted != 0 && k >= needed
}

/*
 * The properties. A name is higher than all that were taken before its process
 * began, and shares its count with no other. No disk that is trusted gets a name
 * over the head of a disk that has replaced it: it would vote as the later life.
 * A rollback can undo distrust, and is left to the rules of a strict start.
 */
inline takeName() {
	k = count(asker.wanted);
	printf("process %d is named with count %d; trusted: %d\n", p, k, asker.trusted);
	assert(k > asker.mustExceed && owner(asker.replica, k) == 0);
	for (i : asker.voted + 1 .. k - 1) {
		assert(!asker.trusted || rolledBack || owner(asker.replica, i) == 0 || owner(asker.replica, i) == 1 + disk[p])
	}
	owner(asker.replica, k) = 1 + disk[p];
	asker.named = true;
	stopAsking()
}

/* Its JOIN clears the mark. Voting from disk changes the disk in the same way. */
inline join() {
	printf("process %d joins\n", p);
	asker.trusted = true; asker.unverified = false;
	asker.voted = count(highest);
	joined[asker.replica] = (RIVALS -> max(joined[asker.replica], highest) : 0)
}

/* A process that is catching up meets a JOIN of its own replica before any answer tells of it. */
inline applyJoin() {
	v = joined[asker.replica];
	printf("process %d applies the JOIN of count %d\n", p, count(v));
	if
	:: displaces(v, p) && !weak(REPLACING_JOIN_IGNORED) -> mark()
	:: else
	fi;
	highest = v;
	giveUpWanted();
	forgetHolders();
	want(count(v))
}

/* The third property: no request that came to nothing makes a named process look superseded. */
inline checkStrays() {
	for (j : 2 .. started - 1) {
		for (i : 0 .. BYSTANDERS - 1) {
			own = process[j].replica;
			assert(RIVALS || rolledBack || !process[j].named ||
				count(bystander[i].reserved[own]) <= count(process[j].reserved[own]))
		}
	}
}

/* Bystanders are alike, so one order of them stands for all. */
#define sortKey(b) (bystander[b].reserved[0] << 22 | bystander[b].reserved[1] << 16 | bystander[b].granted << 8 | bystander[b].holds)
#define exchange(field) v = bystander[i].field; bystander[i].field = bystander[j].field; bystander[j].field = v
inline finishStep() {
	checkStrays();
	for (i : 0 .. BYSTANDERS - 2) {
		for (j : i + 1 .. BYSTANDERS - 1) {
			if
			:: sortKey(j) < sortKey(i) -> exchange(reserved[0]); exchange(reserved[1]); exchange(granted); exchange(holds)
			:: else
			fi
		}
	}
	p = 0; q = 0; kind = 0; enough = false
}

#define isAsking (asker.alive && !asker.named)
#define answers(q) (process[q].alive && process[q].replica != asker.replica && \
	(process[q].trusted || weak(MARKED_DISK_GRANTS)))
#define isNext(q) (ORDER < 0 -> started > 2 || q == 0 : process[q].replica == (ORDER >> (started - 2) & 1))

active proctype cluster() {
	d_step {
		for (i : 0 .. 1) {
			process[i].alive = true; process[i].trusted = true; process[i].named = true;
			process[i].replica = i; process[i].reserved[1] = 1; disk[i] = i
		}
		for (i : 0 .. BYSTANDERS - 1) {
			bystander[i].reserved[1] = 1
		}
		skip
	}
end:	do
	:: atomic {
		started < PROCESSES ->
		choose(q, 0, started - 1);
		choose(kind, SAME_DISK, (ROLLBACK && !rolledBack && disk[q] < 2 -> OLD_COPY : NEW_DISK));
		if
		:: process[q].alive && isNext(q) -> d_step { start(); skip }
		:: else
		fi;
		d_step { finishStep() }
	}
	:: atomic {
		started > 2 ->
		choose(p, 2, started - 1);
		if
		:: isAsking ->
			if
			:: choose(q, 0, started - 1)
			:: choose(q, PROCESSES, PROCESSES + BYSTANDERS - 1)
			fi;
			if
			:: isBystander(q) || answers(q) ->
				if
				:: d_step { request() }
				:: d_step { request(); hearAnswer(); countGrants() }
				fi
			:: else
			fi
		:: isAsking && count(joined[asker.replica]) >= count(highest) && joined[asker.replica] > highest ->
			d_step { applyJoin(); skip }
		:: else
		fi;
		if
		:: enough ->
			d_step { takeName() };
			if
			:: d_step { join() }
			:: skip
			fi
		:: skip
		fi;
		d_step { finishStep() }
	}
	od
}
