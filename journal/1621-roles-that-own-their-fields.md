# Roles that own their fields

`paxos.Node` had 137 methods. Six roles were types already, but whatever touched two of them was the Node's, and so could touch all.

It now has 38, which pass messages and results. The rest went to the roles, and to four new ones that had been hiding in it: the
receiver of batches, the recorder of the log, the sentry that looks for forks, and membership. A role's fields name the other roles
that it may call, and those form no cycle. Two calls had to be turned round for that: phase 1 returns its opening and no longer
publishes it, and the coordinator is given the function by which it asks for a word.

| how the owner reaches a role | |
|---|---|
| Methods of Node that only forward | 60 functions that say nothing. |
| Exported fields, as in `node.Proposer.Propose` | The owner would have to know which role does what, and the roles' types would be public. |
| **Embedding** | Chosen. The owner still sees about 70 methods on one type, which is the price. |

The planted bugs are found by the shape of their code, so all but two followed a mechanical rewrite of their receivers.

Majorities were worked out in fifteen files, and are now in package `quorum`. An edge's search for a script still has its own, since the Go client's list of packages is fixed.
