# 700. An addition waited for a frozen coordinator

**Open.** It breaks P41, and is a [known issue](../../docs/known-issues.md).

## How it showed

The episode `no-coordinator` of [the check from outside](../430-a-check-from-outside.md) freezes the coordinator, puts elections off, and sends one `TH.ADD` to each other replica.
Found by that check, on real processes. About one freeze in five left some of them unanswered. The episode had then been changed to pass if any of five freezes did.

## Cause

A build that logged each barrier, as it entered and left a pending set, was frozen 102 times. In 18 an addition waited, and in every one of those all four
replicas had a barrier pending. No vote is clean while one is, and only a coordinator can settle it.

Few of those barriers were the coordinator's routine ones. The others proposed one each about once a second, because their scrubs wanted a cut: the check runs them
every 10 s, and the default is 6 hours. Such a barrier can come after the freeze, which is why sometimes only some additions waited.

## Why it stays

A scrub could wait for the next routine barrier. That would make the wait rarer, but the routine ones would remain, and the agreed clock and all checkpoints rest on them.
A barrier that needs no coordinator would be another protocol. By default a silent coordinator is given up after 8 ms or more, so the price is one election, and no answer is wrong.

## An attempt

A build was made in which a routine barrier leaves votes clean. No addition then waited, at any moment of the freeze. But the simulator's fourth seed forked the history:
one replica had applied a batch before a barrier whose cover left it out, so it saw another agreed clock than the rest.

That is no accident of the build. At a barrier all replicas must have applied the same commands. So from its vote on a barrier, an acceptor must not help to choose
a command that the barrier's cover may leave out, until it learns that cover. Which commands are in it is a choice among several, and making one in spite of a failure is what an election is for.
To answer an addition before its place is known would take a second kind of clean vote, with its own rule for recovery. That was not tried: a mistake there loses commands, and this issue only delays them.

## Cost

Nothing was changed, so nothing is paid in the usual case. If the coordinator fails while a barrier is pending, additions wait as all other commands do, for its silence and one election.
A routine barrier is pending for about two message delays in each second. A scan, a backup or a scrub that asks for one before the silence is noticed has the same effect.

## Tests

`sim.TestAnAdditionNeverWaitsForAFrozenCoordinator` freezes it at each millisecond around a routine barrier, and is expected to fail. Additions wait at two moments for each barrier, with links of 1 ms.
The episode now judges each of its five freezes, and reports P41 as broken by this issue. It fails the round if all five wait.
