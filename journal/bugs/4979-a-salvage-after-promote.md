# 4979: A salvage after `promote` spoilt the file

**Found by** an independent check of the operator's tools.

**How it showed.** `promote` had finished on one follower, and a later step failed. The operator began again with the salvage, which replaced the file. The next follower refused that, since it was "of cluster 0000000000000000".

**Cause.** A salvage refused only a folder in which `promote` had not finished. A finished one has the state of a new cluster, which has no name yet.

**Mend.** A folder that has never served is salvaged only to a new file. It is not refused outright, since it may be the last copy.

**Test.** `TestASalvageOfAFolderThatHasNeverServedReplacesNoFile`.
