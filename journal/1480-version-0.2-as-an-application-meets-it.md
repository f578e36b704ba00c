# 1480. Version 0.2 as an application meets it

The mends of holds, listings, refusals, undeclared keys and Envoy's reports were tried by other routes than their tests: on three real replicas
and an edge, on four crowded cores, with the roles of the guides. Every answer was checked against Redis or against a sum kept outside.

## What was wrong

**A shared connection collapsed beside a script that roams.** The script need not use an undeclared key: one that passes `KEYS[1]` through a table will do.
Each change between it and another command cost a round trip, and ioredis sends all its callers' commands on one connection.

| one connection through an edge; a request is the script and an `INCR` | 300 a second | 2,000 a second |
|---|---|---|
| version 0.1 | no errors | no errors, p50 6 ms |
| before the mend | 3% `TRYAGAIN`, p50 551 ms | 94% `TRYAGAIN` |
| after it | no errors | no errors, p50 7 ms |

| option | |
|---|---|
| Send such a script as any other, until it first wants a key | A later command may have run on that key by then, so that call would have to be refused. Scripts that do want keys would still collapse. |
| Take along the commands that wait between two such scripts | Built, and changed nothing: a connection reads no further while a command waits, so the second script is never seen. |
| **Take along the 300 commands after one, while earlier ones are unanswered** | Chosen. They go in the same transactions. |

That left a client's own `MULTI` at a round trip each, and 94% errors. It now goes inside the gate's transaction too, unless it follows a `WATCH`.
The price is that these commands go through the runner. With three connections on three hot budgets, and such a script in 2% of the requests, p50 went from 14 to 19 ms. With one in half of them, errors went from 92% to none.
The planted bug that lets a command pass such a script was then no longer caught, since short pipelines no longer meet that rule. It has a test of its own now.

**A script that used its replies failed with more than 16 undeclared keys,** though the limit is 256. A command that lacked a key answered nil, so `sum + redis.call('INCR', key)` ended the run,
and each run found one key. Such a command now runs in an empty draft, and its reply has the right shape.

**Envoy lost reports whenever an edge restarted.** It goes on picking the stopped edge, and the guide forbade every retry. Two edges were stopped twice each, for a second:

| Envoy 1.40.2 | served | charged | got 500 |
|---|---|---|---|
| the example as it was | 3,476 | 2,891 | 1,167 |
| with health checks every second | 3,461 | 2,996 | 1,760 |
| **retry on `connect-failure` and `refused-stream`**, also with pauses and an outage | 6,875 | 6,875 | 0 |
| the same, with the edges killed | 3,664 | 3,659 | 8 |

A wrong guess: a short `base_interval` alone. Envoy then gave up on each try after ten times that, as if `max_interval` were a timeout, and a test of exact limits failed. The example sets both.
The edge had one place where it refused a stream after it had handled the call, and perhaps kept its usage. That now cancels.

**Smaller things.** A folder `a.yaml.d` beside `a.yaml` was passed over as a copy. A `README` with the word "domain" stopped an edge.

**Only the words were changed** for these:

- Reports that are in flight when replicas freeze count in the window in which they run: 170 of 293 did. They lie in the replicas' sockets, where the edge cannot take them back.
- A cursor has 16 digits, which Lua 5.1 rounds. With 14 it could date a scan for only 16,000 barriers, which a flood of listings makes in minutes. One from before a restore gets `TRYAGAIN`.
- A transaction or a script that reserves is not safe to resend for its other commands.
- redis-py gives a refusal in a pipeline no class of its own.

## What held

| tried | count |
|---|---|
| 33 commands on a counter with a hold: alone, in `MULTI`, `TH.ONCE`, scripts with and without keys, and pipelines; two databases; edge and replica. Repeats and changed throttles in the same ways | 816 cases, twice |
| `TH.ALL` with a reserve, then its settling, retried by any route or HTTP at any process, with tries abandoned; kills, cuts and pauses; also at a full share | 16,608 requests in 49,264 tries and 47 faults; every sum exact |
| The same through the Go clients of both versions, beside go-redis's pipelines, with one or two replicas paused or killed | 19,627 requests and 32,930 increments; every sum exact |
| Random pipelines with undeclared keys, transactions and `SELECT`, compared with Redis; also under pauses and kills | 2,779 pipelines, 201,754 replies; no difference but refusals |
| A cluster of 0.1 upgraded and activated, then checkpoints, a restart of all, an empty disk, and restores of three backups | 1,600 holds, twice; settled names stayed settled |
| Scans of 2,000 keys that moved between replicas and edges of both versions, also across the activation | 10, each key once |
| A new edge that takes commands along, in front of replicas of 0.1 | 15,597 requests; no errors, and the budgets exact |
| Listings at a replica that was cut off, and counts at one that was 50 ms away | 8 and 25; stale only where that was asked for |
| A refusal, put by a proxy inside a pipeline of redis-py, ioredis, node-redis, Jedis, Lettuce and Redisson | 30 pipelines, nothing ran twice. Only Redisson retries, and only the refused command |
| Reports through frozen and killed majorities, a full share, and a stop during an outage | about 4,000 calls; budgets exact, or logged as lost |
| Rule files as people save them | 37 folders, none ignored in silence |
