# Promoting followers

## The problem

When a region is gone, its followers must become a cluster. They may have stopped at different bases, and the old cluster may come back.

## One state for all

| option | why not, or why |
|---|---|
| Each follower relabels its own folder | Founders with different states would have one name, and no common history. |
| Running followers elect the furthest, and catch up from it | It is a second consensus protocol among processes that do not know each other, for something done once in years. |
| **Salvage one, and restore that file on all** | Both halves existed and were tested. The name follows from the file, so founders with different files never mix. It costs a copy of the file, and a stop of processes that served nobody. |

`promote` adds three things to `restore`. It takes a follower's folder, but only for a file of the same cluster that is no older than the folder.
It says what is lost. And it leaves a record of the old cluster, for the fence.

A follower writes what it knows to the file `standby` once a second, on the log's worker and behind the log, so that the record never claims more than the folder holds.
In a trial with three voters killed under load, `promote` named 2 rounds of agreement as known to be lost, and a salvage of an old voter later had 3 more than the followers. Nobody can know the rest.

## The fence

A new name keeps the two clusters from mixing, but the old one would come back and serve its old edges. No promotion by force can prevent that while the two cannot reach each other.
A lease that voters need from their followers would, but then a dead standby stops the cluster.

So each promoted replica calls the old addresses five times a second, and a replica that is called by its own cluster's name writes the file `deposed` and exits.

- The call needs a replica's certificate. With a follower's, a machine that is trusted only to read could stop the cluster for good.
- The fence is not in the backup file. If `restore` of that file fenced, a drill would stop production.
- A promotion that was interrupted before its new label was written deposes nobody.
- An old replica may answer between its start and the first call. The runbook says to keep gateways away from it.
