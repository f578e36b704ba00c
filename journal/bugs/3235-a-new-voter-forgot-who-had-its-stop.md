# 3235. A new voter forgot who had its Stop

**Who found it.** The simulator, at `-members -seed 168`, as soon as it rehearsed losses during changes.

**How it showed.** A follower was made the lone voter, and lost power before its log had the Stop. The one voter that its flags named was lost. It never served, though the other two had the Stop.

**The cause.** Its label had the new roster already, in place of the first one. No history names the first voters, so it no longer knew whom to ask.

**The mend.** A follower puts a roster in which it votes into its label only once its log has that Stop.

**The test.** `sim.TestANewVoterThatHasOnlyHeardOfItsStopRemembersWhoHasIt`.

**The cost.** None.
