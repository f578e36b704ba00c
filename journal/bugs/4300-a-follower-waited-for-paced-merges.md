# 4300. A follower waited for paced merges

**Who found it.** [`simulate -plans`](4109-seeds-of-splits-that-fail.md), seeds 10249, 10951 and 10674.

**How it showed.** Followers stayed `unconfirmed` for over 20 seconds, and a split or a change of voters waited for them.

**The causes.** A follower asks for no checkpoint while a merge is under way, and nothing hurried that merge. And a hurried merge kept to four times the least pace for as long as any change was unsaved, also after the last command.

**The mend.** A follower that awaits a verdict hurries its own merge, and each voter that hears its report does the same. No message has changed. An awaited merge runs freely once the log has stood still for 200 ms.

**Seed 10674 was the simulator's mistake.** Its operator emptied a folder, and started it with a `--follow` that named only a machine which had since become another group's voter. It followed that group, as it was told. The operator now corrects such flags.

**The tests.** `sim.TestSeedsOfPlansThatHaveFailed`, `checkpoint.TestAnAwaitedMergeRunsFreelyOnceCommandsHaveStopped`. The test of the pace under commands now lets its log grow, as commands would. Its limits are the same.

**The cost.** While a follower is unconfirmed, the voters merge as fast as for a backup.

**Seed 20601 was the oracle's mistake.** It allows a stamp to be as old as 30 ms and the replicas' round trip. In a store it asked only the first voters for that, also after they had been replaced, and so took 17 ms for none. It now asks those who vote.

**Seed 40489 was the operator's too.** A replacement of the child served before the simulator had seen that step taken, so it asked for the release from the old version. It now looks again, as `split` does.
