# An edit of a rule forgave an overdrawn limit

**Found by** an independent check of the clients and connectors, by a model that had not written the code.

**How it showed.** 50,000 tokens were reported under 1,000 a day. After an edit to 7,000 a week, a look was admitted with 6,000 remaining.

**The cause.** The old count was read from what is left, which stops at zero, and the raise stopped at the new capacity.

**The mend.** Both keys are read under about the largest capacity that the store takes. A rule with `charge: always` is raised past its own.

**The test** is `TestAnOverdraftOutlastsAnEdit`.
