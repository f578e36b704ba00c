// Runs a program with a timer slack and a time slice of its own. Zero leaves
// either alone. The slice needs Linux 6.12, and no privilege.
//
//	./slice SLACK_NS SLICE_US bin/tallyhouse edge ...
#define _GNU_SOURCE
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

int main(int argc, char **argv) {
	if (argc < 4) return 2;
	if (atol(argv[1])) prctl(PR_SET_TIMERSLACK, atol(argv[1]));
	struct {
		uint32_t size, policy;
		uint64_t flags;
		int32_t nice;
		uint32_t priority;
		uint64_t runtime, deadline, period;
	} attr = {.size = sizeof attr, .runtime = atol(argv[2]) * 1000};
	if (attr.runtime && syscall(SYS_sched_setattr, 0, &attr, 0)) perror("sched_setattr");
	execv(argv[3], argv + 3);
	perror(argv[3]);
	return 1;
}
