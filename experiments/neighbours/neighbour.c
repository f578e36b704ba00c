// A busy neighbour: one thread on each of the first CORES cores, which spins for
// a share DUTY of the time, in random spells that with their rests average 10 ms.
//
//	cc -O1 neighbour.c -o neighbour -lm -lpthread
//	./neighbour 28 0.7 &
//	SCALE=0.05 taskset -c 0-27 scripts/scenario steady --seconds 6
#define _GNU_SOURCE
#include <math.h>
#include <pthread.h>
#include <sched.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

static double duty;

static double now(void) {
	struct timespec t;
	clock_gettime(CLOCK_MONOTONIC, &t);
	return t.tv_sec + t.tv_nsec / 1e9;
}

static void *spin(void *core) {
	cpu_set_t cores;
	CPU_ZERO(&cores);
	CPU_SET((long)core, &cores);
	sched_setaffinity(0, sizeof cores, &cores);
	unsigned short seed[3] = {(long)core, 1, 2};
	for (;;) {
		double end = now() - log(erand48(seed)) * 0.01 * duty;
		while (now() < end) {}
		usleep(-log(erand48(seed)) * 1e4 * (1 - duty));
	}
	return NULL;
}

int main(int argc, char **argv) {
	if (argc != 3) return 2;
	duty = atof(argv[2]);
	for (long core = 0; core < atoi(argv[1]); core++) {
		pthread_t thread;
		pthread_create(&thread, 0, spin, (void *)core);
	}
	pause();
}
