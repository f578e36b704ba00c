# 3802. A second invitation spoiled a candidate's marker

**Who found it.** The simulator, at `-splits -seed 34`, once its check that a mere kill never makes a replica doubt its disk had lost two excuses. They covered every former follower, and every founder of a child.

**How it showed.** A follower was invited to vote, killed, and invited again. The Stop named its first process, and it waited as after a reboot.

**The cause.** The marker of [3214](3214-a-crash-in-a-change-counted-as-a-reboot.md) speaks for one process's number, and the second process wrote its own there.

**The mend.** A process that finds such a marker keeps the upper half of that number in its own. The marker speaks for all that share it. Only the whole number seeds a process, as before.

The suspected loss did not show: a follower's disk that was rolled back before it is invited has promised nothing, and it is no candidate until it has caught up.

**The test.** `sim.TestACandidateThatIsKilledAndInvitedAgainCountsInABareMajority`, and every seed of `-members` and `-splits`.

**The cost.** Two such processes draw the same number once in two thousand million times.
