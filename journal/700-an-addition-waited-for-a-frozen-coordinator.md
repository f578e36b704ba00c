# 700. An addition waited for a frozen coordinator

**Open.** It breaks P41, and is a [known issue](../README.md#known-issues).

## How it showed

The episode `no-coordinator` of [the check from outside](430-a-check-from-outside.md) freezes the coordinator, puts elections off, and sends one `TH.ADD` to each other replica.
About one freeze in five left some of them unanswered. The episode had then been changed to pass if any of five freezes did.

## Cause

A build that logged each barrier, as it entered and left a pending set, was frozen 102 times. In 18 an addition waited, and in every one of those all four
replicas had a barrier pending. No vote is clean while one is, and only a coordinator can settle it.

Few of those barriers were the coordinator's routine ones. The others proposed one each about once a second, because their scrubs wanted a cut: the check runs them
every 10 s, and the default is 6 hours. Such a barrier can come after the freeze, which is why sometimes only some additions waited.

## Why it stays

A scrub could wait for the next routine barrier. That would make the wait rarer, but the routine ones would remain, and the agreed clock and all checkpoints rest on them.
A barrier that needs no coordinator would be another protocol. By default a silent coordinator is given up after 8 ms or more, so the price is one election, and no answer is wrong.

## Tests

`sim.TestAnAdditionNeverWaitsForAFrozenCoordinator` freezes it at each millisecond around a routine barrier, and is expected to fail. Additions wait at two moments for each barrier, with links of 1 ms.
The episode now judges each of its five freezes, and reports P41 as broken by this issue. It fails the round if all five wait.
