# A strict start that was not

## The problem

`--strict-start` promised that one disk, rolled back behind the operator's back, could do no harm. The short fault suite then failed on a machine where it had not run before: three replicas panicked on two chosen histories.

The scenario had passed every long run, where a fault lasts a second. Played twelve times a round with the short suite's 200 ms, it broke **11 rounds of 12**, with lost charges and stale reads as well as panics. Our wrong guess was that a longer fault is a harsher one.

The rule was: wait for a third grant, so that one of the granters must have been in the old majority and can say that the disk is stale. Two things were wrong with it.

- **The witness can forget.** What a replica has seen of its peers' progress is logged every 100 ms. The witness was killed sooner than that, restarted, and granted in good faith.
- **A grant is not a vote.** The witness was still starting. The old disk and the two replicas that had been cut off elected a coordinator among themselves.

## Options

| | |
|---|---|
| Log a peer's progress with every group | Narrows the gap and cannot close it. Three acceptors sync at the same moment, so the last acceptance of each is always unknown to the disks of the others. |
| Refuse to vote if any peer is further on | After a power cut some peer always is. Only the furthest replica would vote. |
| **Stop relying on detection** | A replica that votes from disk under the flag is *in doubt* until its Join. A quorum with any such member needs one more. |

We took the last. With one bad disk, four promises hold three true ones, which meet every old majority; the same goes for acceptances, and for the three streams that `rest` needs. Fast quorums need nothing, since no vote before a Join is clean. It is one counter, `headcount`, in all three places.

One more rule follows. An acceptance made in doubt may have broken a forgotten promise, and must not be repeated at full weight once the Join has ended the doubt. So no replica announces an acceptance below its promise.

Without the flag, detection is still all that there is, and the documents now say that a peer may forget. A peer's new incarnation is logged at once, because a disk is most often copied between two lives.

## Result

The same twelve rounds pass. The story `strict-start` fails on the old code, and five planted bugs cover the parts of the rule. The simulator had only ever rolled a disk back after letting every peer hear of its progress: its faults had been written from the defence and not from the promise. Under strict starts it now rolls one back in a power cut, with no such care.
