# 135. A garbled sector took acknowledged commands

**How it showed.** All five replicas were killed, and the 4 KiB sector at the end of each log was filled with noise, as some
drives do to the sector that they are writing when the power goes. Acknowledged debits were gone, or no replica became ready.
One such disk was enough to stall a bare majority.

**The cause.** Groups lie end to end in the log, so each write covered a page that already held synced groups. Replay took the
noise for a torn write, and ended the log before them.

**The options.**

| | against it |
|---|---|
| Pad each group to a sector. | A small group takes forty times its size. The smallest log would hold about a thousand, and every crash loop would fill it sooner. |
| Two alternating copies of the last page, inside each of the ring's files, under the group's own sync. | It keeps to one sync, but leaves [rot in the last group](136-rot-in-the-last-group-read-as-a-torn-write.md) undecidable. |
| **A tail file, synced after the ring.** | A second sync. |

**The mend.** `log-tail` holds the log's end and a copy of its last page. It is written only while the ring is at rest, and the ring
only while it is, so a power cut can garble just one of them. Replay puts the page back from the copy, or else follows the
groups to their seal. A sector that was left unreadable is treated the same way. Replay no longer rewrites an acknowledged group,
which was a second way to the same loss.

**The test.** `wal.TestPowerCutsThatGarbleSectorsLoseNothing` and `TestASectorThatAPowerCutLeftUnreadableCostsNothing`. `faults.TestGarbledSectors` does it to real processes under load. Every power cut
of the simulator may now garble the sectors that were being written, in any file. The planted bug "a last page of the log that is not put
back from its copy" is caught by both.

**Tests that changed.** The simulator's bound on a disk is the sum of its parts, and now has the tail file among them, as a real
replica's has. Its verb `truncate` also removes the copy, which would undo it. Two of `wal`'s tests damage a longer group than
before, since damage to the last page is now repaired.

**The cost.** Two syncs for each group in place of one, which [raised p50 by 11 to 29%](../420-what-the-mends-cost.md), and 4 KiB of `--max-disk`. The log's format changed.

**The attack.** Somebody who had not written this let syncs fail and power cuts garble sectors in the same runs (`TestFailingSyncsAndGarbledSectorsNeverShortenTheLog`),
and ran the fault suite on real volumes, with failing syncs and lowered bounds. Nothing was lost.

**Who found it.** The review of the whole store at 617bf51, which these mends began with.
