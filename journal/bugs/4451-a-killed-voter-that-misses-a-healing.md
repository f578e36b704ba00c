# 4451. A killed voter that misses a healing doubts its disk

**Found** by `simulate -members -seed 9000994` ([4411](4411-seeds-of-members-that-still-fail.md)). It is still open.

**Cause.** A spare was made a voter, and was killed before it had logged that. So its marker held only its candidacy, which speaks for a seat that names its process.
While it was down, a healing replaced another voter. That roster kept the absent one, with its disk and no process.
It came back and fetched a state from after both changes, so it never saw the roster that names its process. `namesCandidacy` then found no match, and it started unverified.

That errs on the safe side: it counts as rebooted until it has joined. It matters only if the others have no majority without it, as in the seed.
The mends of 4400 to 4410 did not bring it: the test fails in the same way before them.

**Not mended, and no mend was built.** Letting any candidacy speak for a seat without a process is not clearly safe:
the seat may first have gone to another process, on a copy of the folder, which has voted since. The roster would have to carry on whom an absent voter's seat was given to.

**Test.** `sim.TestANewVoterThatIsKilledAndSkipsAHealingToo` is expected to fail. `TestANewVoterThatIsKilledAndSkipsItsOwnChangeTrustsItsDisk` leaves out the healing, and passes.
