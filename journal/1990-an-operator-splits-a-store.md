# 1990: An operator splits a store

We followed the page on groups as written, with TLS and users, under a ledger of debits, ids, holds, plans, events, scans and pipelines. The commands held through every fault. The tools around them did not.

## A backup with the old addresses

After a split, the nightly `backup` still exited with 0. It replaced the last whole file with half of the keys, and `--keep` would in time have removed every whole one.

| option | |
|---|---|
| Warn | Nobody reads the output of a job that succeeds. |
| Find the children, as edges do | A parent forgets their HTTP addresses when the split ends, and a file would turn into a folder under whoever copies it. |
| **Fail, unless `--alone` is given** | Chosen. It is what `restore` does. No backup is taken until somebody acts, but the alert fires and the old ones stay. |

The check is made on the backup itself, just before it replaces the old one, since a split can come between a look at the status and the checkpoint.

## The others

| seen | cause | now |
|---|---|---|
| `export` of a backup from the middle of a split had each moved key twice, once with its old value. | The parent keeps those keys, and only listings hid them. | An entry of another group's slot is neither exported nor counted. A restore keeps it. |
| `--child-lost` beside a child that was serving undid 50 of 200 acknowledged increments. | It took the operator's word unchecked. | It asks the child first. One that it cannot reach is still taken for lost. |
| After `members set` had moved a child, a restarted edge never found it, though its first machines ran on as followers. | A follower's list of voters was ignored for a child, since it might be the parent's. | It counts once that follower shows the child's ownership. |
| The new replicas did not start with the `--follow` list that `split` printed. | The list has each one's own address. | It prints `--id` and `--peers`. |
| A scan ended, with no error, at an edge that knew of fewer groups than its cursor. | Such a cursor was taken to be beyond the end. | `TRYAGAIN`. |

Groups are numbered by when they were planned, and appear when they are ceded. So two splits at once can renumber a group under a scan, which then got `TRYAGAIN` for 1.6 s. It misses no key, since it had passed both parents. We left that.

A parent of three replicas stayed down after a power cut with one old disk. We blamed the split, but a plain cluster of three does the same, as does version 0.1: its quorum must be one more than a majority. The runbook gave only the rule for five. After `vouch`, nothing was lost.
