# A lag was made up by a jump

**How it showed.** In three ways, each with a minority of wrong clocks.

1. A bare majority started with a slow clock in it, and its time lagged. When a fourth returned, time jumped, and what had been made in between ended early.
2. While time led, a right clock took itself for slow, and [borrowed from two fast ones](333-a-start-borrowed-from-fast-clocks.md).
3. One of a bare majority [remembered a later time](291-a-time-that-one-replica-remembered.md) than the others, and its stamps stood still there.

**The cause.** Machines kept a later time than the cluster was using, and could be a majority with the next to come.

**The mend** is one rule, in `clock/concede.go`: a machine gives up whatever it has beyond the cluster's time, and commands wait until
a majority has. Any later majority includes one that did. The concession is on the disk before commands go on, and a replacement disk vouches for nothing.
Replicas that cannot serve anyway concede nothing. This replaces the limit on floors, and the rule for a time that one replica remembered.
For the second way, the label also says by how much a calendar was behind, so it measures the stop all the same, and borrows no more than that.

The new trial also found stamps that lagged by up to a second, while they rested on the floor of a peer whose beacons were late. Commands now wait then too.

**What cannot be mended.** [Entry 137](137-a-minority-of-clocks-ended-keys.md) shows that a bare majority cannot tell one slow clock from two fast ones. It now
takes a reboot or a freeze, and the error is always that keys end late. Waiting for a fourth would avoid it, but two fast clocks would then stop a connected majority.

The same choice at a founding has no agreed time to limit it: a clock at 1970 would put `TIME` there for good. So a new cluster still waits.

**What is left.** A machine that was frozen with all its clocks sees no sign of that until a beacon comes, and stamps with the time from before. The agreed clock limits
the harm to a second. Waiting for a fresh echo before every batch would close it, for a round trip more on every command. Acceptors cannot change a stamp.
`sim.TestAKeyThatIsMadeJustAfterAFreeze` is expected to fail.

**Tests.** `sim.TestALagIsNeverMadeUpByAJump` sets any clocks, restarts, reboots, wipes and freezes, and requires that time never gains more than 1% and 100 ms. Its trial is among the
simulator's seeds. Beside it are `TestAFourthReplicaBringsNoJump`, `TestWhatWasConcededStaysSo`, `clock.TestTwoFastClocksStartWhileTimeLeads` and
`TestOneOfABareMajorityRemembersAFastStart`. The planted bugs are in `clocks.patch`.

**The cost.** A lag lasts a hundred times its size, where the next replica used to end it. A bare majority that disagrees after a reboot or a freeze, or with a racing clock back from
a partition, serves after three seconds. A beacon has two more flags in the same byte. Speed was not measured.

**The attack.** Somebody else found that [a suspension](682-a-suspended-machine-stamped-the-past.md) ended keys early too, which is mended. Concessions did not add up through kills, pauses, reboots and
jitter (`sim.TestTimeKeepsUpWithRightClocks`). But a bare majority goes at the pace of a clock that runs slow, and keeps that lag (`TestAClockThatRunsSlowInABareMajority`, expected to fail).
With a calendar that is behind in a bare majority, and 50 ms of jitter, commands had to wait for a sixth of the time.

**Since then,** a machine that was frozen [asks for the time](822-a-frozen-machine-asks-for-the-time.md).
