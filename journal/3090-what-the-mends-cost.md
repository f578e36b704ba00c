# 3090. What the mends cost

0.2 and 4fa49a1f, which has most of the mends, were run in turn on one calm machine with 32 cores.
Each run was `scripts/scenario steady --seconds 20`, at 300,000 commands a second on 20 million keys, first with `metered` and then with `norrland`. No answer was wrong.

| three runs, in order | 0.2 | with the mends |
|---|---|---|
| `metered`, over 20 ms | 11.8%, 3.2%, 4.9% | 5.0%, 2.0%, 2.7% |
| the host's share of the cores meanwhile | 1.1%, 0.1%, 0.6% | 0.1%, 0.1%, 0% |
| `norrland`, over 20 ms | 0.018%, 0.038%, 0.051% | 0.009%, 0.019%, 0.035% |
| processor seconds of both, with loading | 1,626, 1,495, 1,546 | 1,537, 1,483, 1,510 |

No cost shows. The host took more from two of 0.2's runs, so this shows no gain either.
Not timed: p99, the peak, TLS, Envoy, groups, and format 8 on the new code.

## With the later mends

0.2 and c24fd34c were run in turn in the same way, but for ten seconds. All counters were exact. The host took at most 0.5% of the cores from 0.2, and 0.1% from the mends.

| three runs, in order | 0.2 | with the mends |
|---|---|---|
| `metered`, p50, ms | 10.2, 8.7, 9.2 | 9.7, 8.7, 9.5 |
| p99 | 24.1, 22.0, 23.6 | 26.1, 22.0, 23.0 |
| over 20 ms | 2.8%, 1.5%, 2.1% | 3.5%, 1.6%, 2.2% |
| `norrland`, p50, ms | 5.1, 5.0, 5.3 | 5.8, 5.4, 5.5 |
| p99 | 10.5, 11.3, 11.0 | 12.5, 11.0, 12.0 |
| over 20 ms | 0.001%, 0.013%, 0.014% | 0.017%, 0.011%, 0.012% |

`norrland` waits about 0.4 ms longer, and its median p99 is 9% higher. That fits [4101](bugs/4101-a-proposer-withholds-its-own-vote.md). No cost shows on `metered`. The peak was not timed.
