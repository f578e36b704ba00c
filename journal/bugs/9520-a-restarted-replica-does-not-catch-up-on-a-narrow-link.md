# A restarted replica does not catch up on a narrow link

**Found by** an independent check of the core. **It is still open,** as K88.

**How it shows.** A replica whose link is 1.6 times its live traffic is down for 3 s. It should be level after 5 s. In 5 restarts of 16 it was not after 28 to 60 s.

**The cause,** by the finder's trace. With a gap of under a quarter of the read-ahead, the same commands come both live and as history. When the stream ends, live traffic has queued behind it, so the base stalls and another stream begins. That one's pieces wait behind the last one's, and time out.

**What we tried.** Each run on real processes has up to six restarts, and stops at the first that takes over 28 s. The machine was crowded, and the rows with two runs had them beside another on the same three cores.

| | real processes | the simulator, at three rates |
|---|---|---|
| as it is | failed | 13, 12 and 11 s |
| A: begin no stream while live traffic still brings batches that it has | failed | the same |
| B: stop live traffic for any gap of over two pieces | failed twice | 4.5, 4.5 and 11 s |
| B, and C: no timeout while an earlier stream's pieces still come | failed twice | not run |
| A, B and C | 5 to 8 s, in one run | 4.5, 4.5 and 11 s |
| the same, from a gap of one piece | 10 to 23 s in one run, and failed in another | over 7 s at all three |

None was kept. All three together look the best, but that is one run, they add two rules, and a small change undid the gain. The next thing to try is to tell the donor where the stream ends, so that nothing comes twice. That changes a frame.

**Test.** `sim.TestARestartedReplicaCatchesUpOnceOnANarrowLink`, which is expected to fail. The simulator showed nothing until three replicas proposed, with commands of 8 KB.
