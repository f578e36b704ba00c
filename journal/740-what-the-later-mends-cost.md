# 740. What the later mends cost

As in [420](420-what-the-mends-cost.md), the code before all mends took turns with the code after them, three times, on a 32-core virtual machine that ran nothing else.
The mends of 741 and 742 came later.

```sh
SERIES="steady:norrland:20 peak:norrland:8" scripts/scenario series
```

| commit | p50, ms | p99, ms | miss share | cores | elections | peak, thousands a second | elections at the peak |
|---|---|---|---|---|---|---|---|
| 617bf51 | 5.38 | 10.75 | 0% | 9.4 | 1 | 1,712 | 1 |
| 1ee7bf4 | 7.42 | 15.87 | 0.26% | 9.6 | 0 | 1,492 | 0 |
| 617bf51 | 4.61 | 8.70 | 0% | 8.5 | 0 | 1,830 | 0 |
| 1ee7bf4 | 6.78 | 15.36 | 0.11% | 9.2 | 0 | 1,539 | 1 |
| 617bf51 | 4.86 | 9.73 | 0% | 8.9 | 0 | 1,851 | 1 |
| 1ee7bf4 | 7.68 | 16.90 | 0.26% | 9.6 | 0 | 1,370 | 1 |

Nothing was refused, and no answer was wrong. Against entry 420, p99 is about a tenth higher, and the peak 6% lower. The default bounds hold 29.6 million keys of 32 bytes, where they held 30.3.

## On 40,000 connections

Those runs have 64 connections. A few seconds after each peak, four generators on the same machine sent 300,000 commands a second on 40,000, through the four edges, for 15 seconds.

| commit | p50, ms | p99, ms | refused | cores | elections |
|---|---|---|---|---|---|
| 617bf51 | 15.1 | 66 | 1.2% | 15.7 | 1 |
| 1ee7bf4 | 17.9 | 139 | **21%** | 16.3 | 1 |
| 617bf51 | 14.6 | 45 | 0 | 15.6 | 3 |
| 1ee7bf4 | 23.6 | 115 | **14%** | 16.5 | 1 |
| 617bf51 | 14.9 | 50 | 0 | 15.7 | 0 |
| 1ee7bf4 | 23.6 | 113 | **18%** | 16.4 | 4 |

**So the mends refuse much of a load that was answered before, which [entry 800](bugs/800-a-sudden-load-kept-being-refused.md) traces and partly mends.** Both builds are near this machine's limit there, and the generators themselves were 7 to 9 ms late.

A search for the cause was spoiled by the host. These are its runs, of ten seconds on 4 million keys, with no peak before them:

| build | p99, ms | refused | core-seconds lost to the host |
|---|---|---|---|
| 617bf51 | 1,081 | 38% | 149 |
| 1ee7bf4 | 401 | 31% | 45 |
| without short time slices | 418 | 27% | 37 |
| without the verdict on a growing backlog | 1,212 | 3% | 52 |
| without credit for a slower cluster | 156 | 0 | 5 |
| 1ee7bf4 | 88 | 0 | 1 |

The refusals are verdicts of overload. Over half of an edge's time goes to system calls, in both builds, and no new function stands out. One edge hedged 1,100 to 8,100 commands in a run, where the old build's hedged one.

A second search had a calmer host, and a peak of four seconds before each run:

| build | p99, ms | refused | core-seconds lost to the host |
|---|---|---|---|
| 1ee7bf4 | 164 | **41%**, evenly in every second | 4 |
| 617bf51 | 88 | 0 | 13 |
| without short time slices | 242 | 4.7%, all in the first three seconds | 3 |
| without credit for a slower cluster | 131 | 0.08% | 4 |
| 1ee7bf4 | 129 | 0.11% | 5 |
| 617bf51 | 54 | 0 | 1 |

The same build either answers nearly all or goes on refusing, although nobody retries, and the bad run hedged nothing to speak of. So we suspect that a verdict renews itself:
refusing lowers the measured best rate, which the usual load then passes. That is a guess, and single runs clear neither of the two mends that were taken out.
