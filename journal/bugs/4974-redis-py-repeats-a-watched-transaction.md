# 4974: redis-py repeats a watched transaction

**Found by** an independent check of the clients.

**How it showed.** With the guide's settings, `Redis.transaction()` debited 30 from 100. The edge died after `EXEC` had run. The balance was 40, and the call succeeded.

**Cause.** While it watches, redis-py 8.2.1 raises `WatchError` for any lost connection or timeout. That is also its word for a transaction that did not run, so it starts again.

**Why no store can mend it.** As in [3303](3303-redis-py-resends-a-pipeline-in-cluster-mode.md): the second try has the bytes of a program that got its reply, lost its connection, and debits again. That one must run.

**Mend.** The guide gives `careful_transaction`, which starts again only if the error has no other behind it. A program that does not use it is still charged twice, so the case is among the assumptions.

**Test.** `examples.TestRedisClients` loses the reply under that function, as one server and in Sentinel mode.
