# 6801. A core for each thread that clients wait for

**Problem.** At 300,000 commands a second p99 was two to three times the median, where the skeleton's is 1.35 times. That stayed without a disk, without Go's collector and with a stub for the executor.
[6800](6800-where-the-time-goes-before-the-rebuild.md) shows a replica's threads waiting for 0.75 of a core, while half of the machine is idle. [1811](1811-hand-offs-and-pacing.md) had guessed that the kernel puts a waking thread behind a busy one, and left pinning untested.

**The cause.** The kernel of our virtual machines (Linux 7.3, under Firecracker) is booted with `sched_vcpu_pack=15`, which no stock kernel that we know has. By its name it packs threads onto few virtual cores, and the figures below agree.
We left that setting alone, and have not seen its source. **So the gains here are for such kernels. We have not measured a stock one,** where the design that won should do nothing, since it acts only on a thread that waits.

All runs have five replicas, four edges and a generator on one 32-core AMD machine, with a twentieth of the keys, for 7 s at 300,000 a second. A range is over three runs, in turn. The host withheld under 1%, unless that is said.

## By hand

The loops, executors and logs got 19 cores, one each. All other threads, and the generator, got the other 13 ([by-hand.patch](../experiments/pins/by-hand.patch)). This is the old engine and the old edge.

| | `norrland`: p50, ms | p99 | missed | `metered`: p50 | p99 | missed | replicas' cores; waited for |
|---|---|---|---|---|---|---|---|
| the skeleton | 2.4 | 3.1-3.2 | 0 | 2.4-2.6 | 3.1-3.6 | 0 | 3.7 |
| as it was | 5.8-7.2 | 13-18 | 0.05-0.5% | 10-13 | 26-1,032 | 4-36% | 9.8; 4.2 |
| **pinned** | 4.2-4.5 | 7.3-8.1 | 0-0.008% | 5.6-6.0 | 11-12 | 0.001-0.04% | 10.4; 1.1 |
| spinning for 0.5 ms before a sleep | 4.9-5.3 | 13-16 | 0.09-0.2% | 7.4-10.5 | 29-32 | 4-9% | 12.0; 3.7 |
| both | 3.5-3.8 | 7.7-7.8 | 0 | 5.1-5.6 | 10-12 | 0.002-0.1% | 13.5; 1.1 |

Pinning alone takes 60% off the p99 of `metered`, and a factor of a hundred off its misses. The generator's own lateness fell from 2.3 ms to 0.75.
Spinning gains half a millisecond of the median for three or four cores, and nothing of p99, so it is out.

## By itself

A default cannot name cores, since it does not know who else is on the machine.

**First design: a thread that waits takes a core that was idle** ([idle-cores.patch](../experiments/pins/idle-cores.patch)). It lost.

| | `norrland`: p50 | p99 | `metered`: p50 | p99 |
|---|---|---|---|---|
| off | 5.6-5.8 | 12-13 | 9.0-9.2 | 27 |
| on | 4.7-5.0 | 9.2-10 | 10 | 28-29 |

Those are the two calm runs of each. Two guesses were wrong:

- That half of the cores would be idle on a machine that is half busy. Under `metered` no core was idle for 80% of 200 ms, since the load moves about, so hardly any thread was pinned.
- That the kernel would keep other threads off a core with a pinned one. It put them there as before, and the waits fell only from 3.6 cores to 3.0.

**Second design: a thread claims a core, and all others keep off it.**

- A loop, an executor or a log claims the least busy core if it runs for 4% of the time and waits for a tenth of that, and if the common cores are left a quarter idle. A quarter of the cores, and at least two, always stay common.
- It gives the core back when it is quiet, when it waits no less than before, or when the common cores are full. So a full machine is as it was.
- A claim is a socket with an abstract name. The kernel gives that to one process at a time and ends it with the process, so there is no file, lease or cleanup. Other replicas, edges and `bench` on the machine keep off it.
- The core follows the goroutine from thread to thread. `LockOSThread` is no way: the loop's coroutines move between threads, which Go then forbids, and each preemption would cost two wake-ups.

These runs are of a later commit, with the first parts of the lean edge, and three eighths of the cores kept common:

| | `norrland`: p50 | p99 | missed | `metered`: p50 | p99 | missed | replicas waited for |
|---|---|---|---|---|---|---|---|
| `--pin-threads=false` | 5.1-6.9 | 11-19 | 0.01-0.7% | 8.5-11 | 25-885 | 2.8-33% | 3.5-4.2 cores |
| **claims** | 3.8-4.2 | 7.3-9.0 | 0-0.009% | 5.3-5.5 | 13 | 0.05-0.16% | 1.1-1.6 |
| claims, and [quicker paces](../experiments/pins/paces.patch): packs of 25, and 100 µs between batches and between extensions | 4.0-5.0 | 7.8-12 | 0.001-0.2% | 6.5-8.5 | 20-28 | 0.9-4.5% | 1.1-3.2 |

That is nearly what pinning by hand gave. Under `metered` the 20 cores that could be claimed ran out, and some threads had none, so only a quarter is now kept common.
It costs a tenth more processor time, since threads that no longer wait make more and smaller rounds. We had guessed that quicker paces would win once threads no longer waited. They lost again, for the same reason.
