# 3150. A split failed at its end beside an old voter

**Who found it.** An independent check of the mends of groups.

**How it showed.** `split` said that it was done, and exited with 1.

**The cause.** A voter of 0.2 does not know the last step that the mend of 3138 added.

**The mend.** That step is needed only from format 9 on, and so 3138 is mended only there.

**The tests.** None of its own: it takes two releases and a race.

**The cost.** None.
