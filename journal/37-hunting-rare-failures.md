# Hunting rare failures

## The problem

The bug of [entry 33](33-a-strict-start-that-was-not.md) had passed every long run, because it needed a brief fault. So we looked for its like: every scenario with faults of 50, 100 and 200 ms, with and without volumes, with two threads and, in 52 rounds, with eight. The other packages' tests looped beside them under the race detector, on ten cores shared with other work, mostly at load averages of 100 to 200.

| | rounds of all scenarios | broken |
|---|---|---|
| while the causes below were being mended | 98 | 2 |
| from c64d946 on | 88, with 5,111 faults | none |

Two of ten rounds of wipes alone also broke, before c64d946. No round lost a charge, gave a wrong answer or diverged. The machine was less loaded for the second row, so that row does not by itself show what the changes did; each has a test that fails without it.

## An overload that kept itself going

In seed 405 a stampede of 0.3 s overloaded the edge, which then refused about half of an ordinary 3,000 commands a second for the remaining 11 s of the round. It had answered all of that load just before. The round trip was 25 to 50 ms, and the tight limit ([entry 21](21-overload.md)) allowed for a much shorter one. So the limit refused commands, and refusals were the evidence that overload went on.

| option | |
|---|---|
| Drop to the floor now and then, to measure the round trip | Not built. Other edges' load would pass for calm. |
| End every overload after some seconds | Not built. A real storm would rebuild its backlog each time. |
| **End it when the demand has gone** | Less is offered than the cluster lately answered, and much less is answered. A storm offers more, so nothing changes in one. |

In the fake cluster, with a round trip of 30 ms, 5,465 and 7,901 of 15,999 commands were refused from a second after a short and a long burst. Now none is. A caller that retries at once and without end can still keep the demand up.

## A small snapshot that took seconds

Three rounds passed the suite's 10 s while wiped replicas caught up, all within one minute at a load average of about 200. None had stalled. But the largest part of most long waits was the transfer: half a megabyte took up to 5.3 s, and once outlived its checkpoint. Every snapshot has 4,096 chunks, and at most 64 were asked for at once, which is 64 round trips at any size.

It is now 256, still within the same bytes. Real runs with 64, 128 and 512 were too noisy to compare, and the trial with 512 was one of the three that broke. So the story `small-snapshot` counts round trips in simulated time.

## A sound link that looked silent

A test of the largest frame lost it. Copying 64 MiB on a starved core took over a second, under a lock that heartbeats need, so the far end closed the link. A reader that was making room for such a frame would also have blamed the sender. With six copies of the test on one busy core it failed 12 times of 12, and now passes 12 of 12.

## Our wrong guess

The edge's failover test kept passing its 90 s. We blamed the machine, and bounded each call instead of the whole. It then showed a replica that read no history for as long as we waited: a real livelock, mended in bbb1602. The old limit is back. On two cores under the race detector the test took 42 s, and its package up to 72 s, so that margin is thin.

## Tests that had gone blunt

`make mutants` missed four planted bugs.

- No seed of 20,000 found the old strict start. The simulator's unseen rollback let the witnesses vote; now it mostly keeps them from that.
- Whether a missing sync showed at a given power cut was one draw of luck. Each cut is now tried eight times. That brought back two.
- An acceptance below the promise is no longer announced, which hid the bug of making one. It is now planted twice: with the announcement, for the seeds, and without, for a test.

Also, a wiped replica could log that it was "voting from disk" when it had merely joined.
