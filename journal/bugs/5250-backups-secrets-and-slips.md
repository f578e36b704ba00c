# 5250. Another cluster's backups, secret files, and slips in files

**Backups.** `--keep` counted every backup under a prefix. It now counts one only if each of its clusters is in the new backup too, so a split changes nothing, and a restore or a new founding begins a new count.
A file or a folder had the same flaw with a count of one. Refusing would have stopped every nightly job after a restore, so the other cluster's file gets a second name.

**Secret files.** Leases and inotify are gone. The first rule tried was "a changed file must end with a line break or be a new file". It kept a secret alive that had been commented out in a file with no last break, and an old test caught that.
It also kept the start of a secret for good, if a new file's writer stalled and then ended without a break. So only an unended last line that is no comment, and does not begin with a secret in force, holds a file back.
The price: `printf new > file` no longer counts, and is logged. A start has nothing to compare with, so it takes a half-written file.

**Rollouts.** With `podManagementPolicy: Parallel` a rolling update ignores both lower pods and the disruption budget. `OrderedReady` cannot start a cluster. So the strategy is `OnDelete`, and pods are evicted. That was not run on Kubernetes.
