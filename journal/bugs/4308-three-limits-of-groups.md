# 4308. Three limits of groups that no program escapes

In each, two runs look alike to whoever must decide, and the promises ask for opposite answers.

**A cluster is restored from before its first split.** In both runs a backup is taken of a plain cluster, its disks are lost, the backup is restored with no `--beside`, and an edge starts with its addresses alone.
In the first there was never a split. In the second there was one after the backup, and the child is cut off from the restored cluster and that edge.
`restore`, the replicas and the edge get the same bytes in both. P67 and P35 require the first to serve every key, and P140 forbids that in the second. Only an operator can tell them apart, and `--beside` is that word.
A child that kept calling its parent's first addresses would shorten the overlap where it can reach them. It would not prevent it, and was not built.

**An edge starts without the store's name.** Its list has two groups, and one is silent. In the first run the other is the store's own. In the second it is another store's, with the same slots, by a mistake in the list. P126 requires service in the first, and P127 forbids it in the second. To wait loses nothing, and `--cluster` ends it.

**A pipeline begins as a group stalls.** A connection sends one command for a group that falls silent, and then many for all groups. In the first run it is a loader, and the group answers after two seconds: P59 forbids any refusal.
In the second it is a busy gateway, and the group is down: P126 requires the other groups' replies within about 0.4 s. Redis replies come in order, so the first command must have failed by then. The edge has seen the same in both until that moment. `TH.DEADLINE 0` tells it which.
The same holds for any write in a stall of over 0.4 s. It has been sent, so its reply can only be `UNKNOWN`.
