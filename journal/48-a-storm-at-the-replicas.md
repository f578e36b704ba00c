# A storm sent straight to the replicas

**Problem.** Edges shed overload ([entries 21](21-overload.md) [and 39](39-a-storm-starves-the-edge-first.md)), and we had only ever tried storms through them. Sent straight to the replicas, **a burst of 1.4 times the peak stopped all useful answers, and they had not come back 8 s after it.** Full pipelines held about a second of work, which is under both the queue's bound and its patience. Callers gave up after 250 ms and asked again, so every answer went to somebody who had left.

The set-up: five replicas on two cores, with a closed-loop peak of 580,000 a second; 64 pipelines at 150,000 a second, and 5 s at 800,000 or 1,590,000; two retries, at once.

**Options.** Thousands of answers a second. One run each, but for the last row's two.

| | at 1.4x: in the burst | afterwards | at 2.7x: in the burst | afterwards |
|---|---|---|---|---|
| as it was | 74, then 0 | 0 | about 0 | about 0 |
| the loop refuses what has waited 10 ms; front ends, while the queue is long | | | about 0 | little |
| front ends refuse beyond 4,096 in flight; ends when none is refused | 38 to 352 | normal in 2 s | 1 to 60 | answering in 2 s, but late |
| the same; ends when under half are refused (`experiments/storms`) | 0 to 21 | late for all of 8 s | 0 to 10 | late |
| **ends under one refusal for eight answers; a queue may stand in clumps** | 28 to 293; 29 to 229 | normal in 1 s; 2 s | 0 to 15; 0 to 8 | normal in 8 s; 2 s |

**Choice.** The last, in `replica/storm.go`. A queue must be a megabyte long, from four connections, and 100 ms old, so three bulk loaders are not refused. It must stand while batches are being proposed, so a stall is waited out. Edges' commands are left to the edges.

**Wrong guesses.**

- That refusing in the loop would do. By then a command has been parsed, translated and queued for its key, and that was most of the time.
- That ending a storm early would shorten the recovery. Each end let a flood in.
- That one replica in a storm means all are. In some runs the fifth never noticed, because its queue dipped at every clump of answers. It then spent seconds on callers that had left, and slowed the other four.

**The check from outside found two holes** in that, at 8385491. We had tried only the default bounds.

- With 256 or 512 MiB of memory no storm ever began. The pipelines ran out of buffers first and were cut to 16 commands, so the backlog stood in the sockets and the queue stayed short. Front ends now report such pipelines, and eight of them count as a standing queue. In a storm they submit nothing, since refusals would wait behind what they did submit. The check's script then saw the last refusal 2.1 s after the burst with 512 MiB, and 9.7 s after it with 256 (one run each).
- Any light client counted toward the four connections, so three loaders with long keys were refused beside it. Now only connections with an old command count.

**Still missed.** Goodput during a burst is far under 80% of the peak, and at 2.7 times it is nil: with two retries that is eight attempts for each that could be served, and refusing them takes the same two cores. One recovery in four took over 5 s, and when other work shared the two cores, the check saw none while the ordinary load lasted. Only edges, on cores of their own, protect the replicas' time. Lone requests were already too much for two cores at 150,000 a second, so a storm of those is untried.
