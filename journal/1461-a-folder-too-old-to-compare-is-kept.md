# 1461. A folder that is too old to compare is kept

**Problem.** [Entry 840](bugs/840-a-history-remembers-where-it-saw-each-replica.md) proves that a rebooted original beside copies cannot be told from an old disk, once the copies have forgotten its terms. It then took itself for the old disk, and erased the only record of acknowledged commands. The proof says that it cannot tell. It does not say that it must erase.

**Chosen.** Such a replica now always stops and keeps its folder, as one with a matching marker already did. That deletes a rule, and `KnownCurrent` with it. The price is that a truly old disk needs an operator to empty it, so format 8 remembers 256 terms and not sixteen. A rolling restart uses up to five.

**What 256 terms cost.** They are about 2 KB in each cover, and a catalog lists up to 512 cuts.

| tried | result |
|---|---|
| only the larger number | The simulator passed its disk bound: 135,228 of 133,120 bytes. A new term changes the cover's end, which is all that cuts share. At real bounds, two catalogs could take 2 MB of the 640 KB that are kept for them. |
| newest term first, and forgetting 43 or more at once | Still passed, at 136,078. I had guessed that a rare change of the end would be cheap, but cuts shared only with the head, so one change costs every listed cut. |
| also sharing with the cut listed before | Inside the bound. One cut pays for each change. |

Not built: a number that follows `--max-disk` (covers must be equal on replicas whose bounds differ), and setting the old state aside while the new is fetched (it does not fit the bound).
A catalog shares with its previous cut only where that gains 600 bytes, which no cover of format 7 can, so version 0.1 still reads its own.

**What is left.** In format 7, and just after an activation, only sixteen terms are remembered, so a disk that is put back further than that needs emptying. A replica is still blind to a fork of which it holds only a few milliseconds.

**Tests that changed.**

- `TestAnOriginalKeepsItsStateBesideMostlyCopies` takes in the case that was expected to fail.
- Old disks still catch up by themselves after the 19 terms that were tested, and after 236. Beyond all terms they must stop, keep their folders, and join once emptied. The very old disk of `TestAColdStartServesThoughAVeryOldDiskReachesFew` is emptied likewise.
- Outliving 320 terms made a dozen tests sixteen times slower, so the simulator remembers sixteen, as it scales its disks, and two tests use the real number. Tests that outlive all terms take four more, since a history forgets several at once.
- `TestAnyBareMajorityServesHoweverLongItsReplicasWereAway` got `UNKNOWN`, at another count of terms, from a replica that had been cut off, said that it was ready, and had yet to fetch the state. The code before this change does the same after 17, 18, 22 and 323 terms, and passed at 19 by chance. That is the known issue of commands begun before a fetch. The test now waits for the three to answer before its last read.
