/* What the models share. Each is one process whose steps are atomic. */

/* WEAKEN names the one rule that a run breaks on purpose. */
#ifndef WEAKEN
#define WEAKEN 0
#endif
#define weak(rule) (WEAKEN == rule)

#ifndef N
#define N 5	/* replicas */
#endif
#define MAJORITY (N / 2 + 1)

/* Sets x to any value from low to high. */
#define choose(x, low, high) x = low; do :: x < high -> x++ :: break od; skip

/* The size of a set of replicas or processes, held as bits. */
#define ones(m) (((m) & 1) + ((m) >> 1 & 1) + ((m) >> 2 & 1) + ((m) >> 3 & 1) + \
	((m) >> 4 & 1) + ((m) >> 5 & 1) + ((m) >> 6 & 1) + ((m) >> 7 & 1))

#define max(x, y) ((x) > (y) -> (x) : (y))
