# 2010: Long logs in pages

Redisson's limiter keeps a member for each grant, and failed after 1,585 of them: a value had 48 KiB, and each change sent and saved all of it. A gateway that fails open then admits everything. We wanted 20,000 entries, which is about 1 MB.

## The options

Only the last was built. The others fell to the rule of [91](91-opaque-values.md), that a command's size must say what it can add in any state.

| | why not |
|---|---|
| larger values | Each grant would put 1 MB in every log, and in every executor. |
| a commit that patches one large value | It is short on the wire, but the checkpoint still saves the whole value, so every bound must count it whole. |
| a record for each entry | The state machine would have to know sorted sets, and trimming a day's log would be 20,000 changes in one command. |
| **a head, and a record for each page** | Chosen. |

Pages lie among the holds, which already had all that a dependent record needs: a tenant, a slot, the second half of the chunks, and a merge that drops what its owner has let go. A page exists while its head lists it, so `DEL`, an expiry and a trim save one record.

The head has a hash of each page. Our first idea was a counter. But two rival commits could then leave equal heads over different pages, and a commit drafted behind the loser would succeed. The hash also lets a runner cache pages with no rule for when they are stale.

## Measured

Three replicas, an edge and the Python clients shared four cores of a busy machine, so only large differences count. Eight callers slide logs of 40-byte members, and another sends debits. These are single runs of 5 s, or ranges over two.

| logs | calls a second, before | after | debits' p99 in ms, before | after |
|---|---|---|---|---|
| none | | | 4.5 | 3.2 to 4.0 |
| one of 900 entries | 690 | 1,550 to 1,720 | 8.0 | 5.9 to 6.2 |
| 31 of 900 | 1,110 | 1,750 to 1,830 | 9.9 | 6.2 to 7.0 |
| one of 20,100 | errors | 1,140 to 1,200 | | 6.2 to 7.5 |
| 31 of 20,100, more than the caches hold | errors | 670 to 900 | | 10 to 12.5 |
| one of 20,100, read back by every call | errors | 90 to 120 | | 15 to 18.5 |

In the last row the script takes a whole core of the four. We did not try it with cores to spare.

With `--max-memory 160MiB` the same loads, with nine logs for 31, reached 128 MiB. There a cache that followed the bound was smaller than one log, and did 213 calls a second. With at least 2 MiB it did 1,970, at a calmer moment.

## What we got wrong

- **Deleting pages with their head.** A `DEL` of 31 logs took 21 ms, during which no other command is applied. The sweeper now does it in steps, and the `DEL` took 7 ms.
- **A log of steady size needs no new room.** It begins a page at one end before it has emptied one at the other. At a tenant's limit, half of the calls on eight such lists got `OOM`, where whole values had got none. A head now keeps two spare slots, and none did.
- **Pushes fill pages.** Batches of just over half a page left each half empty, and a share of 512 KiB held 237 KB. Filling the page at the growing end made that 457 KB.

## Reading back

Counting the young entries of 20,000 with their scores takes 955,000 steps, and unpacking each as Redisson does takes 700,000. A script had 250,000. Each element that it reads now raises that, but only up to the 1,048,576 that a whole command already had. So nobody waits longer for a worker than before, and a heavier loop over a full log still fails.

A reply to a client stays at 64 KiB. Every front end sets that much aside for each call in flight, and a session must remember a write's reply. Longer ones need replies that are fetched in parts, which we have not built.
