/*
 * A tenant's share. Proposers admit commands by what they have applied, which may be
 * any time ago, and their commands may land at any later time, or never.
 *
 * Each proposer has a window: a standing part, and what it has claimed in the log. It keeps
 * its unsettled commands within that, and leaves room for all the others' windows.
 * The tenant must never have more than LIMIT records.
 */

#include "common.h"

#ifndef LIMIT
#define LIMIT 4		/* the share, with its margin */
#endif
#ifndef PART
#define PART 1		/* each proposer's standing part */
#endif
#ifndef CLAIM
#define CLAIM 2		/* the most that one claims */
#endif
#ifndef CLAIMERS
#define CLAIMERS N	/* how many of them ever claim */
#endif
#ifndef TICKS
#define TICKS 1		/* barriers that move the agreed clock; at most 1 */
#endif

#define NO_WINDOW		1
#define IGNORES_PARTS		2
#define IGNORES_CLAIMS		3
#define FREED_WHEN_APPLIED	4
#define USED_WHEN_APPLIED	5
#define LOWERED_AT_ONCE		6
#define LOWERED_BELOW_UNSETTLED	7
#define OUTLIVES_CLAIM		8
#define CLAIMS_NOT_SAVED	9
#define NO_CONDITION		10

/* The state at the newest base. A claim has ended once the clock is beyond its end. */
byte used, clock, claimed[N], ends[N];

typedef Proposer {
	/* What it has applied. current has a bit for each proposer whose newest claim and Join are in that. */
	byte used, clock, claimed[N], ends[N], current;
	/* It has applied a record that has since been removed. */
	bit misled;

	/* Its commands that are in no base: on its standing part, on a claim by that claim's end, and on a record that it saw. */
	byte standing, lapsing[2];
	bit relying;
	/* Those that it counts against its window. It has yet to learn that landed of them are settled. */
	byte unsettled, landed;
	/* Those of the first kind that it has learned by the fast path. */
	byte early;

	/* The claim that it may use, and what it asked for last. */
	byte usable, usableEnds, asked;
	/* Its next claim: 1 while that is in no base, and 2 until it has learned that it is. */
	byte posted, postedBytes, postedEnds;
}
Proposer r[N];

byte p, q, n;
#define me r[p]

inline learn() {
	me.used = used + me.early; me.clock = clock; me.misled = 0; me.current = (1 << N) - 1;
	for (q : 0 .. N - 1) { me.claimed[q] = (q == p -> 0 : claimed[q]); me.ends[q] = (q == p -> 0 : ends[q]) }
	me.unsettled = me.unsettled - me.landed; me.landed = 0;
	if
	:: me.posted == 2 -> me.usable = me.asked; me.usableEnds = me.postedEnds; me.posted = 0; me.postedBytes = 0
	:: else
	fi
}

/* Sets n to the most that the tenant can come to have, as far as p can tell. */
inline reckon() {
	n = me.used + me.unsettled;
	for (q : 0 .. N - 1) {
		if
		:: q != p -> n = n + (weak(IGNORES_PARTS) -> 0 : PART) + (weak(IGNORES_CLAIMS) || me.clock > me.ends[q] -> 0 : me.claimed[q])
		:: else
		fi
	}
}

/* What p proposes next conflicts with something that the others have yet to apply. */
inline outdate() { for (q : 0 .. N - 1) { r[q].current = r[q].current & ~(q == p -> 0 : 1 << p) } }

inline grow() { used++; printf("replica %d's command lands, and the tenant has %d\n", p, used); assert(used <= LIMIT) }

inline step() {
	if
	:: printf("replica %d applies the base\n", p); learn()

	/* Admitting. */
	:: reckon();
		if
		:: n < LIMIT && (me.unsettled < PART || weak(NO_WINDOW)) ->
			printf("replica %d admits a command on its standing part\n", p);
			me.unsettled++; me.standing++
		:: n < LIMIT && me.unsettled >= PART && me.unsettled < PART + me.usable ->
			printf("replica %d admits a command on its claim\n", p);
			me.unsettled++; me.lapsing[me.usableEnds]++
		:: else
		fi
	:: me.used > 0 && !me.relying ->
		printf("replica %d admits a command on a record that it sees\n", p);
		me.relying = 1

	/* Claiming, for more or for less. A claim lists the larger of what it and the one before ask for. */
	:: p < CLAIMERS && !me.posted ->
		choose(n, (me.unsettled <= PART || weak(LOWERED_BELOW_UNSETTLED) -> 0 : me.unsettled - PART), CLAIM);
		me.postedBytes = (weak(LOWERED_AT_ONCE) -> n : max(n, me.asked));
		me.postedEnds = max(me.postedEnds, me.clock);
		me.asked = n; me.usable = (n < me.usable -> n : me.usable); me.posted = 1;
		printf("replica %d asks for %d, and lists %d\n", p, n, me.postedBytes)

	/* The fast path. A claim conflicts only with its proposer's other claims. */
	:: choose(q, 0, N - 1);
		if
		:: q != p && r[q].posted == 1 && me.current >> q & 1 ->
			printf("replica %d learns %d's claim by the fast path\n", p, q);
			me.claimed[q] = r[q].postedBytes; me.ends[q] = r[q].postedEnds
		:: else
		fi
	:: weak(USED_WHEN_APPLIED) && me.posted == 1 -> me.usable = me.asked; me.usableEnds = me.postedEnds
	:: weak(FREED_WHEN_APPLIED) && me.standing > 0 -> me.standing--; me.early++; me.used++; me.unsettled--

	/* Settling, in any order. */
	:: me.standing > 0 -> me.standing--; me.landed++; grow()
	:: me.early > 0 -> me.early--; grow()
	:: choose(n, 0, 1);
		if
		:: me.lapsing[n] > 0 ->
			me.lapsing[n]--; me.landed++;
			if
			:: clock <= n || weak(OUTLIVES_CLAIM) -> grow()
			:: else
			fi
		:: else
		fi
	:: me.relying ->
		me.relying = 0;
		if
		:: me.misled && weak(NO_CONDITION) -> grow()
		:: else
		fi
	:: me.posted == 1 ->
		printf("replica %d's claim is settled\n", p);
		claimed[p] = me.postedBytes; ends[p] = me.postedEnds; me.posted = 2;
		outdate()

	/* A Join is a barrier that closes the old lane. The new process knows only the state. */
	:: me.early == 0 ->
		printf("replica %d restarts\n", p);
		me.standing = 0; me.lapsing[0] = 0; me.lapsing[1] = 0; me.relying = 0; me.unsettled = 0; me.landed = 0;
		me.usable = 0; me.usableEnds = 0; me.asked = 0; me.posted = 0; me.postedBytes = 0; me.postedEnds = 0;
		learn(); outdate();
		for (q : 0 .. N - 1) { me.claimed[q] = (weak(CLAIMS_NOT_SAVED) -> 0 : me.claimed[q]) }
	fi
}

active proctype cluster() {
	do
	:: atomic {
		if
		:: choose(p, 0, N - 1); step()
		:: used > 0 -> printf("replicas remove a record\n"); used--; for (q : 0 .. N - 1) { r[q].misled = weak(NO_CONDITION) }
		:: clock < TICKS -> printf("replicas pass a barrier\n"); clock++
		fi;
		p = 0; q = 0; n = 0
	}
	od
}
