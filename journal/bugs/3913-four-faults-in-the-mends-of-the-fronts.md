# 3913. Four faults in the mends of the front ends

**Found by** an independent check of those mends.

| mend | how it showed | the cause | now | the test |
|---|---|---|---|---|
| [3909](3909-a-prefix-inside-a-domain.md) | One call ended the edge with a panic. | Its only all-or-nothing limit was barred, so the second round was empty. | Such a call takes the old way. | `envoy.TestEveryMixOfLimitsInSeveralSlotsGetsAVerdict` |
| [3902](3902-whole-users-files-stopped-an-upgrade.md) | In format 9, an edge in front of an edge with groups gave sixteen allowances. | The inner edge always says format 7. | It counts as upgraded. So, for good, does a cluster of which any link has said 9. | `session.TestNoLinkMakesAnUpgradedClusterPassForOld` |
| [3900](3900-left-reports-have-one-keeper.md) | An operator who followed the guide charged no report that had lapsed. | The next edge deleted the file, and said nothing. | It logs that the file has lapsed. | `TestReportsThatWereLeftLongAgoAreCountedAndLoggedOnce` |
| [3901](3901-a-pause-hid-reports-from-the-edge.md) | A pause dropped a bucket's whole report, though 97% still counted. | Any doubt lost all. | It is dated as early as it can be, and the rest is charged. | `TestAPauseCostsABucketsReportOnlyWhatMayHaveBeenRefilled` |

The third case plays an operator who does not know the new line, and so still fails. **The cost** is none that we know of.
