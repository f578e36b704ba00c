# 3906. Lettuce and Redisson resend, and Lettuce drops its WATCH

**Found** by adding both to `examples.TestRedisClients`. They had only been read, and the guide had no settings for them.

| client | on its defaults, after a lost reply | what stops it |
|---|---|---|
| Lettuce 6.8.1 | charged twice in every mode | `autoReconnect(false)` |
| Lettuce | ran a transaction whose watched key had changed, on a new connection | the same |
| Redisson 4.8.0 | ran scripts and batches twice, but not a lone `INCR` | `retryAttempts: 0` |

No server can mend these, since the new connection carries the same bytes as a new request would. No refusal made either resend what had run. With those settings neither charged twice while edges were killed. Redisson has no call for `WATCH`.

**Staying on a dead edge.** Given a list of edges, Redisson was still dialling the dead one after 90 s, in both modes. So it needs a balancer, as redis-py and Jedis do in Sentinel mode.
An edge could announce a failover to each new subscriber. That was not built, since by its source go-redis answers news of another master by dropping its connections and resending.

**django-redis,** whose increment is known by two hashes, was suspected of having other texts in other releases. 4.12.1, 5.4.0 and 7.0.0 have the same two.
Its fork django-valkey calls `server.call`, which neither Redis nor this store has. By its source it then adds by `GET` and `SET` every time, so the guide warns of it. It was not run.

**The cost** is some tens of seconds in that test.
