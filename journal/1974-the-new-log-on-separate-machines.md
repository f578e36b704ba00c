# 1974: The new log on separate machines

One machine leaves two questions open.

1. Does [the log with one sync](1681-one-sync-for-a-group.md) lose anything when five real kernels drop their unsynced writes at once? On one machine, all replicas share one cache, and any one's sync can save the others' writes.
2. How far is `metered` from the skeleton when each replica has cores of its own, and does the brief's run hold there? On one machine, the replicas, the edges and the generator compete for cores.
