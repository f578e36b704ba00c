# 4403. Checks that are strict again

**The problem.** A review listed checks that had been eased, or that could not fail.

| check | now |
|---|---|
| The oracle of times kept only the latest conflicting command, whose distance could excuse a breach against an earlier one | It keeps each that no other covers, and judges against all |
| The simulator emptied a follower that could not compare its history | Gone. It kept one cold start where the product keeps eight, and now keeps eight. That still failed 13 seeds in 5,000, by the [known issue](4409-three-waits-that-stay.md#a-follower-that-was-away-very-long). So a lone voter there now remembers all 256 terms, as the product does |
| An update of a slow replica's machine took almost no time | It takes an eighth of a load, as [measured](3808-a-second-load-applies-only-the-changes.md) |
| The edge that times a move had two seconds to warm up | Gone. It still shuns followers, as a real one does |
| A salvage could report any digest if the clock had moved | It must be the one that its file verifies to |
| The test of [3600](3600-a-set-of-format-8-is-logged-in-a-commit.md) looked only for strays | It also closes the holds, and reads the balance |
| A frozen pair's key may be missing | Kept. To require it fails: nobody answered that write, and the majority that goes on may drop it |
| The wait for history grows only after two late pieces | Kept. One late piece looks the same after a partition ([4102](4102-one-late-piece-stalled-a-catch-up.md)) |

**Old bugs and random seeds.** With the bug of [3201](3201-a-grown-cluster-trusted-an-old-disk.md) or [3204](3204-a-shrunk-voter-synced-once.md) put back, 300 seeds of `-members` passed.
Their checkpoints soon hid the first epoch, and their log files had no room for a write of one sync.
A fifth of the seeds now end with a young cluster that has a larger log. Those two bugs then failed seeds 10 and 41, and that of [3210](3210-a-new-disk-after-a-shrink-stopped.md) seed 17.
