# A fetch mixed two states that differed

**Who found it.** An independent check of keys and plans, in an upgrade from 0.3.

**How it showed.** Two replicas differed while the third was away. That one fetched the state, and had a third digest. All three answered nothing until a folder was emptied.

**The cause.** The finder guessed that chunks came from both donors, and the simulator bears that out: with twelve miscounted keys on one donor, the new replica had a third digest. A transfer asks every donor that offers, and only one that is outvoted offers nothing.

**The mend.** A replica leaves out any donor that has merged a checkpoint to another digest than an earlier donor in its list. So it has one of the two states, whole. Followers do the same.

**A wrong guess.** The third state was taken for the cause of the stop, and it is not. A fetched state is no witness, since it repeats whatever was wrong with its donor. So there are two witnesses, who differ, whichever state the third has. To count the copy would be to pick the right state by the order of a list. Only the commands themselves could decide, and a replica fetches a state because the logs no longer have them. The stop is K101.

Not to fetch at all during a dispute was considered. It would leave the third as useless, and among five it could keep an absent replica counted as a witness that never speaks.

**What it costs.** Fewer donors during a dispute. Chunks that were fetched before a checkpoint showed the difference, or from a donor that has since died, can still be mixed with others. Such a state is a copy, and is replaced once a verdict comes.

**The tests.** `sim.TestAStateIsNotPiecedTogetherFromDonorsThatDiffer`, and `TestADisputeOfTwoEndsOnceTheThirdHasFetchedTheState`, which is expected to fail.
