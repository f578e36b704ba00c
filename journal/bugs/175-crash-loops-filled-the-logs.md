# Crash loops filled the logs

**How it showed.** The simulator's seed 7261 killed a lone replica 200 times before its Join, and it never started again. A replica that looped while it was needed for a majority filled its peers' logs too, and restarting them did not help. After about 8,100 such starts no ballot could be accepted, however large the log.

**Cause.** Two things grew with each start, and only choosing an extension frees either.

1. Each start left its Join in every log.
2. Each ballot added an empty extension to the tail that it adopted. A ballot's first history must be accepted whole, and a learner kept only 8,192 extensions beyond its base.

**The mend.**

- A start proposes its Join only when no earlier Join of its replica is unsettled, on its own disk or in a voter's heartbeat. The earlier one is settled like any batch, since everybody fetches it.
- A start may not hear the peer that holds one. So an acceptor also refuses a Join while it holds an earlier one of that replica, unless an extension names it or it coordinates. Everybody takes the earliest, so that one can always be placed.
- A ballot that adopts a tail which ends in an empty extension adds none. Paxos asks only that it propose what it adopted. The extension was there for acceptors that have applied all of that, and then it is chosen already, as their heartbeats show. `REUSE=1` has this in `spec/ballots.pml` and `hollow.pml`.
- A ballot's first history is kept whole, at any length.

The first two only delay batches, as a slow network could.

**Tests.** `TestNoNumberOfFailedStartsFillsALog`, `TestSeed7261`, and those in `paxos/progress_test.go`. One seed in 500 now ends with 250 failed starts, and `TestFailedStartsAtRandom` runs that trial alone. `TestPhaseOneAdoptsTheHighestBallotAndNotTheLongestTail` adopts an empty extension, so it now expects one extension and not two.

**Cost.** A start that follows a failed one waits for one more extension to be chosen. That was not measured.

**The attack.** 800 failed starts at three stages, by a kill and by a power cut, in a bare majority whose other members had applied a fast command beyond
their base, filled no log of 32 KiB. The reused opening was argued again: a ballot that adds nothing leaves the history as a slow earlier ballot would.

**Who found it.** The review of the whole store at 617bf51, which these mends began with.
