# 944. A write overtook a repeat

**How it showed.** A tenant was near its share. One pipeline at a replica's port repeated a `TH.ALL` that reserves, and then settled the hold. The settling ran first, so the hold was opened again. In another, a `DECRBY` ran after the `SET` behind it.
Found by a tester, on real processes, who attacked [entry 902](902-a-repeat-was-refused.md).

**The cause.** A replica keeps a connection's writes in order, so they need not wait for each other, unless they may go to the runner of scripts. Since 902 a repeat may go there too, and the connection did not know.

**The mend.** Whatever has an id or opens a hold keeps its keys until it is answered (`Command.MayBeOvertaken`). The tests' backend now lets such commands be overtaken too.

**The test.** `order.TestNoWritePassesWhatMayBeARepeat`, with a planted bug in `repeats.patch`.

**The cost.** At a replica's own port, what follows such a command on its key in a pipeline takes a round trip more, and up to 100 go as one. It was always so at an edge. Speed was not measured.
