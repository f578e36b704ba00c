# 351. One tenant could fill a chunk for all

**How it showed.** By reading the mend of [entry 155](155-a-cursor-showed-where-the-index-split.md), and then in tests that pick names by their chunk.

- A tenant that filled a chunk got another `OOM`, with an empty share, for the names that fall there.
- A retry of an id in such a chunk got `OOM`, and not its first reply.
- A proposer took the limit from its own bounds, so a chunk could be larger than all the room of a smaller peer.

**The cause.** The limit was one number for each chunk, for all needs and all tenants, and fixed at the start.

**The mend.** From five eighths of the limit on, a chunk refuses only those who have a large part of it (`quota/crowd.go`). Who has what is counted only for such chunks. Renewals have a second limit, as in a full store. All limits follow the least room of the replicas.

**What is left.** Several tenants together still reach the limit, and so may one under bounds of less than 64 MiB, where more may be in flight. A limit for each tenant would not add up to one for the chunk, since each must be allowed a largest value. [Entry 492](492-tenants-together-filled-a-chunk-for-all.md) mends that for all but large values.

**The tests.** `quota.TestATenantThatCrowdsAChunkHurtsOnlyItself`, `TestAFullChunkStillRepeatsItsIDs` and `TestChunksAreLimitedByTheSmallestReplica`.

**The cost.** One walk through a chunk when it is first found crowded, which holds up the executor; not measured. Renewals may make a chunk an eighth larger.

**The attack.** Somebody else compared the tenants' parts of a crowded chunk with a fresh count, after each of 8,000 random writes, sweeps, changes of tenants and changes of room. They always agreed.
