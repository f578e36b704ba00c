# 4009: Two imports that could not finish

**Found by** an independent check of the operator's tools. Both failed loudly.

| the source | cause | mend | test |
|---|---|---|---|
| A Redis Cluster whose nodes have certificates of their own | Every master was checked against the URL's host. | Its own host will do too. Only that would break clusters that announce addresses, and have one certificate for a name. | `TestAMastersCertificateMayBeForItsOwnNameOrTheGivenOne` |
| 1,000 sorted sets of 10,000 members | A page of 1,000 keys was one pipeline of 240,000 commands, with a minute for all. | A pipeline is sent once it has 1,000 commands. | `TestAPageOfLargeCollectionsDoesNotGoUnderOneDeadline` |

**Cost.** More round trips for collections. Not measured.
