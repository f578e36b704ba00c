# 381. A command in doubt waited for its own room

**How it showed.** By reading, and then in a test. A deep pipeline's command lost its link, and its next copies found the session full. It was never answered, as long as any read of its user's was.

**The cause.** A command that may have run must keep its number. That holds back the acknowledgements of all later ones, which are what would make room. It used to get `UNKNOWN` after five seconds, which freed them. Since [entry 185](185-deep-pipelines-were-refused-for-room.md), each refusal for room began those seconds anew.

**The mend.** Only the first such refusal does.

**The test.** `session.TestACommandInDoubtDoesNotWaitForRoomForEver`.

**The cost.** Such a command gets `UNKNOWN` after at most twice the usual time, where a longer wait for a busy runner might have brought its outcome.

**The attack.** In the runs of [380](380-a-held-up-command-went-round-for-ever.md)'s attack, links were reset under deep pipelines of long replies, and all were answered. At the least bounds, edges
that were killed left their user's share of sessions full for minutes. Long replies were then refused, as [the limits](../../docs/reference/limits.md#room-for-sessions) say.
