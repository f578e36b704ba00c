# 4010: The runbook forgot the scheduled backups

**Found by** an independent check of the operator's tools.

**How it showed.** Followed as written, two procedures ended the backups. An upgrade left the schedule on 0.2, which cannot verify format 9. A change of voters left its old list, which a later restore made useless.

**Mend.** Both procedures now have that step. The upgrade also syncs the program that it installs, which a power cut could have left empty.

**Test.** None: these are sentences of the runbook.
