# 342. Two tests that waited for room

**How it showed.** `sim.TestHostileSeeds` failed after an unrelated change, with "no replica ran a hostile command". And the tests of `quota` took over eight minutes with the race detector.

**The cause.** The siege deletes some keys so that its attackers can set their traps. But a deleted key keeps its room until a barrier has passed. In 4 seeds of 24 none had, so every trap got `OOM` and the attack tested nothing.

`TestApplyingReclaimsAsFastAsCommandsAdd` let two milliseconds pass whenever the store was full. Once ids were kept for five seconds beyond their end, each of those rounds freed nothing.

**The mend.** The siege waits until the room is back, and fails if it never is. The other test lets an id's grace pass too.

**The test.** All 24 seeds now spring their traps. The tests of `quota` take 145 s with the race detector on four cores, and the planted bugs of the sweeper are still caught.

**The cost.** None: only tests changed.
