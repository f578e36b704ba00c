# 3216. An overload leaves no replica to spare

**Who found it.** The run of [2090](../2090-groups-on-separate-machines.md), and then an independent check of the known rows.

**How it showed.** Two slow replicas of five fell behind in a long overload. One of the other three was killed, and nothing was answered for 3 to 6 s.

**The cause.** Commands are admitted as fast as the quickest majority applies them, and a replica that is far behind takes no new batches.

**This is not mended, and neither way was built.**

- Admit less while only a bare majority keeps up. A replica that is catching up would then slow the rest, against P39.
- Let a replica that is behind vote for commands that it cannot apply yet. Its log would have to hold them beside all that it has missed, within the same bound.

The second may be possible, so this stays a known issue, and is no assumption. The first [was built later](../6403-an-understudy.md), for five voters or more.

**The test.** `sim.TestAKillAfterAnOverloadThatLeftAReplicaBehind` is expected to fail.
