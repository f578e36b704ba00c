# 8620. A new reader tries the manual

[The manual was cut](8600-the-manual-cut-again.md) by a fifth, and nobody had checked the result. The reader was a model that had written none of the project, so its times show what the machine takes, and not what a person needs for reading.

## The trial

It began with a fresh clone and only the README, on three shared cores, with Go's modules already fetched.

| to | took |
|---|---|
| install the binary | 38 s |
| start a cluster, apply tiers, make a virtual environment, and meter a call from Python | 14 s more |
| install Envoy, and get a 200 and then a 429 through it | 7 s more |
| follow the guide to an invoice, install the package for Node, and meter a call with it | about 30 s more |

The lookup on the status page worked. Thirty variants each of a tier file and a users file, saved as people save them, gave no misreading and no crash.

| stumble | mend |
|---|---|
| After *Get started*, Acme has spent money. The guide's first hold was then refused, its `end` was charged all the same, and the invoice showed a debt. The test of the pages gives each page a new cluster, and so could not see this. | The guide says to start afresh, and that an end is charged even with no hold. |
| The guide moves the billing day to get a statement, and did not say that this gives a full allowance again. | It says so. |
| `curl` prints its progress when it is piped. The test adds `-s`, and the pages did not. | The pages have it. |
| Python and Node said `refused by unknown at level 1`. | They say that the customer has not been set. |
| `tokens/month` in a tier file got only `there is no option`, and the error for `lease: 10m` named no unit. | The errors list the options, and say milliseconds. |
| Node's page had a placeholder for an address, and none that works from a checkout. | It has one. |
| A no-break space after a key, or a Markdown fence, gets YAML's error with advice on tabs and quotes. `accounts show` and the page print `from` in milliseconds. | Not mended. |

## What the cut had lost

About fifty reasons, warnings and steps came back, in 600 words. The worst losses were these:

- `promote --partial` gives up data, and `vouch` may not notice a clone.
- Requests fail with no outcome if an edge is upgraded while it is in the balancer.
- With groups, a listing at a replica covers only its group, so an invoice would miss the others.
- Envoy's reports count even for a refused request.
- A close that is repeated after `TH.FORGET` is charged again.

The changelog left most of its tables until after the upgrade, though some rows apply as soon as a process has the new binary. Those moved to the first table.
Under three pairs of bounds, 0.3 and this version have the same room for keys.

**The goal of 35,000 words is missed by more than before: the pages have 43,300.** We found only a few idle examples to cut. The other choice was to leave the warnings out.

## The stated limits

An entry is a defect if it breaks a promise, and nothing shows that a program could not keep it.

| was | verdict |
|---|---|
| L1, a third reboot | It stays. [No program can do both.](134-one-old-disk-undid-a-debit.md) |
| L2, replicas that are seconds apart | Now K61. A start fails at round trips that a running cluster survives. |
| L3 and L4, the sizes of a reply and a set | They stay. The promise itself names the 2 MiB, and says nothing of larger replies. |
| L5, growth in a full store | It stays. It follows from a fixed bound with no eviction. |
| L6, a bulk load's ids | Now K63. [A longer memory only moves the limit](bugs/683-loaders-of-ids-are-refused.md), but the test's store has never forgotten an id, and refuses all the same. |
| L7, a flood of addresses | Now K62. [Its entry](bugs/1151-a-flood-had-more-addresses-than-there-were-places.md) names a design that may do better. |

## The tour

The reader said where three changes belong, from the tour alone, and then looked.

| change | its answer | the code |
|---|---|---|
| an option of `TH.BEGIN` | `syntax/accounts.go`, `command`, `account/requests.go` | Only the last was right. The words and the bytes are in `account/parse.go` and `encoding.go`. |
| a rule for when an edge refuses | `admit/queue.go` | The right package, but `standing.go`, `deadline.go` and `reading.go`. The tour did not say that a front end refuses before the queue. |
| a kind of record in the log | a format, and `paxos/log.go` | Right, but it also takes `message.go`, `codec.go` and `replay.go`. |

The call from socket to disk could be followed, with detours at the encoding and at the log's records. Its example named a meter, `input`, that does not exist.
The tour now has those steps, and a row for each change. No second reader has tried it.
