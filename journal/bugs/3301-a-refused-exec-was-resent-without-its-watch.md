# 3301. A refused EXEC was resent without its WATCH

**Who found it.** An independent check of Redis's clients.

**How it showed.** ioredis in Cluster mode, on the guide's settings, met an outage of a second at its `EXEC`. It sent the transaction again by itself, and that overwrote another client's debit.

**The cause.** A transaction counted as a lone command, so its refusal was a plain `TRYAGAIN`. Every `EXEC` ends its watch, so the second one had none.

**The mend.** Every refusal has the colon now, as [entry 3302](3302-a-lone-refusal-invited-a-resend.md) tells. A nil reply would have served here too, but would report a conflict that did not happen.
Leaving the watch failed would have spoilt the next, unrelated transaction on a pooled connection.

**The test.** `resp.TestNoRefusalHasAPrefixThatClientsRetry`.

**The cost.** That of entry 3302.
