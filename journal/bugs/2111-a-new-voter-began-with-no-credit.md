# 2111. A new voter began with the credit of an idle one

**Problem.** A move to five other machines kept commands waiting for [160 to 240 ms](../1890-changing-the-voters.md#waits), and nobody knew why. The aims are 50 ms and a miss share of 0.1%. **Both are still missed.**

**Method.** With [scenarios.patch](../../experiments/failover/scenarios.patch), `SCALE=0.05 scripts/scenario members`: ten replicas and four edges on one 32-core machine, with `norrland` at 300,000 commands a second and no TLS. The tracer is in [suspicion.patch](../../experiments/failover/suspicion.patch).

| ms after the first old voter passed the Stop | what happens |
|---|---|
| 4 to 10 | the edge hears all the old voters refuse |
| 8 to 29 | the new ones pass it, and the edge gives all that has waited to the first |
| 20 | that one has its peers' clocks, and proposes |
| 36 | its first answers |
| until 86 and beyond | it has up to 3,700 commands queued, and **512 in flight** |

A replica's credit follows the rate that it has measured, and a follower has measured none. So it took 512 commands in a round trip, which is less than came.

**A mend,** [new-voters-credit.patch](../../experiments/failover/new-voters-credit.patch), is not in the product. For half a second after a change, only the fixed bound on what is in flight holds a voter back. An overload is noticed there that much later. The edges' credit still applies.

| one run each | the host took | longest wait of the run, ms | missed in the second after the move | missed in a calm second |
|---|---|---|---|---|
| before | 10.4% | 172 | 170,842 | 42,772 |
| after | 9.6% | 94 | 43,916 | 10,665 |

The calm seconds differ as much as the moves, so these runs do not prove the gain. The traces say more: the traced voter's queue stayed under 400, with up to 2,600 in flight, though the edge gave it less at first. No command failed, and no answer was wrong.
Two earlier runs without the mend, on a host that took 2.7% and 0.2%, had longest waits of 135 and 88 ms. The mend was not timed on a calm host, and has no test of its own.

**What is left** is the first 35 ms or more. The Stop must be durable at an old voter, be read from its log, and be synced by the new ones, which then compare clocks and run a first round. Only sending the next voters live traffic beforehand could bring that near one round. That was not built.
