# A frozen machine asks for the time

**How it showed.** Found by the simulator's trial of lags ([471](471-a-lag-was-made-up-by-a-jump.md)), and by an attack on [682](682-a-suspended-machine-stamped-the-past.md). A machine was frozen for 300 ms with all its clocks.
A key of 600 ms that was made through it at once was gone after 450. Holds and ids ended early too, and buckets refilled.

**The cause.** Nothing on such a machine shows the freeze, so it stamped with the time from before. No message that it already has can rule that out: only one that was caused after the command came.

**The mend.** A command that sets an end or measures time stays in the queue until a majority has answered a question that was sent after it came, and the stamp has reached their answers
(`clock/confirm.go`, `replica/confirm.go`). That majority shares a machine with the one that kept time during the freeze. Other commands ask only after the calendar has jumped forward.
This replaces the outdated readings of 682, and with them the four seconds in which a second jump went unheeded.

Three things went wrong with the first form of it.

- The wait counted as a standing queue, so a storm refused nearly everything. It is now excused.
- Over round trips of more than a second it used up the default deadline, and no such command ever ran. It now takes at most half of that.
- A `TH.ONCE` that was waiting when the freeze began was dated by the steady clock afterwards, so it looked new and charged twice. A review of the code found both of these.
  The replica now notes when the time leaps, and adds that to the doubt about the date of whatever was waiting (`clock/leap.go`).

**What is left.** A plain read, addition or debit still goes by the old time, so it can find a key that has just ended. Having every command ask was built and run. It mends that, but then
no command is chosen in two message delays, which is what the protocol is for. And in the simulator a retry storm through an edge fell below its required goodput.
`sim.TestAnEndedKeyIsNotFoundJustAfterAFreeze` is expected to fail.

**Tests.** In package `sim`, `TestAKeyThatIsMadeJustAfterAFreeze` and `TestAKeyThatIsMadeJustAfterASecondJump` were expected to fail, and now pass. `TestNoKindOfEndComesEarlyAfterAFreeze` freezes two machines together.
`TestAStormOfCommandsThatGoByTheTimeKeepsGoodputAndEnds`, `TestAKeyWithAnEndIsMadeOverRoundTripsOfMoreThanASecond` and `TestATryThatWaitedThroughAFreezeIsNoNewCommand` show the three above.
The trial of lags now freezes any minority, and has each of it make a key as it wakes. The planted bugs are in `clocks.patch`. No real machine was frozen.

A replica that is cut off now keeps such commands in its queue. So the trials that strand one in a lane let the question through before the cut.

**The cost.** Every rate limit, hold, expiry, id and script waits for one more round trip, without a sync, and so does whatever is behind it on its connection or edge. Across distant zones that nearly doubles their wait.
The peers' wire version is 14.

| | before | now |
|---|---|---|
| p50 of `norrland` at 20,000 a second, with all processes on four cores of a busy host | 10.8 ms | 11.5 ms |
| its peak there, in two runs | 371,000 and 497,000 a second | 384,000 and 410,000 |
| share of the capacity that is answered in time, in a simulated storm of such commands through an edge | 94 to 100% | 83 to 97% |

Those storms end as before.

The full load was measured later: the commit before this mend took turns with the mend, three times, on a 32-core machine, with `SERIES=steady:norrland:20 scripts/scenario series`.

| | before | now |
|---|---|---|
| p50, ms | 8.7, 7.3, 7.4 | 9.0, 8.5, 9.0 |
| p99, ms | 19.5, 16.9, 17.9 | 21.5, 20.0, 19.5 |
| miss share | 0.9, 0.6, 0.6% | 1.5, 1.7, 0.9% |

The host was busy in the first run without the mend. So it costs about 2 ms of p99, and doubles the miss share.
