# The split

A store's groups were fixed when it was founded, so a cluster that had filled up could only be restored into another shape. This entry has
the decisions, [1911](1911-what-a-split-costs.md) the measurements and the bugs, and [the page](../docs/internals/split.md) the result.
Where no figure is given, an option was rejected by argument and not built.

## A command in flight

| option | verdict |
|---|---|
| Send it to the child as soon as the map changes | The model charges twice (`RENUMBERED_BY_MAP`). |
| Keep its number, and let the old session drain to both groups | This was the first design. One session's acknowledgements would depend on two session clients, each with its own links, credit and chains. |
| **Leave it with the parent until that answers** | The parent has the reply of any copy that ran, so its refusal is a proof, and a new number is then safe. It costs those commands one more round trip, and needs the parent to be up. |

The child still inherits the sessions, for Go clients behind edges.

The machine must check the slot, since a command can be proposed before the barrier and chosen after. That is one test of a flag in a cluster that is no group.
The proposer still turns foreign commands away, after a look at the session on its own machine. Through the log, a script would first run on keys that
are gone, and a full parent would say `OOM` for a key that it does not own.

`WRONGGROUP` kept its code. It is now a proof, so a client of 0.1 that takes it for final is right. Nothing remembers it.
`CROSSSLOT` is the opposite: while the rule can be undone, a late copy could run after its caller was told that it had not, so the session keeps it.

## News of a split

With the slots in each pong, an idle edge lagged by up to a second. That is harmless for a keyed command. But a scan would end without the child's keys,
and `TH.FORGET` would miss the child. Refusing those during a split would fail requests. So the news is a frame of its own, ahead of any answer.
The router cannot tell on which side of the barrier the parent ran a `TH.FORGET`, so the child may run one twice.

A parent names its children for good, so old flags still find the whole store. A restore drops those addresses, or a drill's edges would write to production.
A grown store keeps its cluster's name towards the edges' clients, since a new one would make all that is in flight `UNKNOWN`.

## Counting

The count is no part of the state: each replica looks at what its front ends submit, and only while it is asked to. It needs a barrier all the same, because
a front end joins unrelated keys in transactions of its own until it knows of slots. Two more things break applications, and are counted or checked too:
gateways that go straight to replicas, and edges that cannot reach the followers.

`--check` stops after the count, `--force` ignores it, and `--undo` is for a command that was killed in its trial.

A founded store tags Envoy's keys. A grown one must not, since a budget would silently lose its value with its name. An unlisted domain is refused aloud instead.

## A child that dies

| option | verdict |
|---|---|
| The parent takes the slots back | A lagging replica's `WRONGGROUP` would no longer be a proof, and a retry could charge twice. |
| The child waits for a second barrier, so that the first can be undone | It adds a round of agreement and the followers' lag to every waiting command, and the same window remains after the second. |
| Restore the child from the parent's backup | It works with a flag or two, but moves the whole state by hand, and edges need new lists. |
| **Name another child for the frozen slots** | It is one more step. It is automatic when most of the named disks are seen to follow from beyond the barrier. Otherwise it needs `--child-lost`. |

That proof trusts that those disks have not been put back to older copies.
