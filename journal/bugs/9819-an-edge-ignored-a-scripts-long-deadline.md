# Through an edge, scripts that had named a minute were refused at once

**Found by** an independent check of the mend that gave the runner a verdict on overload, which caused it.

**How it showed.** 60 callers each had one slow script out, with `TH.DEADLINE 60000`. Through an edge 1,065 of 1,935 were refused. Version 0.4, and a replica's own port, refused none.

**The cause.** An edge cuts a pack's timeout short, so the replica saw no long deadline, and the edge passed its refusal on at once.

**The mend.** The edge offers such a command again, until it has waited the sixteenth of its deadline that any queue would have let it wait.

**The test** is `TestAScriptWaitsOutAnOverloadForASixteenthOfItsNamedDeadline`.
