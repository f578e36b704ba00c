# 1170. A reserve lost its date on the way to the runner

**How it showed.** Found by a tester, on real processes, who attacked [1050](1050-a-reserve-gets-a-date.md). A transaction held a `TH.RESERVE` and an `EXPIRE` of a hash, or a `GET` of a long string.
Its replica was paused for seven seconds. A retry was granted elsewhere, and settled. After the pause the first try opened the hold again, and a balance of 90 fell to 30.

**The cause.** Such a transaction is proposed like any other, and only then turns out to need the runner. It was passed on without its date, so the runner took it for new.

**The mend.** The date stays with whoever waits for a proposed command (`waiter` in `replica/flight.go`), and goes to the runner with it. That also covers a command which the admission sends there.
The only other way back from a batch is for reads and plain adds, which cannot reserve.

**The test.** `sim.TestAReserveThatIsPassedToTheRunnerKeepsItsDate` failed without the mend, and its bug is planted in `repeats.patch`.

**The cost.** Each command in flight takes 8 bytes more.
