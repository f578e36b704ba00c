# 181. A read error at a start lasted until a restart

**How it showed.** Reads failed for one second on three replicas of five as they started. A minute later the cluster still gave no answer.

**The cause.** Such an error counts as damage. A replica with a damaged folder waits for a majority of the others, and never looked at its folder again.

**The mend.** While no majority can rebuild it, it opens the folder again every two seconds, or after as long as the last try took. That goes for any damage, since storage that is not up yet may also return wrong bytes.

**The test.** `sim.TestAReadErrorThatPassesNeedsNoRestart`.

**The cost.** A folder that is truly damaged is read again and again while the majority is missing, for at most half of the time.

**The attack.** Replicas were killed within seconds of rot, under load, and each came back. Reading found no way for a second look to harm a folder. Passing errors were not tried between processes.

**Who found it.** The review of the whole store at 617bf51, which these mends began with.
