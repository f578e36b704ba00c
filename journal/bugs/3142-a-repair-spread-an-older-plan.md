# 3142. A repair spread an older plan

**Who found it.** An independent check of the mends of groups.

**How it showed.** A plan was changed while one group was in format 9 and another in 8. After a restore, the older plan replaced the newer in the sound group.

**The cause.** The change had no version in format 8, and any version prevails over none.

**The mend.** A router changes no plan while the formats differ in that. An edge of 0.2 still does.

**The tests.** `route.TestNoPlanIsChangedWhileOnlySomeGroupsKeepVersions`.

**The cost.** After a group of a store in format 8 is restored without `--keep-format`, changes of plans wait for `activate 9`.
