# 3207. Healing disowned a sound disk

**Who found it.** An independent check of changes of members.

**How it showed.** Two of five voters were down, and a spare replaced one. Two others were then lost, and the absent one returned. Three sound disks never served.

**The cause.** The roster named no disk for a voter that was away, so its folder counted as an empty one.

**The mend.** The roster names the disk of its last Join. The history has only 20 bits of that, which is as much as tells a replaced disk anywhere else.
Nothing has been promised in a new epoch, so any one disk may be named. An old copy of it is unverified, as after any restart.

No format is needed. A replica of 0.2 finds no match, and distrusts its disk as before.

**The test.** `sim.TestAVoterThatWasAwayAtAHealingKeepsItsDisk`, by the log and by a fetched state.

**The cost.** None.
