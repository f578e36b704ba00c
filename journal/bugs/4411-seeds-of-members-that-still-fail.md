# 4411. Seeds that still fail

A seed draws another run after any change, so each is named with the entry whose code it ran on.

| seeds | code | how it ended |
|---|---|---|
| `-members -seed 9000984` | [4410](4410-a-broken-link-stopped-a-healing.md) | After a change, three voters stayed `joining` for 20 s. One had fetched every chunk of a state, and did not install it. Mended: see [4450](4450-a-fetched-state-was-never-installed.md). |
| `-members -seed 9000994` | 4410 | After healings, a voter that had only been killed installed a state, and then doubted its disk. See [4451](4451-a-killed-voter-that-misses-a-healing.md). |
| `-members -seed 8000136` | [4403](4403-checks-that-are-strict-again.md) | Followers stayed behind: see [4408](../4408-slowing-down-for-a-laggard.md). |
| `-members -seed 8002217` | 4403 | The checker gave up. With fifteen times its patience it accepts the recording. |
| `-followers -seed 8002798` | 4403 | Porcupine gave up after its minute. Our own checker had accepted the recording. |

The stalled founding of seven did not show again, in 214 foundings of real processes on one crowded core, or in 1,000 seeds of `sim.TestSevenStarvedFoundersComeToServe`.
