# 3511: A restore chose another group

**Found by** independent checks of the operator's tools and of groups.

**How it showed.** After a split, `restore --group 1` was not the second range of slots, as its help said, nor always the file `group-1.backup`. Edges then refused every key.

**Cause.** `restore` counted groups by birth, its help by slots, and `backup` by the order of `--http`.

**Mend.** The files are named by the store's one numbering, which `restore` and `status` use too, and the help says so. A folder of 0.2 is read by that numbering, whatever its files are called.

**Test.** `TestABackupsFilesHaveTheirGroupsNumbers`. `status` now sorts its groups too, and either change alone makes that pass.

**Cost.** None.
