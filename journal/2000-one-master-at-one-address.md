# One master at one address

Clients in Cluster mode or Sentinel mode failed or hung, since `CLUSTER` and `SENTINEL` were unknown commands. Both modes ask one thing: where is the master?
The danger is in how clients react to the answer. Their sources show that most drop their connections when it changes, and resend what was unanswered.

## What to announce

| option | verdict |
|---|---|
| The groups' replicas, by slot | Not built. It goes round the edges, which hold the sessions, and every split would send `MOVED`. |
| All edges, with the slots divided among them | Not built. Edges would need to know each other and agree on who is alive. Each change of mind moves slots, and drops connections. |
| `+switch-master` when an edge stops | Not built. It makes clients close connections that a stopping edge is still answering. |
| The socket's own address, as Redis does | Only on loopback. Behind a Service it works until that pod is replaced. |
| **One master, at an address that the operator gives** | Chosen. It needs no state, and never changes. The TLS name stands in when there is none. |

Two edges behind one balancer, 20 callers for each client on its defaults, for 2 s, with no fault:

| go-redis in Sentinel mode | requests | failed | charged twice |
|---|---|---|---|
| each edge names itself | 1,195 | 11 | 12 |
| both name the balancer | 1,178 | 0 | 0 |

The other twelve clients that finished charged nothing twice either way. This is why an edge does not guess on a network. The loopback default has the same trap if a balancer
on the same machine leads to several edges. It stays, so that `dev` needs no flag, and the guide warns of it.

## What the real clients showed

- **ioredis** reads the last `role` in `INFO`, and hangs up unless it is `master`. An edge's `INFO` now ends with a `Replication` section.
- **redis-py** in Cluster mode would not send `TH.ONCE`, for which `COMMAND` gave no key. I had read its source as falling back to any node. `movablekeys` would cost a round trip
  for each command, and make it refuse a `TH.ALL` over several slots. So such commands name one argument.
- **redis-py 5.2.1** in Cluster mode closes all its connections on a lone `CLUSTERDOWN`. A command beside it, which had run, lost its reply, and the asyncio client tried it again and then hung.
  8.2.1 does not. Its data connections look like any others, so an edge with `--announce` gives that refusal as `TRYAGAIN` to everybody. Without the flag, the prefix is 0.1's.
- **redis-py 8.2.1's `RedisCluster`** resent a pipeline with `retry` at 0, after a lost reply and after a kill. No answer of ours is involved, and only a transaction avoids it.
- **redis-py's `Sentinel`** swaps entries of its list without a lock. Callers that failed over together left both entries naming one edge, and the second kill stranded them.
- **Jedis** in Sentinel mode asks again only when a subscription breaks or has news, by its source. It survived our two kills, but would not if the order were unlucky. Both are left out of the test without a balancer.
- **rueidis** tries `CLUSTER SLOTS` unasked, and falls back to one server on an error. Answering would have turned programs written for 0.1 into Cluster clients. It gets an answer only with `--announce`.
  The same goes for valkey-go and StackExchange.Redis, which have not been run.
- **rueidis's `Lua.Exec`** once escaped the loss of its reply, and charged once. The likely cause is that the fault was aimed at the connection of an `EVALSHA` that got `NOSCRIPT`,
  and the `EVAL` took another. Its program now loads the script first, as the others do.

## Credentials and caching

Sentinels often have no password. Answering strangers would need connections that never log in and never time out, so `SENTINEL` needs a login like all else.

Right invalidations would need every write, through any edge, to reach every edge. Accepting `CLIENT TRACKING` and sending none would show stale balances for good. It is refused.
