# 4901. Followers that lose messages

**Found by** `simulate -plans -seed 80051` at 00346002 ([4309](4309-seeds-of-plans-that-still-fail.md)). It is still open. No answer was wrong, and nobody was stuck.

**Cause.** That run loses a tenth of all frames, and has seven followers of one voter. If the last piece of a stream of history is lost, or the request that opens it, nothing shows the gap.
The follower waits out the stream's timeout, which doubles each time, and is `behind` meanwhile. Each was ready for 28 to 56% of the last 11 s, and the simulator asks that all be ready at one moment.
With the loss turned off at 15 s, they were within 0.24 s. A real link loses frames only when it is dialled again or its queue is full.

**The attempt.** A follower asked its donor how far it had got after half a timeout of silence, as a transfer does. The test below then passed, and so did the seed, which that deals anew.
It was not kept. By the code, a donor that is asked sends the next piece whether or not there is room for it, and a follower gives up a donor that overruns its read-ahead. So a busy follower could end up fetching a state, which is worse than the wait.

**Test.** `sim.TestAFollowerThatMissesItsLastPieceOfHistory` is expected to fail. The simulator's check is unchanged.

**More seeds.** Of 2,500 from 100000 at that commit, three failed. 101597 ends as 80051 does, with the same loss, and was not traced further.
In 100319, also with that loss, a child's member took 18.5 s of the 20 that are allowed to fetch its parent's state under load. In 100279 the judge gave up.

**`-members`.** Its seven failures in 14,000 are all accounted for: three in [4401](4401-a-first-voter-gave-up-waiting.md), and four in [4411](4411-seeds-of-members-that-still-fail.md).
Of 5,000 more from 200000, two failed. In 201391 the judge gave up. In 202222 two followers were still reading history when the time ran out, with no loss of frames, and that is not traced.
