# Fixed groups

Every replica held every key and applied every command, so a sixth machine added nothing. A store can now be several clusters, each
owning some of Redis's hash slots. This entry has the decisions; [1721](1721-what-groups-cost-an-edge.md) has the costs. Where no
figure is given, an option was rejected by argument and not built.

## Where ownership lives

| option | verdict |
|---|---|
| a flag of `serve` | Two replicas could differ, and a new disk or a restore would need it again. |
| the folder's label | It is not replicated, and is in no backup. |
| a record, set by a first command | There is a time before that command, in which the group takes any key. |
| **the cover of the state that the group is founded from** | Chosen. |

`init --slots` is a restore of a state with no keys. The cover already goes with every cut, transfer and backup, and the founding
name hashes it, so founders that were given different slots are strangers. No new message or record was needed. A barrier can later
change it, as one changes the format. Ranges have a state (owned, frozen, released) and the whole a version, for that day.

The proposer refuses foreign keys, which is enough while ownership never changes. **A split must move that check into the machine,**
after the remembered reply, and must not use the present refusals as they are: their code counts as an outcome.

That code is `CodeAborted`, and not a new one. A client of 0.1 takes an unknown code for doubt, and would retry for 5 s. And when a
transaction of the gate's own is aborted, it already sends the parts one by one. So joining only within a slot is for speed, and a
gate that has yet to learn the store is still right. `MOVED` lost because a replica knows no other group's address.

## How an edge learns the map

A flat list of addresses, sorted by what each says, looked kindest. But a replica that is down at the start cannot be placed, and a
session client uses only the cluster that most of its addresses lead to. So a slash stands between groups, in every flag and in the
Go client, and no flag or function is new. The slots come with the first pong.

Waiting for all groups would let one outage keep a new edge from all keys. Trusting the first to answer would write to another
store. An edge waits until each is heard or down. If only a foreign group is up, it is used unless `--cluster` names the store.

## A group that is down

Replies on a Redis connection come in order. One cluster keeps a command for 1 s, or 5 s once sent, and every such command would
stall the others' keys. So after 400 ms of silence a group is given up, and its commands are refused until a probe is answered.
Probes begin at 100 ms, so a slow script is no outage. The 400 ms were not tuned: they are above Envoy's 250 and many elections.
The price is `UNKNOWN` for a stall that one cluster would have waited out, and a loader that is refused.

Three things would have spread one group's trouble, and were found by reading:

- `CLUSTERDOWN` from an edge makes a Go client leave that edge. It is reworded as a `TRYAGAIN` that says nothing of the link.
- A front end sheds unread input when its source is overloaded. That now takes every group.
- An edge told its clients the first ready group's time. One lagging group would have had every id refused. It is now the median.
  The dates cannot be converted on the way, since the copies of a numbered command must stay alike.

**An overloaded group still delays its neighbours on a connection.** One group got a tenth of a core and 120,000 debits a second, with
no deadlines named. A connection that alternated between it and a calm group lost none of the calm one's 24 commands, but waited
0.24 s at the median and 0.51 s at most. Shedding sooner when there are several groups would mend that, and has not been tried.

## Cursors

A group's cursor had 53 bits, all that a float holds. Through an edge it keeps 14 of its date's 21 bits, which leaves 8 for the group.
That alone would end a scan after 8,192 barriers, so a replica dates a shortened cursor anew at each page.

## Envoy

Refusing domains that the store was not founded with would forbid new ones for good. A tag in front would break users' and tenants'
prefixes. So the tag goes last, and a visitor's braces are escaped. A domain that is among the store's prefixes keeps its keys.
