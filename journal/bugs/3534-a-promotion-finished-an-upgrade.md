# 3534: A promotion finished an upgrade

**Found by** an independent check of the operator's tools.

**How it showed.** Followers of two releases were promoted with one file, and founded two clusters. The upgraded ones could not be rolled back.

**Cause.** `promote` gave the new cluster its release's newest format.

**Mend.** It keeps the file's format.

**Test.** A new case of `TestUpgrades`.

**Cost.** A machine that joins by `restore` needs `--keep-format` until the upgrade is finished.
