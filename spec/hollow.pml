/*
 * Giving up a state. A replica that has no room for two states gives up its own
 * in order to fetch a newer one, and is hollow until it has installed that.
 *
 * In every reachable state, any minority of the disks may be destroyed. The rest
 * must then get back to work, with every command that may have been acknowledged.
 * They are given the worst case: nobody's log is on offer, nobody has room for
 * two states, and all that they know of what was chosen is each other's bases.
 */

#include "common.h"

#ifndef BALLOTS
#define BALLOTS 2	/* at most 3 */
#endif
#ifndef REUSE
#define REUSE 0		/* whether a ballot may open with an adopted extension, and add none of its own */
#endif
#ifndef LENGTH
#define LENGTH 3	/* extensions in a history */
#endif
#ifndef FAST
#define FAST 0		/* whether one command may be acknowledged by the fast path */
#endif
#ifndef WIPE
#define WIPE 0		/* whether replica 0 may lose its disk early, and join again */
#endif

#define PROOF_BEYOND_BASE	1
#define PROOF_UNCHOSEN		2
#define PROOF_BY_LENGTH		3
#define ACCEPTS_AFTER_PROOF	4
#define HOLLOW_ACCEPTS_OPENING	5
#define HOLLOW_DROPS_VOTES	6
#define INSTALL_DROPS_TAIL	7
#define NO_NEWS			8
#define NEWS_BY_LENGTH		9
#define HOLLOW_TELLS_NO_NEWS	10
#define CUT_NEEDS_BARRIER	11
#define REJOINING_NOT_COUNTED	12

#define SPARE		((MAJORITY - 1) / 2)
#define FAST_QUORUM	(N - SPARE)
#define FIRST		(SPARE + 1)	/* the clean votes that make a coordinator place a command first */

/*
 * A history is packed four bits an extension: its origin ballot, a bit if it holds
 * the fast command, and a bit if it holds the JOIN. Extensions count from 1.
 */
#define COMMAND		4
#define JOIN		8
#define prefix(h, n)	((h) & ((1 << (4 * (n))) - 1))
#define beyond(h, n)	((h) - prefix(h, n))
#define at(h, k)	((k) == 0 -> 0 : (h) >> (4 * ((k) - 1)) & 15)
#define origin(h, k)	(at(h, k) & 3)
#define size(h)		(((h) > 0) + ((h) >> 4 > 0) + ((h) >> 8 > 0) + ((h) >> 12 > 0))
#define holds(h, what)	((((h) | (h) >> 4 | (h) >> 8 | (h) >> 12) & (what)) != 0)

/* What a replica has of the state at its base. */
#define WHOLE	0
#define PROVEN	1	/* it has seen proof, and its worker is about to give the state up */
#define HOLLOW	2

/* All of this but PROVEN is on the replica's disk. */
typedef Replica {
	byte state;
	bool voted;	/* clean, for the fast command, which its base does not hold */
	byte promised;
	byte accepted;	/* a ballot */
	byte base;
	int history;	/* base, then tail */
	short told	/* three bits a ballot: the length it told learners it had accepted */
}
#define toldIn(p, b) (replica[p].told >> (3 * ((b) - 1)) & 7)

Replica replica[N];
int proposal[BALLOTS + 1];	/* each coordinator's history */
byte whole[BALLOTS + 1];	/* its length just after phase 1 */
byte newest;			/* the highest ballot begun */
int chosen;
bool fastChosen;
bool wiped, rejoining;		/* of replica 0 */

/* Working values, zero between steps. */
byte p, b, n, group, content;
hidden int i, j, k, v, h, count, best, round;

#define member(p)	(group >> (p) & 1)
#define voting(p)	(!(rejoining && (p) == 0))

/* Whether chosen extension k is in p's base or tail. Only a tail's names can be compared. */
#define named(p, k)	((k) <= replica[p].base || origin(replica[p].history, k) == origin(chosen, k))
#define reaches(p, k)	((k) <= size(replica[p].history))

/* Whether the name of chosen extension k lets p give up its state. */
#define proves(p, k) (weak(PROOF_BEYOND_BASE) -> (k) > replica[p].base : \
	(weak(PROOF_BY_LENGTH) -> !reaches(p, k) : !named(p, k)))

/* Whether the name of chosen extension k tells p that its tail is chosen so far. */
#define isNews(p, k) (weak(NEWS_BY_LENGTH) -> reaches(p, k) : named(p, k))

/* Classic ballots, as in ballots.pml. */

inline append() {
	/* voting.pml shows that no JOIN overtakes a command that was chosen fast. */
	v = content | (content & JOIN && fastChosen -> COMMAND : 0);
	v = v & ((fastChosen && !holds(proposal[b], COMMAND) -> COMMAND : 0) | (rejoining && !holds(proposal[b], JOIN) -> JOIN : 0));
	printf("ballot %d appends extension %d: command %d, JOIN %d\n", b, size(proposal[b]) + 1, v / COMMAND & 1, v / JOIN);
	proposal[b] = proposal[b] | (v | b) << (4 * size(proposal[b]))
}

/* Sets h to what a candidate adopts from the group's promises, once it has caught up with their bases. */
inline adopt() {
	n = 0;
	for (i : 0 .. N - 1) {
		n = (member(i) -> max(n, replica[i].base) : n)
	}
	best = 0;
	h = prefix(chosen, n);
	for (i : 0 .. N - 1) {
		k = size(replica[i].history);
		v = replica[i].accepted * 8 + k;
		if
		:: member(i) && k > n && v > best && origin(replica[i].history, n) == origin(chosen, n) ->
			best = v;
			h = prefix(chosen, n) | beyond(replica[i].history, n)
		:: else
		fi
	}
}

/* A hollow replica promises like any other. The ballot opens with an empty extension, which may be an adopted one. */
inline elect() {
	adopt();
	if
	:: size(h) < LENGTH ->
		newest++;
		b = newest;
		printf("ballot %d: replicas %o (octal bits) promise, %d extensions adopted\n", b, group, size(h));
		proposal[b] = h;
		if
		:: REUSE && size(h) > n && at(h, size(h)) == origin(h, size(h))
		:: else -> append()
		fi;
		whole[b] = size(proposal[b]);
		for (i : 0 .. N - 1) {
			replica[i].promised = (member(i) -> b : replica[i].promised)
		}
	:: else
	fi
}

inline learn() {
	for (k : 1 .. size(proposal[b])) {
		count = 0;
		for (i : 0 .. N - 1) {
			count = count + (toldIn(i, b) >= k)
		}
		if
		:: count >= MAJORITY ->
			assert(k > size(chosen) || prefix(proposal[b], k) == prefix(chosen, k));
			chosen = chosen | prefix(proposal[b], k)
		:: else
		fi
	}
}

/* Replica p accepts ballot b's first n extensions, if it has a state for them to extend. */
inline accept() {
	h = prefix(proposal[b], n);
	k = replica[p].base;
	v = true; /* all that is new to p is some ballot's opening */
	for (i : k + 1 .. n) {
		v = v && (at(h, i) == at(replica[p].history, i) || origin(h, i) != origin(h, i - 1))
	}
	if
	:: (replica[p].state == WHOLE || replica[p].state == PROVEN && weak(ACCEPTS_AFTER_PROOF) ||
	    replica[p].state == HOLLOW && v && weak(HOLLOW_ACCEPTS_OPENING)) &&
	   n >= whole[b] && n > k && (b > replica[p].accepted || n > size(replica[p].history)) &&
	   origin(h, k) == origin(replica[p].history, k) ->
		printf("replica %d accepts %d extensions in ballot %d\n", p, n, b);
		replica[p].promised = b;
		replica[p].accepted = b;
		replica[p].history = h;
		replica[p].told = replica[p].told + ((max(n, toldIn(p, b)) - toldIn(p, b)) << (3 * (b - 1)));
		learn()
	:: else
	fi
}

/* Catching up. */

/* Moves p's base to chosen extension n. Its tail stays if it continues that. */
inline advance() {
	replica[p].history = (named(p, n) -> replica[p].history : prefix(chosen, n));
	replica[p].base = n;
	replica[p].voted = replica[p].voted && !holds(prefix(chosen, n), COMMAND);
	rejoining = rejoining && !(p == 0 && holds(prefix(chosen, n), JOIN))
}

inline giveUp() {
	printf("replica %d gives up its state\n", p);
	replica[p].state = HOLLOW;
	replica[p].voted = replica[p].voted && !weak(HOLLOW_DROPS_VOTES)
}

inline install() {
	printf("replica %d installs the state at extension %d\n", p, n);
	advance();
	replica[p].history = (weak(INSTALL_DROPS_TAIL) -> prefix(chosen, n) : replica[p].history);
	replica[p].state = WHOLE
}

/* ballots.pml shows that a wiped replica does no harm by forgetting its promise, so here it does not. */
inline wipe() {
	printf("replica 0 is wiped\n");
	wiped = true;
	rejoining = true;
	replica[0].state = WHOLE;
	replica[0].voted = false;
	replica[0].accepted = 0;
	replica[0].base = 0;
	replica[0].history = 0
}

/* After the loss. The group is the survivors, and nothing is chosen until all of them accept again. */

/*
 * A donor that has applied the fast command is beyond its base, and no barrier will
 * come to end that. It can cut only by starting again from its disk.
 */
#define mayCut(j) (!weak(CUT_NEEDS_BARRIER) || !fastChosen || holds(prefix(chosen, replica[j].base), COMMAND))

/* Survivor p does what it can with survivor j's status, which names j's base. */
inline hearStatus() {
	n = replica[j].base;
	v = replica[j].state != HOLLOW && (n == 0 || mayCut(j)); /* j offers the state at n */
	if
	:: replica[p].state == HOLLOW ->
		if
		:: v && n >= replica[p].base -> install()
		:: else
		fi
	:: replica[p].state != HOLLOW && n > replica[p].base ->
		if
		:: !isNews(p, n) && proves(p, n) && v -> giveUp(); install()
		:: isNews(p, n) && !weak(NO_NEWS) &&
		   !(replica[j].state == HOLLOW && weak(HOLLOW_TELLS_NO_NEWS)) ->
			printf("replica %d applies its tail up to extension %d\n", p, n);
			assert(prefix(replica[p].history, n) == prefix(chosen, n));
			advance()
		:: else
		fi
	:: else
	fi
}

inline recover() {
	printf("replicas %o (octal bits) survive, with %d extensions chosen\n", group, size(chosen));
	/* Safety: somebody holds a state, and all that was chosen after it. */
	count = 0;
	for (i : 0 .. N - 1) {
		count = count + (member(i) && replica[i].state != HOLLOW && prefix(replica[i].history, size(chosen)) == chosen)
	}
	assert(count > 0);

	for (round : 1 .. N) {
		for (p : 0 .. N - 1) {
			for (j : 0 .. N - 1) {
				if
				:: member(p) && member(j) -> hearStatus()
				:: else
				fi
			}
		}
	}

	/* Progress: each survivor has a state at the same base, so it can accept what the next ballot proposes. */
	adopt();
	count = 0;
	for (i : 0 .. N - 1) {
		assert(!member(i) || replica[i].state != HOLLOW && replica[i].base == n);
		count = count + (member(i) && replica[i].voted)
	}
	/* And that ballot loses nothing. */
	assert(prefix(h, size(chosen)) == chosen);
	assert(!fastChosen || holds(h, COMMAND) || count >= FIRST)
}

#define exchange(x, y, field) v = replica[x].field; replica[x].field = replica[y].field; replica[y].field = v

/* Replicas that are never wiped are alike, so one order of them stands for all. */
#define sortKey(p) (replica[p].told << 10 | replica[p].promised << 8 | replica[p].accepted << 6 | \
	replica[p].base << 3 | replica[p].state << 1 | replica[p].voted)
inline finishStep() {
	for (i : WIPE .. N - 2) {
		for (j : i + 1 .. N - 1) {
			if
			:: sortKey(j) < sortKey(i) || (sortKey(j) == sortKey(i) && replica[j].history < replica[i].history) ->
				exchange(i, j, state);
				exchange(i, j, voted);
				exchange(i, j, promised);
				exchange(i, j, accepted);
				exchange(i, j, base);
				exchange(i, j, history);
				exchange(i, j, told)
			:: else
			fi
		}
	}
	p = 0; b = 0; n = 0; group = 0; content = 0
}

/* Sets group to at most so many of the replicas that qualify. */
inline chooseGroup(members, qualifies) {
	do
	:: p < N && ones(group) < members ->
		if
		:: qualifies -> group = group | 1 << p
		:: skip
		fi;
		p++
	:: else -> break
	od;
	skip
}

/* All runs end in one state, so that the losses take no memory. */
inline forgetAll() {
	for (i : 0 .. N - 1) {
		replica[i].state = 0; replica[i].voted = 0; replica[i].promised = 0; replica[i].accepted = 0;
		replica[i].base = 0; replica[i].history = 0; replica[i].told = 0
	}
	for (i : 0 .. BALLOTS) {
		proposal[i] = 0; whole[i] = 0
	}
	newest = 0; chosen = 0; fastChosen = 0; wiped = 0; rejoining = 0; p = 0; n = 0; group = 0
}

active proctype cluster() {
	do
	:: atomic {
		newest < BALLOTS ->
		chooseGroup(MAJORITY, voting(p));
		if
		:: ones(group) == MAJORITY -> d_step { elect(); skip }
		:: else
		fi;
		d_step { finishStep() }
	}
	:: atomic {
		newest > 0 ->
		choose(b, 1, newest);
		if
		:: size(proposal[b]) < LENGTH ->
			if
			:: skip
			:: fastChosen -> content = COMMAND
			:: rejoining -> content = JOIN
			fi;
			d_step { append() }
		:: choose(p, 0, N - 1);
			if
			:: voting(p) && replica[p].promised <= b ->
				choose(n, 1, size(proposal[b]));
				d_step { accept(); skip }
			:: else
			fi
		fi;
		d_step { finishStep() }
	}
	:: atomic {
		FAST && !fastChosen ->
		chooseGroup(FAST_QUORUM, voting(p));
		d_step {
			if
			:: ones(group) == FAST_QUORUM ->
				printf("replicas %o (octal bits) choose the command fast\n", group);
				fastChosen = true;
				for (i : 0 .. N - 1) {
					replica[i].voted = member(i)
				}
			:: else
			fi;
			finishStep()
		}
	}
	/* Anybody may hear of any chosen extension, or be sent the state at it, however late. */
	:: atomic {
		choose(p, 0, N - 1);
		choose(n, 0, size(chosen));
		if
		:: replica[p].state != HOLLOW && n == replica[p].base + 1 ->
			d_step { printf("replica %d applies extension %d\n", p, n); advance() }
		:: replica[p].state == WHOLE && (proves(p, n) || weak(PROOF_UNCHOSEN) && !reaches(p, size(proposal[newest]))) ->
			printf("replica %d stops accepting, and has proof\n", p);
			replica[p].state = PROVEN
		:: replica[p].state == PROVEN -> d_step { giveUp() }
		:: replica[p].state == PROVEN ->
			printf("replica %d crashes, or stops fetching\n", p);
			replica[p].state = WHOLE
		:: n >= replica[p].base + (replica[p].state != HOLLOW) -> d_step { install() }
		:: WIPE && !wiped && p == 0 -> d_step { wipe() }
		:: else
		fi;
		d_step { finishStep() }
	}
	/* Losing the largest minority stands for losing any. */
	:: atomic {
		chooseGroup(MAJORITY, (voting(p) || weak(REJOINING_NOT_COUNTED)));
		d_step {
			if
			:: ones(group) == MAJORITY -> recover()
			:: else
			fi;
			forgetAll()
		}
		break
	}
	od
}
