# 902. A repeat was refused, as if nothing had been charged

**How it showed.** A `TH.ONCE` charged a budget, and its repeat got `OOM` or `ERR`, which both say that a command did not run. It took a tenant whose values had grown into its margin,
or a share, a bound or a `--max-id-life` that had been lowered. So it did for a `TH.RESERVE` of an open hold. Found by a tester, on real processes, with no fault.

**The cause.** A proposer judged a repeat by what it could add if it ran, since its id may be forgotten before it is applied. And it checked the lives before any look at the id.

**The mend.** Such a command can be neither proposed as it is, nor answered from a state that may be behind. So one that would be refused, and whose id or hold is there, goes to the runner of scripts (`quota/admit.go`).
A commit now leaves out every repeat, and only expects its record (`quota/draft.go`). That needs no room, and names no life. If the record has gone meanwhile, the commit fails, and the command is judged as a new one.

**The tests.** `replica.TestARepeatGetsItsFirstReplyWhereNothingNewIsTaken` has ids, holds, transactions, numbers and scripts, for each of the three limits. `TestWhatIsEndedAndMadeAgainIsNoRepeat`
and `quota.TestTheCommitOfARepeatRestsOnItsIDAlone` guard the other side. The planted bugs are in `repeats.patch`.

**The cost.** A repeat that used to be refused costs as much as a short script. A command with too long a life is refused after a look at its keys. No format changed.
A transaction that has a repeat and also something new is still refused as a whole. So is a try that comes to a replica before that has applied the first.
