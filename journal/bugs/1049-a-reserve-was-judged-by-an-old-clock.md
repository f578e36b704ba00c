# 1049. A reserve was judged by an old clock

**How it showed.** Found by a tester, on real processes, as a part of [1172](1172-a-reserve-was-judged-by-the-first-news-of-a-freeze.md). After a freeze of 5.4 s, a stranded `TH.RESERVE` opened a settled hold again in 3 of 32 rounds, though it is promised not to run after five seconds.

**The cause.** Once it is proposed, only the agreed clock can show that it is late, and that moves once a second.

**The mend.** A reserve's grace is a second shorter by that clock (`quota/once.go`). That is enough only while barriers come on time.

**The test.** `sim.TestAReserveThatIsStrandedForJustOverItsGraceDoesNotRun`, with a planted bug. As an expected failure it was wrong: its cluster had a barrier only once an hour, so it could never have passed.
It now has one every second, as a real one does, and tries ten moments between two, where it tried two. Eight of the ten fail without the mend.

**The cost.** A reserve that takes four to five seconds to be chosen may be refused, where it ran. This is a rule of the state machine, so earlier builds of format 7 judge such a one otherwise, as the changelog says.

**What is left.** Barriers are a little over a second apart, so cuts of 5.1 s still went wrong in 2 of 13 rounds on real processes. And the clock stands still during an election or an outage, so a reserve can then run however late. [Entry 1240](1240-the-agreed-clock-stood-still-for-a-stranded-reserve.md) has that.
