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
