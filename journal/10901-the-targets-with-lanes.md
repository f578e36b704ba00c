# 10901. The targets, with lanes

**Lanes raise the peak of `accounts` by about two fifths, and none of it is refused at 300,000 a second. Its miss share is still far from 0.01%.** No answer was wrong.

All runs have five replicas and four edges on 32 AMD cores, and today's generator. The first machine ran 0.4 and 849b9bf5 in turn. A second ran f793e00c, which has [a mended stall](10350-what-happens-after-two-minutes.md). Brackets have what the host withheld, in percent.

| | 0.4 | 849b9bf5 (under 0.2) | f793e00c | target |
|---|---|---|---|---|
| `accounts`, 180 s: missed, % | 7.1, 5.5, 10.5 (0.2 or less) | 0.88, 0.52, 4.3 | 6.1 (0.6), 0.03 (0.3), 2.2 (0.8) | 0.01: **missed** |
| refused | 42,893, 0, 0 | 0 | 0 | met |
| p99, ms | 31, 19, 31 | 8.7, 10.2, 9.5 | 14, 10, 12 | |
| peak, thousands | 382, 463, 389 | 572, 595, 586 | 518 (4.5), 576, 627 | 800: **missed** |
| `metered`, 180 s: missed, % | 81 (9.7) | 0.0015, 0.002, 0.019 | | 0.01: **missed** once |
| its peak after that | 452 | 456, 442, 439 | | about as before |
| `whale`; `hot-spots`, 60 s: missed, % | | | 0.011; 2.0 (0.1) | 0.01: **missed** |
| their peaks | | | 536; 468 | |
| `accounts` beside four busy loops, 60 s | | | 1.8 (0.4), 8.9 (1.5) | 1: **missed** |
| answered of 1,170,000 a second, thousands | | | 527, 511 | 90% of the peak: **missed** once, at 82% |

`lapsing` is [beyond one thread](10500-three-new-mixes.md). An absence of 15 minutes was not timed.

**We expected the mended stall to be most of the miss. It was not, or another took its place.** The second machine's worst spells began at 162, 170 and 67 s, and not at 122. The two bad runs lost three times as much to their host as the good one, but we have no record of when. They are not traced, and nor is a gap of 30 ms in `hot-spots` at 53 s.

## Where the time goes now

This is the run that missed 0.03%, beside [the table from before](10900-where-the-time-goes-in-three-minutes.md).

| `accounts` | at 300,000 a second | at its peak |
|---|---|---|
| over the limit | the median, 4.7x | 1.6x |
| ms at the gateway: half, 90%, 99%, the last | 5.2, 6.7, 10, 29 | half 27, 99% 65 |
| in an edge | 4.2, 6.9, 9.8 | 29, 47, 88 |
| in a replica | 3.1, 4.7, 7.2-7.9 | 8, 12-17, 19; and one 32 |
| a sync; to a peer and back: half, 99% | 0.5, 1.8; 0.4, 1.7 | 0.6, 2.4; 0.5, 2.6 |
| **a replica ran for, cores** | 2.98 | 3.99 |
| the executor; its helpers | 0.72; 0.51 | **0.93**; 1.03 |
| deltas and merges | 0.44 | 0.85 |
| the protocol; the request path | 0.31; 0.14 | 0.32; 0.16 |
| sockets; the log; sleeping and waking | 0.35; 0.16; 0.21 | 0.28; 0.14; 0.16 |
| its threads waited for a core | 0.43 | 0.68 |
| an edge ran for | 0.91 | 0.72 |
| the machine was busy | 69% | 77% |

## What stands in the way

- **The peak:** the executor is full again, with its serial part and the heaviest lane. [This machine's cores end at about 750,000](10101-the-threads-that-run-lanes.md#what-stands-in-the-way).
- **The miss share:** 69% of the machine is busy, and helpers wait for common cores. [Collections, visitors on claimed cores and the one disk](10302-the-tail-on-a-calm-machine.md) each use up the target alone.

## A record that the judge could not decide

One whole run of the tests, on f793e00c, failed in `faults.TestStarts`: the search gave up on one customer with many lost commands. All digests agreed. It is not known whether [that record](plots/10901-undecided-customer.txt) is right (K226).
Its last answers show 26 more than the one before them allows. By hand, a lost refund of 23 and the lapse of a hold of 3 would make that up, but we have not checked the whole order.
