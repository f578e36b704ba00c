# A rewind in format 10 gives no lead

**Found by** an independent check of [10604](10604-an-abandoned-plan-outranked-a-later-change.md), which had deleted K121 whole. This part is still open.

**How it showed.** Groups were rewound with `--keep-format`, format 11 was activated, and a plan was set to 7. A later backup of the abandoned store then made it 900 everywhere.

**The cause.** Only a restore into format 11 stores a lead. The activation cannot add one, since nothing in a state of format 10 says that it was rewound, or by how much.

| what was considered, and not built | why not |
|---|---|
| Store the lead in format 10, and use it from the activation | Version 0.4 must be able to serve that folder, and would meet a record that no state of format 10 has. It would help neither changes before the activation, nor rewinds by 0.4. |
| Give every group a lead at the activation | The abandoned store gets the same one if it is activated too. |
| Refuse `--keep-format` with `--rewind` for groups | That is the only way to rewind and still go back to 0.4. |

A restore without `--keep-format` is not affected. K121 is back for the rest, and the changelog names the condition.

**The test,** which is expected to fail, is `quota.TestAChangeAfterARewindInFormat10OutranksALaterBackupOfTheAbandonedStore`.
