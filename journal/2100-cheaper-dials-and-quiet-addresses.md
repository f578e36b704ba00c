# 2100. Cheaper dials, and quiet addresses first

**The problem.** At 80% of the capacity, storms of HTTP clients last, and [refusing dials](1874-refusing-dials.md) let one user shut out the rest. **They still last.**

**The roofline** is that of 1874. At 15,200 requests a second, a storm is up to 45,600 dials. At 12 µs to accept and close each, that is 55% of the edge's core before it serves anybody.

## Four changes

- **Bare.** The loop adopts an accepted descriptor with two system calls, where it took some twenty. The listener passes its options on.
- **Few.** The address with the fewest guests in the lobby goes first. Serving an address makes it smaller still, so we hoped that callers would leave the storm one by one.
- **Old.** The oldest guest gets one turn in 32, and not one in four.
- **Wide.** 32 connections may wait for their first turn, and not four.

An edge on one core of a calm 32-core AMD machine, at 15,200 a second, which was 80% of the old code's capacity. The host took about 0.1%, and 0.4% up to the end of the first row.
These are single runs. A cell has the percent that were in time, in each of the five seconds after the cause. The code is [lobby-switches.patch](../experiments/storms/lobby-switches.patch), for f3becb69.

| | `stall` | `surge` |
|---|---|---|
| as it was | 0, 0, 0, 0, 0 | 2, 0, 0, 0, 0 |
| bare | 0, 0, 0, 0, 0 | 6, 0, 0, 1, 0 |
| **bare and few** | 0, 0, 0, 0, 1 | 6, 3, 0, 0, 1 |
| bare, few and old | 0, 1, 1, 0, 1 | 0, 0, 0, 0, 0 |
| all four | 0, 3, 0, 0, 2 | 0, 0, 1, 0, 1 |
| bare and wide | 2, 12, 3, 1, 1 | 1, 1, 2, 1, 1 |

**None ended a storm.** We kept the first two for other reasons. One does less work, and by the other a caller from a quiet address passes the lobby's crowd, which a test shows. Neither gain was timed.
Such a caller still waits in the kernel's queue while the lobby is full.

**What limits it.** On a busy host, with all four changes, the lobby spent 23 to 50 µs of the clock for each dial, mostly in its sweep, which closes those who have left. So the wrong guess was that letting a connection in is what costs.
We suppose that a full lobby leaves dials in the kernel's queue, so that even the newest guest is about to give up. That was not traced.

## Not run

The patch has two more designs, which keep the kernel's queue empty: a full lobby closes its oldest guest (`shed`), or all of them (`flush`). **Neither was timed on a calm machine.**
On the busy one, a `stall` with `shed` and the four changes ended at 8,800 a second, and one without `shed` lasted at 11,000, which compares nothing. As they stand, both also close the dials of quiet addresses.

The twenty storms were not played on this code, nor was `make interfaces`. Nothing was timed for the p99 of `norrland`, whose [switches](1811-hand-offs-and-pacing.md) are still unfinished.
Nothing was built for the cost of an HTTP request, or for [a tenant beside a loader](1873-loaders-make-way.md).
