// The least that a lone request can cost a server: it is read, and "+OK" is written some rounds later.
// Journal entry 1870 has the results.
//
//	cc -O2 -o floor floor.c && ./floor epoll|uring PORT ROUND_US
//	tallyhouse bench --echo --addrs 127.0.0.1:PORT --rate 50000 --connections 10000 --tick 500us --rounds
//
// "epoll" makes a system call for each read and write. "uring" makes one for each round.
#define _GNU_SOURCE
#include <linux/io_uring.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum { LAG = 5, MOST = 1 << 16, ENTRIES = 4096, BUFFER = 512 };
static struct { int count, fd[MOST], replies[MOST]; } owed[LAG], *now;
static char oks[5 * BUFFER], buffers[ENTRIES][BUFFER];
static long served;

static void take(int fd, char *input, int n) {
	int commands = 0;
	for (int i = 0; i < n; i++) commands += input[i] == '*';
	if (commands) now->fd[now->count] = fd, now->replies[now->count++] = commands, served += commands;
}

static int ring;
static unsigned *sq_tail, *cq_head, *cq_tail, queued;
static struct io_uring_sqe *sqes;
static struct io_uring_cqe *cqes;
static struct io_uring_buf_ring *spare;

static void lend(int id) {
	struct io_uring_buf *b = &spare->bufs[spare->tail % ENTRIES];
	b->addr = (long)buffers[id], b->len = BUFFER, b->bid = id;
	__atomic_store_n(&spare->tail, spare->tail + 1, __ATOMIC_RELEASE);
}

static void enter(void) { syscall(SYS_io_uring_enter, ring, queued, 0, IORING_ENTER_GETEVENTS, 0, 0), queued = 0; }

static void push(struct io_uring_sqe sqe) {
	sqes[(*sq_tail)++ % ENTRIES] = sqe;
	if (++queued == ENTRIES) enter();
}

static void receive(int fd) {
	push((struct io_uring_sqe){.opcode = IORING_OP_RECV, .fd = fd, .ioprio = IORING_RECV_MULTISHOT, .flags = IOSQE_BUFFER_SELECT, .user_data = fd});
}

static void open_ring(void) {
	struct io_uring_params p = {.cq_entries = MOST, .flags = IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN | IORING_SETUP_CQSIZE};
	if ((ring = syscall(SYS_io_uring_setup, ENTRIES, &p)) < 0) perror("io_uring"), exit(1);
	char *m = mmap(0, p.sq_off.array + 4 * ENTRIES, PROT_READ | PROT_WRITE, MAP_SHARED, ring, IORING_OFF_SQ_RING);
	sqes = mmap(0, ENTRIES * sizeof *sqes, PROT_READ | PROT_WRITE, MAP_SHARED, ring, IORING_OFF_SQES);
	sq_tail = (void *)(m + p.sq_off.tail), cq_head = (void *)(m + p.cq_off.head), cq_tail = (void *)(m + p.cq_off.tail), cqes = (void *)(m + p.cq_off.cqes);
	spare = mmap(0, ENTRIES * sizeof(struct io_uring_buf), PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
	syscall(SYS_io_uring_register, ring, IORING_REGISTER_PBUF_RING, &(struct io_uring_buf_reg){.ring_addr = (long)spare, .ring_entries = ENTRIES}, 1);
	for (int i = 0; i < ENTRIES; i++) ((unsigned *)(m + p.sq_off.array))[i] = i, lend(i);
}

static int reap(void) {
	int reaped = *cq_tail - *cq_head;
	for (; *cq_head != *cq_tail; ++*cq_head) {
		struct io_uring_cqe c = cqes[*cq_head % MOST];
		int id = c.flags >> IORING_CQE_BUFFER_SHIFT;
		if (c.flags & IORING_CQE_F_BUFFER) take(c.user_data, buffers[id], c.res), lend(id);
		if (c.user_data && c.res == 0) close(c.user_data);
		else if (c.user_data && !(c.flags & IORING_CQE_F_MORE)) receive(c.user_data);
	}
	return reaped;
}

static long micros(int clock) {
	struct timespec t;
	clock_gettime(clock, &t);
	return t.tv_sec * 1000000 + t.tv_nsec / 1000;
}

int main(int argc, char **argv) {
	if (argc != 4) return fputs("floor epoll|uring PORT ROUND_US\n", stderr), 2;
	int uring = !strcmp(argv[1], "uring"), on = 1, port = socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0), poll = epoll_create1(0);
	setsockopt(port, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
	setsockopt(port, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
	struct sockaddr_in address = {AF_INET, htons(atoi(argv[2])), {htonl(INADDR_LOOPBACK)}};
	if (bind(port, (void *)&address, sizeof address) || listen(port, 4096)) return perror("listen"), 1;
	epoll_ctl(poll, EPOLL_CTL_ADD, port, &(struct epoll_event){EPOLLIN, {.fd = port}});
	for (int i = 0; i < BUFFER; i++) memcpy(oks + 5 * i, "+OK\r\n", 5);
	if (uring) open_ring();
	for (long round = 0, told = 0, spent = 0;; round++) {
		static struct epoll_event events[MOST];
		long began = micros(CLOCK_MONOTONIC);
		now = &owed[round % LAG];
		for (int i = 0; i < now->count; i++) {
			int fd = now->fd[i], n = 5 * now->replies[i];
			if (uring) push((struct io_uring_sqe){.opcode = IORING_OP_SEND, .fd = fd, .addr = (long)oks, .len = n, .flags = IOSQE_CQE_SKIP_SUCCESS});
			else send(fd, oks, n, MSG_NOSIGNAL);
		}
		now->count = 0;
		if (uring) do enter(); while (reap());
		for (int i = 0, n = epoll_wait(poll, events, MOST, 0), fd; i < n; i++) {
			if ((fd = events[i].data.fd) != port) take(fd, *buffers, recv(fd, *buffers, BUFFER, 0));
			else while ((fd = accept4(port, 0, 0, SOCK_NONBLOCK)) >= 0)
				if (uring) receive(fd);
				else epoll_ctl(poll, EPOLL_CTL_ADD, fd, &(struct epoll_event){EPOLLIN | EPOLLET, {.fd = fd}});
		}
		if (began - told > 1000000 && served) {
			long cpu = micros(CLOCK_PROCESS_CPUTIME_ID);
			fprintf(stderr, "%ld requests, %.1f us each\n", served, (double)(cpu - spent) / served);
			told = began, spent = cpu, served = 0;
		}
		long left = began + atoi(argv[3]) - micros(CLOCK_MONOTONIC);
		if (left > 0) usleep(left);
	}
}
