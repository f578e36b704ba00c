# A statement fell between two exports

**Who found it.** An independent check of the operator's tools.

**How it showed.** The job's machine was 20 s ahead of the store. `accounts statements --until NOW` succeeded, and a customer's billing day was moved within those 20 s. Its statement ended before `--until`, so the next export left it out too. The two invoiced 50 of 7,050.

**The cause.** `--until` was compared with the tool's own clock. The only look at the store's time was that each open period ended after `--until`, and a period can be ended early.

**The mend.** The export waits up to five seconds for the time of the slowest group to be a second past `--until`, before it lists anybody and again at its end, and otherwise fails. The Go client already learns each group's time, from an edge too, and now tells it as `Accounts.Now`.
The comparison with the local clock stays, for a store whose time is ahead and may be rewound.

**What else was considered.** A read with a window of the customer's time would be exact for that customer. But it needs format 11, and says nothing of a customer who is created after the listing.

**The cost.** An export until now takes a second longer. The second is a margin over the client's estimate, and no proof.

**The test.** `TestNoExportGoesBeyondTheTimeOfTheSlowestGroup`, through an edge and straight to the replicas. One check in `TestStatementsAreDifferencesThatReconcile` now expects the new refusal, which comes first.
