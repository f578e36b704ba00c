# 3236. A follower took its flags for the voters

**Who found it.** An independent check of the operator's tools.

**How it showed.** The voters had moved, and were then restored. An empty standby with its old `--follow` list never joined.

**The cause.** In the first epoch, a list of the right length was taken for this machine's names for the voters.

**The mend.** An address from the flags stands for a voter only once that voter has answered there. The flags are dialled for as long as some voter is not heard.

**The test.** `sim.TestAFollowerDoesNotTakeItsFlagsForTheVoters` and `TestAFollowerCallsTheVotersByTheNamesInItsFlags`.

**The cost.** A follower with other names may take two seats at a voter for a moment.
