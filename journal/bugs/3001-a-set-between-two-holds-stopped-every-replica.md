# 3001. A SET between two holds stopped every replica

**Who found it.** Three independent checks, of the record, of disks and of metering.

**How it showed.** A hold under a plan, a `SET` of that balance and a second hold shared a batch. Closing the first hold made every replica panic, and again at each start.
Without the close, a restarted replica answered another balance than its peers, with equal digests.

**The cause.** A set of holds is named by the time of its first hold, so whatever drops a set must move the key's time on. `SET` had learned to drop one, but not to take that step.
The second hold then made a set of the same name. By its record the first hold belonged to it, while the tree in memory lacked it.

**The mend.** In format 9 every `SET` takes the step. Formats 7 and 8 cannot: the step moves the times of keys, and a logged commit would miss its stamp in a replay.
For those, `format8_strays.go` takes the saved state for the truth:

- A settle, a close, a purge or a granted extension of such a hold first enters it, as a load would. Those are the places at which 0.2 panicked, but for a sum that overflows. A draft does the same.
- When format 9 comes into force, the trees of such keys are built anew from the records.
- A replica logs the first hundred such keys. Replicas that have come to differ show it in their sums of writes, which already bring about a checkpoint and its comparison.

Commits that were drafted in format 8 fail in 9, and run again.

**A wrong guess.** The step and the rebuilding seemed enough. The random check then dropped a set just before the activation, and opened a hold just after it, at the same time of the key.
So format 9 names a set by its time plus two, where 8 added one. That also covers a restore, which passes no barrier.

**What stays.** If the two holds ended at the same moment, 0.2 did not panic, and paid one back twice. That replays as it was answered.

**The tests.** `TestALoadedMachineAnswersAsTheLiveOne` loads a twin before each command of random histories whose stamps repeat. On 0.2 it fails at its 66th history.
`TestAStrayEndsAsInAMachineThatWasLoaded` takes each way to end such a hold. `TestAClusterThatAnEarlierReleaseLeftStoppedStarts` opens the folders of three replicas that 0.2 could not start.
`TestReleasedFormatsKeepTheirMeanings` replays 900 histories that 0.2 recorded in formats 7 and 8, and requires its replies and digests.

**The cost.** A settle or a close looks its end up once more. An activation reads the whole table once, on a replica that has such a key.
