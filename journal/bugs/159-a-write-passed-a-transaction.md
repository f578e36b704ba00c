# 159. A write passed a transaction

**How it showed.** A pipeline sent a `MULTI` with a `SET` and a script without keys, and then another `SET` of the same key, straight to a replica. The later `SET` was acknowledged and then overwritten, 200 times of 200.

**The cause.** A replica keeps a connection's writes in order, so the gate lets one follow another at once, unless the first `MayNeedRunner`. That knew a call only by its declared keys.

**The mend.** `MayNeedRunner` is true of every call.

**The test.** `order.TestNoWritePassesATransactionWithAScriptWithoutKeys`.

**The cost.** Commands on such a transaction's keys wait for its reply, as they do for any other script's.

**The attack.** 3,000 random pipelines of transactions, scripts with and without keys, and plain commands on a few keys were sent to replicas, to an edge and to Redis. All replies agreed.

**Who found it.** The review of the whole store at 617bf51, which these mends began with.
