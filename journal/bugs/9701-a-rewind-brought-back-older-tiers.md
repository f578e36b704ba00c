# A rewind brought back older tiers and plans, or dropped a tier

**Who found it.** An independent check that followed up earlier leads.

**How it showed.** One group had missed a change. After `restore --whole-store --rewind`, an allowance of 5,000 was 900,000 again. After `--beside --rewind`, a tier that the other group lacked was gone, and its customers got `TRYAGAIN`.

**The cause.** Two rules distrusted versions from a time that was ahead. [One](4004-a-rewind-left-plans-versions-in-the-future.md) lowered each to its own group's last write, so the group that was saved later won. [The other](4306-a-restore-dropped-the-newer-plan.md) dropped all of a rewound group's plans.

**The mend.** A rewind leaves a group's versions alone, and the higher version prevails as it does in a running store. A change gets a version above the one that it replaces, whatever the time. Only a cluster that is no group still has its versions lowered.

**What else was considered.** Moving all versions by the rewind keeps their order only if every group is rewound alike, and each group has a time of its own. A common bound needs all the files, which a salvaged group's restore does not have.

**The cost.** Until the time has caught up, such a plan's versions count up by one and no longer tell when a change was made. So the case of 4004 is back for groups: if one is restored from a file of the abandoned store that is later than the one that the others came from, that file's plan can outrank a change made since. That was K121, until [10604](10604-an-abandoned-plan-outranked-a-later-change.md). To refuse it, `restore` would have to refuse the common case too, in which the other group has merely missed a change.

**The tests.** `TestARewindOfTheWholeStoreKeepsTheNewestPlansAndTiers`, `TestARewoundGroupKeepsThePlansAndTiersThatItsNeighbourHasMissed`.
