# `activate` changed one group of a store, and reported success

**Found by** an independent check of the operator's tools, by a model that had not written the code.

**How it showed.** With the addresses from before a split, `activate` put the new format in force in the old group alone. That group could no longer be rolled back, and half of the customers could not be set.

**The cause.** With one cluster in view, it never asked whether that was a whole store. Nor did it with some groups of a store in an old format, which counts as unavailable anyway.

**The mend.** The slots of the groups in view must cover one store, as for a backup. The check for an unfinished split, which stood in two places, now stands there once.

**The test** is `TestOneGroupOfAStoreIsNotActivatedAlone`, with the real 0.4. The script that first showed it needs 0.3 beside 0.4, and was not run again.
