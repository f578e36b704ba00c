# 10302. The tail on a calm machine

**Problem.** [7800](7800-the-tail-traced.md) never got a recorded run of five replicas on a calm machine. The aim is a miss share of 0.01% in the worst 10 s of three minutes, which allows 300 late requests.

**These short runs met it for `holds` and `storefront`, and missed it for `metered`, `agents` and `accounts`. None lasted three minutes.** What is left has no single cause, and we removed none of the large ones.

All have five replicas and four edges on 32 AMD cores, at 300,000 a second, with [the recorder](../experiments/tail) on, which costs a little. Each is one run.
The last three have lanes, a quarter of the keys, and [settings in turn](10300-cores-beside-other-programs.md#the-settings), whose changes made a few of their spells.

| | seconds | cores withheld | p50; p99; longest, ms | missed, % | the worst spell |
|---|---|---|---|---|---|
| `holds` | 32 | 0.75 | 4.5; 8.7; 29 | 0.0004 | 13 late: an edge's extra thread waited 6 ms for a core |
| `agents` | 32 | 0.14 | 5.0; 10.0; 28 | 0.026 | 708: a loop waited 9 ms for its own core, and the executors then took 50 ms to catch up |
| `storefront` | 45 | 0.03 | 4.5; 8.2; 28 | 0.004 | 97: a collection held a loop for 6 ms |
| `metered` | 45 | 0.12 | 5.0; 10.0; 28 | 0.03 | 624: the same, for 7 ms |
| `accounts` | 45 | 0.33 | 5.8; 12.3; 38 | 0.06 | 966: a loop's round took 7 ms, and an executor's job 10 |

Three other runs met a host that withheld 1.5, 5.5 and 12 cores. They missed 2.6% of `storefront`, 90% of `accounts` and all of `metered`.

## The roofline

The median is 5 ms, so a stall of everything has 15 ms before anybody is late. But one loop that stood for 6 to 9 ms has made 100 to 700 late, since a backlog drains only as fast as there is room to spare.
So the target needs no stall of over about 6 ms in any of five loops for three minutes. In 45 s of `metered` they had over fifty of 4 ms or more.

## The causes

- **Go's collector,** in about a third of the worst spells. At 200,000 a second a replica has 110 MB alive and makes 50 MB of garbage a second, so it collects every 8 s. Marking takes 6 to 8 ms.
  A loop then helps to mark, or stands still, for 4 to 15 ms. We suppose that the longest wait for a thread that is itself waiting for a common core. The mend is to use batches' memory again, which we did not build.
- **Others on a claimed core,** in about as many. A pinned thread cannot leave, and waited up to 20 ms. On a shared machine, a profile of those moments had the kernel's own `kdamond` and workers, and short programs such as the benchmark's shell.
  Other such waits came just after Go had moved the goroutine to a thread on the common cores. [Short slices, spinning and another way to yield](10300-cores-beside-other-programs.md#what-lost) did not clearly help.
- **The one disk.** All five syncs stood together for 7 to 15 ms, in three of these runs and those beside busy loops. The 15 ms made 4,079 late.
  On a machine where other programs wrote, that came every 5.1 s, for up to 51 ms, with a gigabyte a second going to the disk: the kernel's periodic writeback. By its code, a replica in steady traffic frees no files, so we did not pursue those.
- **The generator** waits for a core for 10 to 17% of the time, and up to 14 ms at once. That is counted against the store, as it must be, and made few late by itself.

## One mend

Go now follows a process's cores, and the generator keeps off the claimed ones. So each claim changed its number of processors, which stops all its threads, and it could be left with fewer than its eight senders.
On 18 cores it went from 18 processors to 15 and 16 within two seconds. It now keeps the number that it began with, as replicas and edges do.
Beside two busy loops its senders had changed threads 200 to 300 times a second, and now do about 20 times. The gain in misses was not timed alone.

## Not traced

- A run of three minutes missed 1.8% of `metered` from its 140th second, with one gap of 41 ms. We suspected the sweeper, since its holds' lives end from the 120th.
  With those lives a quarter as long, three replicas and half the keys, no executor's job took over 10 ms in 65 s. That does not clear it.
- The stall soon after a load, K55, did not show on a calm host. Nothing was done about it, so it stays.
- We did not change hedges or elections. The calm runs had none to two changes of coordinator.
