# A time that one replica remembered

**How it showed.** In the simulator's seed 9574, one replica's time stood still, 43 minutes ahead of the others'.

**Cause.** All five had started with clocks that were ahead, which they must believe. Before any barrier had agreed on that time, the clocks were put right and four replicas restarted. The fifth never lets its stamps go back, and nobody vouched for a later one. Keys that it wrote would have outlived their time by those 43 minutes, and a barrier of its own would have ended everybody's.

**The mend.** A replica gives up its last stamp if that is over a second beyond both the agreed clock and all that a majority could vouch for, even with the silent machines on its side. It does not do so while a peer is still finding the time.

**Test.** `TestAJumpThatOnlyAMinorityRemembersDoesNotStopItsTime`.

**Cost.** That replica's stamps go back, to the others'. Keys that it wrote before then keep their later time. In a bare majority it cannot tell, since the two silent ones may share its time. So it waits for a fourth, which is a known issue: `TestOneOfABareMajorityRemembersAFastStart` is expected to fail.

**Since then,** what was left here [no longer ends keys early](471-a-lag-was-made-up-by-a-jump.md).
