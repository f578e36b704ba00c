# 4950. The long suites, on cores of their own

All ran once, as root, on 00346002, so none has tried a later mend. The fault rounds had `-clusters 2`, and nothing else was changed. Their seven cores were about 70% busy, and the soak's three about 80%.

| target | commit | cores | ended | result |
|---|---|---|---|---|
| `soak` | 00346002 | 3 | yes, 60 min | **failed**: a replica's memory grew. None of 36 million requests failed, and every counter was exact. |
| `faults-fronts` | 00346002 | 7 | yes, 14 min | passed: 9 rounds, and the 5 with Envoy |
| `faults-hostile` | 00346002 | 7 | yes, 11 min | passed: 13 rounds, with the four seeds that failed in [4600](4600-the-long-suites-in-format-9.md) |
| `outside -secure` | 00346002 | 7 | yes, 13 min | **failed**: of 9,674 groups, 1 broke and 4 were undecided. P59 and P135 held. |
| `faults-brief` | 00346002 | 7 | yes, 11 min | passed: 24 rounds |
| `faults-threads` | 00346002 | 7 | yes, 6 min | passed: 6 rounds |
| `faults-long` | 00346002 | 7 | no | 14 rounds passed, with 1,008 faults and 47 of the 100 million commands. It was stopped in seeds 15 and 16, which were not judged. |
| `spec` | 00346002 | 3 | no | 40 of 217 runs ended as listed, in 14 minutes |

**Not run:** the other `faults-` targets, and `outside` without users or with groups.

**The soak found a leak** of over 1 MiB a minute in every replica. The machine's pool of blocks for changes gains some at each cut that finds an outcome unacknowledged (`Bands.Release`).
The soak's judge nearly missed it: Go's soft limit holds the resident size level until the live heap reaches it, which took 49 minutes. It does not look at the live heap.

**The broken group** is the known issue "A late reserve can open after a settle that had no room". In a full share a settle found no hold, and 47 ms later a reserve of that name was granted.
A copy of the judge in which that one settle may leave no tombstone explains the whole group. The judge is unchanged, since a known issue excuses nothing.
With the short round's tolerance of 20 minutes it accepts the group, because a tombstone may then end between any two requests.

**The undecided groups** all hold under the same model, after 306,759 to 2,754,552 steps. The search's limit of 300,000 is unchanged.

**The model of stamps** has 414,919 states with three replicas, where spec/README.md said 36,255. So its 12,595,808 for five is stale too, and is taken out.
That run was stopped after two million states, at 16,000 a second. If it has grown as much, it needs hours, and more memory than `spec/check` allows. Nothing here shows that it ends.
