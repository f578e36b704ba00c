# 1661. Threads that own their connections

**The problem.** At 300,000 lone requests a second on a calm 32-core machine, nearly all were late, from the first tenth of a second on. An edge spent 36 to 39 µs on each, half of it in the kernel.
The loop noticed every socket, and a pool of workers then read and wrote it, each time on any core. The load generators were behind too: their replies lay unread for 180 to 210 ms at p99. All the processes together showed 24 cores.
With the collector nearly off nothing changed. With four threads for each process, 68% were late.

All other figures here are **single runs on a host at a load of 20 to 55**: one edge on two cores, one replica and one generator. Differences under a tenth mean nothing. None of the new designs has served the crowd on a calm machine.

## The floor

With 35,000 lone requests a second on about 10,000 connections, in µs of processor time for each:

| | |
|---|---|
| bare epoll in C; the same with a rest of 500 µs | 15; 13 |
| Redis, which refused most of these commands | 18 |
| the generator | 21 |
| an edge with the pool | 34 |
| a thread for each set | 36 |
| that, with [lent buffers](1662-an-idle-connection-holds-nothing.md) | 36 |
| that, with 1.5 ms for work to gather | 36 |
| lent buffers, and one thread for everything | 24 |

Over half of the last is the `sendto`, which on loopback delivers the packet and wakes the generator. So an edge cannot come near 15 µs on that host, and what it can save is threads.

## The designs

Both deal the sockets out to sets, each with its own epoll, line and lock. A set changes threads by one store, and no socket is registered again.

**A thread for each busy set** lost. A set left when a round held 250 µs of work, and so six threads woke for what one could do. On the calm machine, the nine processes took 16 to 17 cores at 300,000 pipelined commands a second, where they had taken 9.7. Other changes are in that figure, of which chains are one core.
It is the code of commits 48945af3 and f60abf50.

**As few threads as keep up** was chosen. A loop that is three quarters busy, or has a millisecond waiting, gives all its clients to one thread. A full thread gives half of its sets to another, and two that would fit in 55% of one are joined.

| µs a command, with `--threads 8` | the pool | a thread for each set | as few as keep up |
|---|---|---|---|
| 75,000 a second on 16 connections | 6.6 | 8.0 | 7.0 |
| 16 connections, 256 deep | 2.7 | 2.0 | 1.4 |
| 30,000 lone requests a second | 28 | | 26 |

Those three programs also differ by other changes, in the session client and the commands.

**Go's monitor.** A goroutine that sleeps only in system calls counts as running, and after 10 ms the monitor takes its processor and then polls quickly. A yield every 5 ms took the monitor from 3.4% of an edge's time to 0.3%.

## Wrong guesses

- That a connection which stays on one core would save a fifth. It saved nothing that showed.
- That fewer sleeps would do what one thread does. To gather for 1.5 ms halved them, and the time stayed.
- That the sets could be judged on two cores, where there are only two of them. The cost of six showed only on the large machine.
