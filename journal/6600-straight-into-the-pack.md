# 6600. Straight into the pack

**The problem.** An edge spent 0.9 to 1.3 µs on a pipelined command in RESP and packing, and 0.8 to 1.3 in the gate and chains. A connection changed between its gate and a chain, and had to drain for that.
Three mechanisms existed only to make tickets cheaper: a bypass, placeholders, and transactions that were edited in place.

**The roofline.** A command of `metered` is about 130 bytes in five to fourteen arguments, and one of `calls` 400 bytes in 26. An unsafe edge that only parses, translates, validates and writes the reply took 0.4 to 0.6 µs for the first.

## The options

| | verdict |
|---|---|
| Every connection begins in a chain, and drains into its gate for 8,192 commands when it needs that. | Written, and thrown away before it was timed. It kept the two modes, and a first `GET` of a string cost a second round trip. |
| Every `GET` keeps its ticket, since its reply may be long and have to be thrown away. | Not built. A write behind a read of a hot key would wait a round trip, and all replies behind it too. |
| Find out only when a long reply comes whether its read can be repeated. | Not built. If a write has followed, the reply must be kept, and 4,000 such pairs are 230 MB. |
| **No modes. A command passes if the backend keeps its order, and no ticket has one of its keys.** | Chosen. It needs an edge that keeps the order of all that it is given, and mends its own chains. |

The same rule serves a replica's own port, where plain writes pass. While the gate is empty, passing costs two comparisons and no hash.

Three kinds of command still take tickets on an edge:

- **A read without room.** One that passes can never be sent again, so 64 KiB of its user's buffers are set aside first. That is only counted, and never allocated. When it cannot be had, the read takes a ticket and goes at once, as before.
- **The 1,024 commands behind a call.** The edge holds up a connection's whole queue while a call waits for its key. `INCR a, EVAL a, INCR b, EVAL b` would have cost a round trip for each pair.
- **The ninth add or equal read in a row.** Skewed keys give pairs by chance, and each that was stopped could stall its pipeline for a round trip.

A ticket now keeps its commands as they came, and builds the sum or the transaction when it is released. To take out the expired, the held up, or the first part is then one filter, where there were three editors.

## What each change gained

`BenchmarkWorkloads`: 512 commands deep over loopback, to a backend that answers at once. The time is in user space, in ns a command, with the client's and the backend's. Three runs each on a busy host.

| | `metered` | `calls` |
|---|---|---|
| before, already in a chain | 806; 819; 894 | 2,899; 2,980; 3,055 |
| straight into the pack; a tenant's account, and whether a command reserves, are looked up only when needed | 786; 812; 885 | 2,358; 2,575; 2,584 |
| and short cuts for short lengths, replies of integers, and a read's dates | 536; 667; 683 | 2,020; 2,305; 2,327 |

The kernel adds 200 to 290, and 700 to 1,070. Checking a tenant's rights adds a fifth to `calls`.
At a replica's port `metered` fell by a quarter, and `calls` rose by 5%, since a transaction's bytes are now copied once more.

With three replicas and an edge on three cores, single runs of `redis-benchmark`, in thousands a second. These include the new sessions and the loop's new rest.

| | before | after |
|---|---|---|
| adds to one key, 256 deep | 392 | 427 |
| reads of one counter; of one string | 281; 346 | 479; 356 |
| `INCR` of one key | 118 | 174 |
| reads of 1,000 strings, 64 deep | 77 | 88 |

## Wrong guesses

- That tickets were the cost. A connection that was already in a chain gained nothing that showed from losing them. The gain there is for connections that were in the gate, and in what was deleted. The time was in decoding the same command five times, and in reading clocks.
- That all which passes could be packed first. A loader's first read then went behind 8,191 writes, and no reply came for two round trips. A ticket now goes in its place.

## What is left

Of a call's time, three tenths build the command, a quarter decodes it again to validate it, and a tenth parses. Rights decode it twice more, and the session client once.
One pass could do all of that, but the validator is the definition of what a replica accepts, and a second one on arguments would have to agree with it for ever. At 50,000 calls a second an edge would save a twentieth of a core.
