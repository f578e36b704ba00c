# A process exited at each start if its flags were newer than its folder

**Who found it.** Two independent checks, of earlier leads and of the core.

**How it showed.** A founder that a spare had replaced exited with `--follow`. A new group's voter exited on its disk from before the split, with the flags that `split` had printed.

**The cause.** Until a folder has heard of a change of voters, its label must match the flags. Both folders had missed the change.

**The mend.** Such a process leaves its folder alone, and asks the voters.

- A founder's folder may follow once they are in a later epoch, and keeps its state. If they serve in the first, it exits as before. To let it follow at once would drop promises that still count.
- A follower's folder is refilled if most of its `--peers` vote, and have changed to voters that include its address. Otherwise it exits as before.

**What it costs.** Wrong flags now end a process after some seconds. A founder with `--follow` waits for as long as no voters answer.

**The tests.** `standby.TestAFounderFollowsOnlyOnceItHasBeenReplaced` and `groups.TestAChildsVoterRejoinsOnItsDiskFromBeforeTheSplit`.
