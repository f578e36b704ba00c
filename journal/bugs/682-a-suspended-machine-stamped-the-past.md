# A suspended machine stamped the past

**How it showed.** In an attack on [471](471-a-lag-was-made-up-by-a-jump.md). One machine slept for 300 ms, and its calendar was right when it woke. A key of 600 ms
that was made through it at once was gone after 450.

**The cause.** Its steady clock had stood still, so its readings of the peers looked fresh, and its calendar looked fast beside them.

**The mend.** When the calendar gains over 30 ms on the steady clock, those readings count no longer. The replica asks each peer for an echo, which comes at once.

**What is left.** If the calendar stood still too, nothing on the machine shows the freeze. That is older than 471: the same test fails before it. Three ways were weighed, and none was built.

- An echo before each batch doubles every command's round trips.
- Acceptors could hold a batch with an old stamp until a barrier has passed. But it looks just like one that was queued, so overload would bring barriers. And a frozen coordinator orders its own.
- Once the votes are in, the key has its end, and no reply can change that.

**Tests.** `sim.TestAKeyThatIsMadeJustAfterASuspensionLivesItsTime`, with a planted bug in `clocks.patch`, and `TestAClockThatIsSetDelaysCommandsByARoundTrip`.

**The cost.** A replica whose clock is set forward holds its commands for a round trip, at most once in four seconds. So a second suspension within those goes unseen.
Each batch reads the clocks once more, and a beacon has one more flag in the same byte. Speed was not measured.

**The attack.** Somebody else stepped one and three calendars every 1 ms, 100 ms and 4 s, forward and to and fro, with five and three replicas up. No simulated read took over 17 ms
(`TestACalendarThatKeepsJumpingStopsNoCommands` keeps one case). But a step of 40 ms also hides a suspension in the next four seconds, and a key of 600 ms is then gone after 456.
That is open, as `TestAKeyThatIsMadeJustAfterASecondJump`. Heeding every step was tried, and a calendar that keeps jumping then stops its replica's commands.

**Since then,** both are [mended](822-a-frozen-machine-asks-for-the-time.md), in a way that replaces this one.
