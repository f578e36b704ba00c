# 1974: The new log on separate machines

One machine leaves two questions open.

1. Does [the log with one sync](1681-one-sync-for-a-group.md) lose anything when five real kernels drop their unsynced writes at once? On one machine, all replicas share one cache, and any one's sync can save the others' writes.
2. How far is `metered` from the skeleton when each replica has cores of its own, and does the brief's run hold there? On one machine, the replicas, the edges and the generator compete for cores.

## Power cuts

a3d6947d ran `scripts/power-cuts` on five virtual machines, under 15,000 commands a second of `everything`. All five lost their processes and their unsynced writes together 29 times, about five seconds apart.

`check` found the 1,654,164 recorded commands linearizable, with every acknowledged charge counted once. 29,431 had no outcome. The 32 checkpoints agreed, no replica found its log damaged,
and the longest time without an answer was 1.8 s, of which the machines were off for one.

The cuts were not aimed. They tear no page, and spare direct writes. The machines did not reboot either, so the replicas kept their markers.
