# A storm starves the edge first

**Problem.** At three times the peak, with callers that retry, goodput fell to 40% for the first seconds, and next to nothing was answered within 20 ms ([entry 21](21-overload.md)).

**Tracing.** We printed the courier's state every 50 ms of a storm. It showed three things.

1. Overload was noticed after 480 ms. By then the queue was older than the callers' patience, and their retries tripled the load.
2. For the next 700 ms, a round trip took 50 to 120 ms with little in flight. The edge's threads were all reading and refusing, and its loop and links queued behind them at every step.
3. Afterwards the limit allowed a round trip of 13 ms and a wait of 5. A command behind another on its key needs two of those, and holds up the replies after it.

**Changes.**

- **A surge is noticed in about 100 ms**, from arrivals beyond the cluster's best recent rate. A first version watched the backlog, and would have taken 80 ms of a slow cluster for a surge.
- **Readers of pipelines take turns**, and leave one thread free.
- **The excess is refused as soon as it is parsed.** That took the edge from 286 to 181% of a core, and with retries from 358 to 301% (one run each).
- **The tight limit aims at 7 ms.** It gives way, up to twice that, if round trips stay slow regardless.
- **Overload ends below 3% of refusals**, not at none, since under that limit every hiccup refuses a few.

The first two, one run each with retries, in thousands of answers in each second of the burst:

| | |
|---|---|
| neither | 281, 441, 554, 492, 629 |
| the surge alone | 505, 507, 515, 480, 466 |
| turns alone, with a third thread | 361, 517, 543, 632, 560 |
| both | 650, 623, 624, 689, 707 |

**The trade-off.** A cluster does more with deep queues than with short ones. One run each, without retries, where a closed loop had reached 576,000 a second. The first row is the old limit; the constants are in `limit.go` and `overload.go`.

| round trip allowed for | wait in the queue, ms | answers, thousands/s | within 20 ms |
|---|---|---|---|
| twice calm + 6 ms | 5 | 492 to 633 | 0 to 20 |
| twice calm + 2 ms | 2 | 549 to 605 | 109 to 288 |
| calm + 3 ms | 1 | 432 to 488 | 355 to 434 |
| calm + 1 ms | 2 | 293 to 426 | 167 to 329 |

Calm was about 3 ms. We chose 7 ms, or one and a half times calm and a millisecond if that is more, because an answer after 20 ms is a miss like any refusal.

**Result.** Five replicas on two cores, two edges on four, 64 pipelines; 250,000 commands a second, with 5 s at 1,100,000. Six alternating rounds, in thousands a second. The machine's other cores were at a load of about 100, and its speed moved by a third or more from one run to the next. No answer was wrong.

| | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| closed-loop peak, just before | 333 | 328 | 315 | 410 | 421 | 367 |
| **two retries**: worst second, before | 64 | 16 | 200 | 29 | 308 | 77 |
| after | 302 | 232 | 370 | 322 | 336 | 329 |
| the whole burst, before | 168 | 68 | 260 | 200 | 397 | 267 |
| after | 328 | 324 | 382 | 398 | 362 | 358 |
| **no retries**: the whole burst, before | 374 | 427 | 495 | 352 | 563 | 468 |
| after | 328 | 313 | 384 | 289 | 389 | 482 |
| within 20 ms, before | 0 | 1 | 0 | 0 | 3 | 0 |
| after | 26 | 13 | 133 | 11 | 159 | 368 |

The worst second of a retry storm keeps 71 to 117% of the closed-loop peak, where it kept 5 to 73%. Three rounds of six are under 80%, two of them barely. Without retries, about a fifth fewer are answered than before, and far more of them in time.

**Still missed.**

- With immediate retries on pipelines, about 12,000 a second came within 20 ms in the best round. A refusal waits its turn behind the commands before it, so a second attempt is already late. The generator was also up to 217 ms late itself, at p99.
- Eight cores cannot overload a cluster with lone requests, so that case is shown only in the fake cluster.
- Edges do not know of each other. With two, each offered about what the whole cluster can do, one did not count as overloaded and the other did nearly all the refusing. Medians then reached 385 ms.
