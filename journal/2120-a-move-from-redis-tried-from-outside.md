# A move from Redis, tried from outside

Large collections, sets, `--announce`, `import` and the executor's short cuts were new. They were tried by the documents alone, on a host with a load of 80 to 250.

## What held

| trial | result |
|---|---|
| 65,000 random commands, transactions and scripts on collections of up to 20,000 entries, beside Redis 7.2.11 (f3becb69) | No difference but the limits. An earlier run found that Redis cuts `LSET`'s index to 32 bits, which we do not copy. |
| Two runs with 24 clients (redis-py in three modes, and plain sockets to replicas), 98,000 requests and 112 kills, stops, pauses and emptied folders (1f4c5730, 7decfc62) | Each request drew a number from a script on four collections of 12,000 entries, or from `TH.ALL`, `TH.ONCE`, `TH.TAKE` or `TH.WINDOW`. No number came twice or out of order, none was lost, and nothing that was refused ran. |
| A backup from the middle of the first run, exported, and restored to three replicas | It had all that was acknowledged before it. The four collections agreed, and 737 repeats of ids got their first replies. |

## What was mended

`import` failed on three kinds of key that fit:

- **A list of empty elements** made a command of over 8,192 arguments, which closes the connection. A part now has 4,096 at most.
- **20,000 members of 90 bytes** were skipped if their scores were long as text. A score now counts as it is stored.
- **A life grew by the time that the copy took,** since each part set it anew. A sorted set of 65,000 members took 7 s, and so failed the comparison.
  `PEXPIRE NX` would have mended that key, but not those that wait behind it in the pipeline. So each page asks for `TIME`, and writes ends as moments on the target's clock.

redis-py in Cluster mode would not send `MSETEX`. A union that was too large named the limit on strings. The table of limits and `export`'s help were out of date.
The guide to metering got `WRONGTYPE` after the guide to budgets, since both used one key.

## A wrong guess

A tenant with a share of 1 MiB held three lists of 2 MiB, which looked like a broken promise. Their elements were all alike, and equal pages are stored once. With random elements it got `OOM` at 1,055,191 bytes.

## Left, and not run

`import` copies a key that ends at the last millisecond of 64 bits, but then says that its time to live differs.
Not run: the guides for Envoy and Go, clients other than Python's, TLS, groups, power cuts, and `tallyhouse dev` itself.
