# 1074. What is left of the clocks and the copies, and why

A review of the known issues asked of each whether a mend had been built and had failed, or had been shown to be impossible. Three cases had neither, and are mended by entries
[1070](1070-a-new-disk-reads-the-clocks-before-it-joins.md) to [1072](1072-time-is-borrowed-only-from-machines-that-were-seen.md). These remain.

| known issue | why it is open |
|---|---|
| a snapshot that is resumed | a proof, in [231](231-a-machine-resumed-from-a-snapshot.md) |
| a perfect clone | a proof, in [841](841-a-copy-was-vouched-for-beside-new-machines.md) |
| a replica among copies | a proof, in [840](840-a-history-remembers-where-it-saw-each-replica.md) |
| most clocks move forward in a reboot, or before a restore | proofs, in [470](470-a-restart-accepted-a-jump.md), [823](823-a-machine-that-stayed-up-was-outvoted-on-the-time.md) and below |
| a slow or frozen clock | proofs, in [137](137-a-minority-of-clocks-ended-keys.md), 823, [982](982-fast-clocks-were-taken-for-a-lag.md) and [1072](1072-time-is-borrowed-only-from-machines-that-were-seen.md) |
| a key just after a freeze | a mend that failed, in [822](822-a-frozen-machine-asks-for-the-time.md) |
| an id after a short freeze of an edge | a mend that failed, and a proof, below |
| a new cluster with a wrong clock | a proof, in 823; it only waits |

## A machine that stayed up and is not heard

Four machines reboot, and hear nothing of the fifth. In one history it was destroyed, and the power was off for an hour. In the other it is up but cut off, and their clocks were put forward.
They are a connected majority, and in the first must answer with the later time. So any wait must end, and the second history can outlast it.

A replica without markers has given up the stopwatch that tells a restart from a reboot. A second one in its folder was not tried.

## A short freeze of an edge

An edge hears the time at 0, and reads a try when its clock shows 900 ms. The next pong has gained 80 ms, and the try's id ended at 950 ms. Three histories look like that.

| history | the try came at | it must get |
|---|---|---|
| the edge was frozen before the try came | 980 ms | a new charge, or a refusal |
| it was frozen just after | 900 ms | the first reply, or a refusal |
| a time service slowed its clock | 900 to 980 ms | either, by when it did |

Only a refusal is right in all, and the try leaves before that pong. So the attempt gave every try the whole allowance as a doubt: 30 ms, and a tenth of the time since the last pong. It was run against the state machine.
The new use after a freeze of 100 ms was refused, as it should be. But so were repeats with no fault at all, which came 2, 60 and 100 ms before their id's end and had their turn just after it. They get the first reply today.
Their callers would retry, and be charged twice. That ends an id early in a sound cluster, to spare one that ends late in a frozen machine, so it was not kept.

## A replica that is ahead returns

Found by a review of the code, in [1031](1031-an-edges-time-went-to-and-fro.md). An edge's time moves forward when the replica that is furthest ahead comes back. To its Go clients that looks just like their own freeze, so they withhold one round trip of replies.
The edge could go on telling an absent replica's time, but if the cluster then conceded, it would date tries late and end ids early. No answer is wrong, so it is left.
`session.TestATryGetsItsReplyAsTheReplicaThatIsAheadReturnsToAnEdge` is expected to fail.

That entry's `TestTheLatestClockDoesNotMoveBetweenReplicasThatDiffer` had never been seen to fail. It now has two planted bugs, in `repeats.patch`.
