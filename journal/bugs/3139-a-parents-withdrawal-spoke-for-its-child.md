# 3139. A parent's withdrawal spoke for its child

**Who found it.** The simulator, in `TestPlansAndIDsInSplits`.

**How it showed.** In a split, a Go client was told that its debit had not run, and the child then ran it.

**The cause.** The client's withdrawal had reached the parent, and not yet the child. A late copy of the debit then got the parent's remembered "withdrawn", which the client takes to hold for every copy.
The mend of [3117](3117-a-go-client-got-unknown-where-oom-was-due.md) made this likely, by sending withdrawals to every group.

**The mend.** With several groups, a router gives that reply only to a withdrawal that all have answered. A late copy gets a refusal that speaks for itself alone.

**The tests.** `route.TestAParentsWithdrawalDoesNotSpeakForItsChild`.

**The cost.** One more pass over each pack of replies in a store with groups. It was not measured.
