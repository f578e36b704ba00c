# 6702. Patience is declared

**The problem.** A bulk load must be slowed, and a storm refused, and both are a long backlog. We told them apart by how a connection sent: 430 lines, and eight known issues.

Now a caller says that it is patient. `redis-cli --pipe` cannot, so it needs one rule.

| rule | why not |
|---|---|
| Any connection that is 500 behind | So is every gateway after a stall. |
| One that begins with a pipeline | So do gateways that reconnect with what they have kept. |
| Its user's only connection | A gateway with a user of its own, as we advise, would never be refused. |
| A batch may wait a millisecond for each of its commands | It would also spare `redis-benchmark`. But an edge that is slow to read sees nothing but batches. |
| **500 behind within its first second, and its user's only such one** | Chosen. |

One `redis-cli --pipe` loaded an idle store with no refusal, through an edge and at a replica: from a file, from `awk`, from a shell's loop, on one hot key, and with values of 20 KB.
`redis-benchmark` with `-P 16` and `-P 128` was not refused either, since its queue stayed short.

**The costs.** Several undeclared loaders of one user are refused, and so are callers who wait but together keep over 20 ms and a thousand commands in the queue. A lone gateway that is far behind from its start is still taken for a loader.

**Beside another user,** loaders used to have a window that followed that user's slow answers. Now it is fixed, at a baseline and a quarter of work. In the model, where the host slows fivefold for a fifth of the time, no request of the other user's is late. With a baseline and a half, a tenth were.
