# 4009: Imports that could not finish

**Found by** an independent check of the operator's tools. All failed loudly.

| the source | cause | mend | test |
|---|---|---|---|
| A Redis Cluster whose nodes have certificates of their own | Every master was checked against the URL's host. | Its own host will do too. Only that would break clusters that announce addresses, and have one certificate for a name. | `TestAMastersCertificateMayBeForItsOwnNameOrTheGivenOne` |
| 1,000 sorted sets of 10,000 members | A page of 1,000 keys was one pipeline of 240,000 commands, with a minute for all. | A pipeline is sent once it has 1,000 commands. | `TestAPageOfLargeCollectionsDoesNotGoUnderOneDeadline` |
| Long lists, into a small replica | Sixteen connections used up its buffers, so it hung up on one. | That page is sent again, while the others wait. | `TestAPageIsSentAgainIfTheTargetHangsUp` |
| A Redis Cluster of one shard | It names its master with an empty host, which was dialled as this machine. | That stands for the host that was asked. | `TestAClusterOfOneShardIsReadAtTheGivenHost` |

**Cost.** More round trips for collections. Not measured.
