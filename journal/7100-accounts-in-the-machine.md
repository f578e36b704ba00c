# Accounts in the state machine

Package account (5401, 5470) now runs in the replicated machine, in format 10. [The internals](../docs/internals/accounts.md) say how. This is why.

## Decisions

| chosen | instead of | because |
|---|---|---|
| One kind of op, with a verb inside | A kind for each command | 31 was the last number. |
| A space of their own in the table | Keys with a prefix | No name can collide, and `SCAN`, `DBSIZE` and `FLUSHALL` need no exception. It cost the records' check one bit, until the mark of a wide record moved among its lengths. |
| A tier is the plan `@name` | A record of its own | Versions, copies between groups, repair and the hash in pongs were all there. |
| Every command reads the key `@`, which a change of a tier writes | A barrier for each change | The order is the same, and the protocol needed nothing new. It costs a second use in each description. |
| A customer pays for its statements and refusals at once | Paying as they come | Otherwise the turn of a period could need room, and any command can cause that. |
| 4,096 busy records are marked, and listed later | Listing every write | A busy customer would be packed, saved and merged thousands of times over. With 1,024 places the replay was 5% slower, though its stop should be a quarter as long. |
| Four CRC-32Cs side by side check a record of 32 bytes or more, on amd64 | XXH3 | A command checks and seals three long records. That took 1,570 instructions, 1,740 with `maphash`, and takes 630. |

A cache of decoded busy levels was reckoned and not built. It would be hit by 57% of the levels, save a fifth of the instructions at most, and need its own checks against damage.

## Memory

`BenchmarkManyAccounts -customers 1000000` has ten million levels, a tenth of them customers, and ten million receipts. These are what the process grew by, with names and index.

| | measured | aim |
|---|---|---|
| a level | 252 bytes | 400 |
| a receipt, with a name of 24 bytes | 62 bytes | 64 |
| a change of the tier of all of them | 49 µs | no delay |
| taking the changes, with every busy place marked | 2.1 ms | |

The bound counts more than that: 360 bytes and its name for a level, 64 and its name for a receipt, and 2,200 for a customer.

## Speed: the aim is missed

The aim was 1 µs of the executor for a command. `BenchmarkReplay/accounts` takes about 2 µs by the thread's clock, on a machine with two or three times as many busy threads as cores. `holds` took 0.85 µs beside it.
Five replicas peaked at 222,000 commands a second, against an aim of 800,000, with the executor full at 4.6 µs a command. That was before calls became receipts in place, and before the CRCs.
Callgrind counts 13,000 instructions a command, down from 16,800. No function has over 6% of the time:

| | of the time |
|---|---|
| writing four records: checks, room, marks and changes | 31% |
| the rules, with decoding and encoding | 20% |
| hashing four names and fetching their records | 16% |
| finding and checking them | 12% |
| reading the command, its session, and sweeping | 21% |

Half of it is paid for each record, so the next step would be fewer records: a call inside its level, or a customer's first levels inside it.

## What the checks found

In 3 of 60 runs with splits, the simulator's last edge could not end the calls. Its user's sessions had filled their share of a tiny store, and the dead edges' lasted an hour.
That is by design, and runs without accounts meet it too, but their last edge only reads. We first cut sessions to five seconds in those runs, which lost the mix of accounts and long sessions. They last an hour again, and a call whose end finds no room for a session is ended at its owner's own port.
