# 10300. Cores of their own, beside other programs

**Problem.** With four cores taken, `accounts` should miss at most 1% at 300,000 a second. Beside four busy loops, on one executor thread, it missed 17%, and 42% if they were pinned. The host also withheld 0.9 and 4.2 cores then, and the recorder had [a flaw](10301-extra-threads-that-only-waited.md#a-wrong-guess).
[The recorder](../experiments/tail) showed that [the claims](6801-a-core-for-each-thread.md) gave way just when they were needed. The loops had a core for 44 and 24% of the time, and waited for 13 and 20%.

- A thread got no core unless the common ones stayed a quarter idle, and busy programs use that quarter.
- It gave its core up for two seconds, if it once waited as long there as before. One visit of another program does that, since a claim binds only Tallyhouse.

**Now** a thread needs the common cores only a tenth idle, and gives its own back at a fiftieth.
A thread that shares its core moves to the idlest one. It does without only after a second of that.

**With lanes and these rules, the target was met in one run of 30 s on a calm host: 0.44%. It was missed by far in two runs in which the host withheld 1.2 cores too: 55 and 20%.** All three had settings in turn, a quarter of the keys, and the recorder on.

## The settings

[They](../experiments/tail/knobs.patch) took turns every three seconds in one cluster, so they met about the same host. A cell has the late requests in 4 to 6 s of turns.
*Small* is three replicas and two edges on 18 cores of a shared AMD machine, at 200,000 a second, with folders in memory and two busy loops. *Full* is five and four on 32 AMD cores, at 300,000, with four.

| `accounts` | small, free loops | small, pinned | full, free | full, pinned | full, no loops |
|---|---|---|---|---|---|
| the host withheld, cores | 0.4 | 0.2 | 1.2 | 1.2 | 0.3 |
| the old rules | 33,624 | 11,186 | 171,905 | 276,270 | 41 |
| **the new rules** | 685 | 1,985 | **606,401** | 6,114 | 146 |
| the old, and time slices of 100 µs for every thread but cleanup | 58,422 | 32,981 | | | |
| the new, and those slices | 1,250 | 31,902 | | | |
| the new, and such slices only for loops, executors and logs | | | 415,503 | 124,067 | 516 |
| the new, with short slices, and no cores for logs | 15,923 | 477 | 684,695 | 1,140 | 1,647 |
| the executors waited, %: old; new | 20; 5.3 | 8.7; 1.9 | 13.5; 8.0 | 8.2; 2.1 | 3.1; 2.1 |
| the generator waited, %: old; new | 28; 42 | 34; 47 | 26; 33 | 30; 33 | 14; 17 |

**The counts are noisy:** one bad spell decides a cell, and two settings that did the same have differed fifty times. The waits are steady, and show the price: what stays on the common cores waits more.
In the third column the cluster was overloaded for most of the first 16 s, and the new rules lost. So they may be worse on a machine that is too small for its load.

Whole builds ran in turn on the small machine, with no recorder. In these, logs still gave way first, which [lost](#what-lost). The last has [10301](10301-extra-threads-that-only-waited.md) too. Each cell has the miss share and p99 of two runs of 10 to 15 s.

| | before | these rules alone | both changes |
|---|---|---|---|
| `accounts`, two free loops | 1.3, 1.4%; 21, 20 ms | | 0.21, 0.03%; 14, 12 ms |
| `accounts`, two pinned loops | 0.37, 0.29%; 15, 14 ms | 0.23, 0.79%; 15, 19 ms | 0.28, 0.83%; 13, 18 ms |
| `metered`, no loops | 0.01, 0.20%; 8, 14 ms | 0.08, 0.07%; 11, 12 ms | 0.76, 0.12%; 15, 13 ms |

So that shows a gain beside free loops, and none beside pinned ones or alone. The host withheld 0.6 to 2.4%.
With the final rules and two free loops, 0.91 and 0.20% became 0.01 and 0.23%. The low figures, 0.20 and 0.01, are those in which the host withheld nothing; in the others it withheld 1%.

## What lost

- **Short slices** were our first guess, since a thread that wakes should then push a visitor aside. They halve a log's waits, and help nothing else. [49](49-busy-neighbours.md) had found the like.
- **An executor that spins for 2 ms on its own core** keeps the kernel from moving visitors there. Its wait fell from 9 to 0.7% in one pair of small runs. At full size the slowest hundredth fell from 11.5 to 9.6 ms, and from 17.6 to 12.3 beside loops.
  But settings that changed nothing reached 11.0 and 10.9 in the same runs, and on a busy host it lost. It costs a third of a core for each replica.
- **Yielding without waking another thread.** Go moves a loop to another thread 30 to 60 times a second, and an executor 20 times. Each then runs on the common cores until its next piece of work.
  The runtime's private `goyield` took a quarter off the executors' waits in four runs of four, but no clear part off the misses. Before every sleep, it made five times as many moves. That is too little to depend on the runtime's insides for.
- **Logs that give way first,** at 15% idle, since they use little of a core. With no loops, `metered` then had a median of 3.8 to 4.6 ms in eight runs, against 3.5 to 3.8 in three without that rule.
  Before all these changes it was 3.3 to 3.9, in seven. So a tenth of a millisecond or two may remain as their cost on a small machine, where they also save half a core.
- **Cleanup in the idle class** was tried once, and was no better.

## What stands in the way

At 300,000 a second the nine processes and the generator use about 20 of the 32 cores, and four loops make that 24. Nineteen are claimed, so the other 13 have the loops, the generator, ten helpers of lanes and five cleanups: about 11 cores of work.
A thread there waits for 30% of the time. That leaves nothing for a host that withholds a core as well. Less processor time anywhere would help, and so would a generator on another machine.

## Two cores

A replica on two cores makes no claims. With three of those, 0.4 peaked at 247 and 264 thousand a second on `accounts`, and this code at 251 and 244. On `metered` they had 317 and 327, and 319 and 333.
Those are runs of 5 s in turn, with 3% of the keys. The difference is within their spread.
