# Operating groups and followers

Somebody who had written neither followed the documents, with TLS and users, on one crowded machine.

## A new edge was ready with its first group

A test failed once with `TRYAGAIN` from a store that had just been called ready. The 0.4 s rule was suspected, and was not the cause.
An edge is ready while any group is, and it may take a ping, up to a second, to hear that the next one has joined.

| option | verdict |
|---|---|
| The test waits. | A load balancer would still send gateways to an edge that refuses most keys. |
| Ready only with all groups. | One outage would keep every new edge from all keys. |
| **A new edge or Go client waits 2 s for the rest.** | Chosen. While a group is down, each start takes that much longer. |

## Loaders and a group that stalls

The suspicion was right about something else. A stall of 0.8 s gave `UNKNOWN` even to `TH.DEADLINE 0`, against P59. Two of a group's three replicas were then frozen:

| who waits, for up to 4 s | a loader | a gateway with 300 commands every 20 ms: its other keys, in a freeze of 3.5 s |
|---|---|---|
| nobody | fails | not measured |
| whoever the queue takes for a deep pipeline | no errors in 200,000 | wait 3.6 s |
| **whoever has been one since 100 ms before the silence** | no errors in 200,000 | wait 0.4 s |

The second was committed first, and was wrong. A gateway that is always answered before its next write gives no evidence of being one, and two unanswered batches make it deep.
The third fails a pipeline whose first few commands come alone just as the stall begins. Gateways are the main job, so that is a known issue.

## A slow group's neighbours

[1720](1720-fixed-groups.md) guessed that shedding sooner would mend this. In the router's model a group answers 10,000 a second, and these are the waits of a calm group's replies behind its own, in ms:

| | no deadline: median, worst | a deadline of 20 ms |
|---|---|---|
| 12,000 a second come | 12, 206 | 12, 113 |
| 100,000 come | 12, 188 | 12, 114 |
| 8,000 come, and it slows to 2,000 | 170, 1,223 | 155, 829 |

A deadline of 20 ms sheds about as soon as anything could, and gains little. So the wait is for what has been sent, which can only be called `UNKNOWN`.
That would turn a slow group into a dead one, so it was left. About 300 commands stay in flight there, since the credit accepts a slow round trip of up to 100 ms for the sake of busy hosts. Less for groups has not been tried.

## A group could not be promoted

`promote` meant to accept one group's file, but the next function overwrote that setting, and no test had joined the two features.
Nor could a salvaged group be restored, or one be resized, without files of all the others. One file could simply be accepted, since edges check the whole set.
But P127 promises the refusal, so `restore` takes `--alone`, and the refusal names it.

A follower that had been frozen for seconds before the end said that the cluster "was last seen to serve 1ms after" its copy. It now says that it lost touch.
In three promotions, a ledger lacked only commands that were answered after the time that `promote` printed.

## Nor could a quiet cluster

A salvage kept the last checkpoint's base if the log held no command, while stamps had moved the follower's record on. So `promote` refused a follower's
own file as too old, in all six tries after two idle seconds. Stopping the traffic and taking a backup before a planned move is enough for that.
A follower's salvage now cuts at the end of its log whenever the base has moved. Comparing only bases with commands would have needed a new field in the record.

## Slips

Commas in place of slashes gave "no replica is ready" and nothing in the log. `--together acme:*` was accepted, for good. Both are now refused with the cause.

## Two simulated seeds

- **1316 of `-followers`, at 389b3ba8.** The guess in [1700](1700-followers.md) was right. The process that stopped was no member and had base 32. Its rival had joined at 35, and the others
  were at 103 and remembered terms only from 49. The stop is the documented one, which takes 256 elections outside the simulator. The simulator still does not expect it of a rival.
- **209, just before 6210cc6a.** With nothing changed but the limit, the replicas agreed on a checkpoint after 20.19 s of the 20 allowed. That confirms [1740](1740-one-hold-for-a-whole-request.md).
