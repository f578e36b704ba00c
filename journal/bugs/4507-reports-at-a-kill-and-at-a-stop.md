# 4507. Reports of usage at a kill and at a stop

**Found by** independent checks, once each: 2 and 5 reports short in runs that killed edges, and 330 unpaid two seconds after an edge's stop.

A real Envoy stood before two edges and two groups, with up to 144 visitors, and served 26,393 requests. Edges were stopped and killed in turn, and all accounts were added up after each.

| | rounds | with reports unpaid | with more unpaid than the next edge counted | with more unpaid than calls that Envoy saw fail |
|---|---|---|---|---|
| stop | 20 | 0 | 0 | 0 |
| kill | 20 | 15 | 12 | 0 |

**The kills repeat it,** with up to 12 reports uncounted. We take those for the ones that lay unread in the edge's sockets, or were sent as it died: they were not followed one by one.
No program can count what it has not read. Nor may Envoy send them again, since a call has no id, and a broken connection looks the same whether or not the edge had charged it.
Envoy's count of failed calls bounded the loss in every round, so the guide now names it.

**The 330 did not repeat,** nor in 15 more stops under up to 864 visitors who never paused. They stay unexplained.
