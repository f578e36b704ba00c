# 1172. A reserve was judged by the first news of a freeze

**How it showed.** Found by a tester, on real processes. A replica was frozen with its clocks for 5.4 to 7 seconds, and in about one round of ten a plain `TH.RESERVE` opened a settled hold again.

**The cause** was read from the code, and not traced. A reserve's question for the time can have been answered before the freeze. After it the stamp moves in steps, as old messages are read.
Between two steps the reserve looks young, and gets a stamp from which it has five seconds more.

**The mend.** After any leap of the time, a reserve waits for the answers to a new question (`replica/confirm.go`).

**The tests.** `replica.TestAReserveAsksAgainAfterALeap` failed without the mend, and its bug is planted in `repeats.patch`. It is told of the leap: our tries to make the simulator show the whole case failed.
With freezes of 6.5 s, the tester's case went wrong in 4 of 48 rounds before, and in none of 112 after.

**The cost.** One round trip for the reserves that wait during a leap.

**What is left.** With freezes of 5.4 s it still went wrong in 3 of 32 rounds. A reserve that already has its stamp is judged by the clock of the last barrier, which is up to a second old.
[Entry 1049](1049-a-reserve-was-judged-by-an-old-clock.md) mends that.
