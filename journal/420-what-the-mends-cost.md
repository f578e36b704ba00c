# 420. What the mends cost

The mends of entries 134 and up were timed together, against the code before them. The two builds took turns, three times, on a
32-core virtual machine that ran nothing else, though its host had other tenants.

```sh
SERIES="steady:norrland:20 peak:norrland:8" scripts/scenario series
```

| commit | p50, ms | p99, ms | miss share | cores | peak, thousands a second | core-seconds lost to the host |
|---|---|---|---|---|---|---|
| 617bf51 | 6.02 | 14.08 | 0.26% | 9.6 | 1,625 | 95 |
| aea10ae | 7.17 | 14.59 | 0.08% | 9.2 | 1,503 | 3 |
| 617bf51 | 4.86 | 9.47 | 0% | 9.0 | 1,838 | 1 |
| aea10ae | 6.66 | 13.57 | 0.03% | 9.1 | 1,620 | 1 |
| 617bf51 | 4.61 | 8.70 | 0% | 8.5 | 1,925 | 1 |
| aea10ae | 7.04 | 14.85 | 0.13% | 9.4 | 1,585 | 2 |

On a calm host, p50 and p99 are about half as high again, and the peak is a sixth lower. No answer was wrong. Deep pipelines of
48 KB reads through an edge ran at 9,800 to 10,500 a second, against 10,600 to 11,600. Only the mend of
[410](bugs/410-slow-echoes-let-fast-clocks-ahead.md) came later, and it is not in these figures.

**The log's second sync** ([135](bugs/135-a-garbled-sector-took-acknowledged-commands.md)) was also timed alone, as c63f49f against its parent, on
2 million keys and a slower host. In each of three turns p50 rose, by 11 to 29%. p99 rose by 3 to 24%, and the peak fell by 3 to 11%.
That is part of the whole cost. The rest has not been traced to single mends.

**Not measured:** p99 during checkpoints, backups and catch-ups; scripts; a full store; separate machines.
