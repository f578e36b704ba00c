# Changing the voters

[The design](../docs/internals/members.md) is one Stop barrier. These are the choices behind it.

| question | chosen | not chosen, and why |
|---|---|---|
| How do two sets of voters overlap? | They do not. A Stop ends one epoch, and the next begins from its cover. | Joint quorums would add a second set to every fast quorum, and to the rules for old disks. |
| What is rebuilt? | The protocol's roles, in place (`paxos.Node.begin`). | A new `Node` would have to be handed to every part of the replica. A base of its own type was not needed, since a cover already rebuilds it. |
| What of commands in flight? | A voter that stays proposes them again in the same places. | Queueing them anew loses a connection's order, and the accounts of claims and room. |
| What is a retired voter? | A follower, which serves history. | One that exits may be the only holder of the Stop. |
| What of a voter that hears of a later epoch? | It keeps its role, and reads history besides. | If it turned follower at once, the old epoch might lack the majority to choose the Stop again. |
| How do new voters begin? | The named process is a member at once, in a ballot that all have promised. | A Join each and an election are several syncs more. |
| A follower's certificate? | It is refused by name, and can be swapped while the process runs. | If a roster let it vote, any standby's key could forge votes. |

`spec/epochs.pml` holds in two settings, of 5.2 million states each. Each of eight weakenings breaks it.

## What the simulator found

| seed | fault |
|---|---|
| several | A follower that had once been found stale stayed untrusted after it was named. |
| 673 | An old disk, replaying history, founded a lone voter's epoch a second time. |
| 1257 | A laggard had accepted the Stop, so it lacked nothing to fetch, and nobody was left to say that it was chosen. Bulletins now name the last extension. |
| 211, 835 | Catalogs passed the disk's bound, since cuts on either side of a Stop shared no bytes. |
| 524 | Seven followers shared one donor evenly, and none outran the changes. See below. |

Serving followers' transfers one at a time made seed 524 pass, but only by luck: it failed again after other changes. So its shape was run twelve times for each cure.

| while a follower fetches a state, the donor also | median time to settle | runs that did not, in 20 s |
|---|---|---|
| does nothing | 17 s | 5 |
| reads others' history less often | 15 s | 1 |
| keeps all the log that it may | 8 s | 1 |
| **does both** | 3 s | 0 |

## What it did not find

It puts back only a minority of disks, and took a lone voter's for a majority even after there were three. Somebody who followed the runbook put back just that one disk.
It served alone for ever beside the three, and edges used both. Three guards came of that: it listens before it serves, it stops if it hears too late, and edges use no replica of an earlier epoch.
What is left is in [the assumptions](../docs/assumptions.md).

## Waits

The first move to five other machines kept commands waiting for 225 to 262 ms, though the new voters began within 35 ms of the Stop. The protocol was suspected, and the edge was the cause.
The old voters refused its commands a moment before any new one was ready, so those waited for the budget of retries. They now go free to the first link that becomes ready.
A new voter also judged its progress from before it was one, and called itself stalled until its first answer.

That mended less than was hoped. On one machine of 32 cores, with ten replicas, three edges and TLS, at 300,000 commands a second, five runs had no failure and exact counters.
But the worst miss share was 3.3 to 6.4%, and [the waits](../docs/operating/members.md#what-changes) are far from the aim of 50 ms. `members set` took 70 to 280 ms.
With two of five dead, spares and a rolling reboot, the longest wait was 77 ms, and the miss share 0.9%.

In the simulator, with syncs of 3 ms and little load, a move keeps a command for about 33 ms: a sync at the old voter, the history's way to the new ones, and their first syncs.
On the real machine it grew with the load: 57 and 69 ms at 100,000 a second, and 88 ms at 200,000. One run at 300,000, with 6% of its CPU time stolen, reached 425 ms.

Traces of two runs show the new voters entering within 10 and 37 ms of the Stop, and the edge sending to them at once. Its queue then went on growing for 80 and 250 ms.
In the worse run, thousands of commands were sent on a second time after all the new voters had joined, and so they were when three became five.
So the new voters seem to start slowly or to refuse at first. Why has not been found. That machine was nearly full, so separate ones should be tried too.

## A relaxed check that hid a defect

The simulator requires that a mere restart never makes a replica doubt its disk. We had switched that off after any change, for the sake of former followers, which have no marker.
But a voter that passed a Stop by a snapshot doubted its disk too: its replay skipped the old epoch's records, and with them the incarnation that its marker names.
The replay now notes that, and the check excuses only former followers.
