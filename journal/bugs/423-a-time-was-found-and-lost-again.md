# A time was found, and lost again

## How it showed

Seed 12227 stamped a batch with a moment in 1970. A key made at that stamp would have ended at once. The cluster was young, three replicas had been given new disks in turn, and a fourth had a wrong clock.

## The cause

A replica on a new disk [vouches for no time](471-a-lag-was-made-up-by-a-jump.md) until it has found the cluster's. It noted that it had found it as soon as a beacon arrived, but kept the time itself only at its own next beacon, a few milliseconds later. In between, one of the peers that had given the time came back on a new disk. What was left of the majority vouched for nothing, and the replica went on from there. In an older cluster it would have fallen back to the last barrier's time.

## The mend

It keeps the time in its floor at the moment when it finds it.

## The test

`clock.TestATimeThatHasBeenFoundOutlastsThePeersThatGaveIt` fails without that, and the seed passes with it. The bug is planted in `clocks.patch`.

## What it cost

Nothing that was measured. It is one more median at a start.
