# What the first mends of 0.5 cost

## The method

The released 0.4 and this code ran in turn, three times each, on a 32-core AMD EPYC machine that ran nothing else. Each run was `scripts/scenario series`, with five replicas and four edges: 300,000 commands a second for 30 s of `accounts` or 15 s of `metered`, and then 10 s at the peak. The new code ran in format 11. No answer was wrong.

| | 0.4 | with the mends |
|---|---|---|
| `accounts`: median, ms | 6.4, 5.2, 5.0 | 6.3, 5.8, 5.5 |
| p99, ms | 31, 18, 13 | 39, 16, 19 |
| missed in the worst 10 s | 9.0%, 1.3%, 0.03% | 11.7%, 0.43%, 1.3% |
| failed, of nine million | 6,146, 0, 0 | 31,469, 0, 0 |
| peak, thousands a second | 351, 378, 405 | 354, 351, 359 |
| `metered`: median, ms | 4.7, 4.4, 4.5 | 4.7, 4.5, 4.7 |
| p99, ms | 9.7, 7.9, 7.6 | 14.8, 8.4, 10.5 |
| missed in the worst 10 s | 0.07%, 0.004%, 0.001% | 0.65%, 0.001%, 0.004% |
| peak, thousands a second | 556, 583, 570 | 587, 589, 590 |
| seconds that the cores waited for their host | 33, 6, 3 | 29, 25, 30 |

## What it shows

The peak of `accounts` may have fallen by about 6%, and its median risen by half a millisecond. That is not settled. The host withheld more from two of the new runs than from their partners, and the one old run that lost as much peaked at 351 too. The new runs were also 55 s longer, since each ended with the check below, so the last row overstates the difference.
`metered` peaks no lower. No mend was timed by itself.

Each new run ended with a flood of an edge with two groups, at which 0.4 had kept commands for 7 to 20 s. The longest waits were 2.8, 2.5 and 2.0 s, and the edge was normal 2 s after the load. Only 11 to 16% of the requests for the calm group were answered within 100 ms meanwhile.

## Costs that are not in these figures

- The packages take a quarter to a half more processor time for a call.
- Settled holds keep their room three times as long.
- After a long overload, five replicas can stop for seconds if one is lost (K5), since [a majority waits for nobody](9500-a-majority-waits-for-nobody.md).
