# Accounts are a pure package, with one record for each level

A hold and a close over five keys take the executor 11 µs, and the gateway must know every limit. With accounts the store knows the terms, and a command names one path.
This entry has the choices in `internal/state/account`. Nothing serves its commands yet.

## How a command meets its records

| | for | against |
|---|---|---|
| **Copy each level out, change the copy, write it back** | An error has changed nothing, with no undo. One list of fields reads and writes. | About a third of the time goes to copying. |
| Change the store's bytes in place | No copies. | Every check must come before the first write, and overflow is found only at the end. A record grows when a limit is added. |
| Cast the bytes to a struct | One `copy`. | The disk format would be the compiler's layout. |

Only the first was built. Numbers have a fixed size, so a record keeps its length from one command to the next and a store can overwrite it. If the copying shows in a profile of the real store, the third is a change to `codec.go` alone.

A customer on a tier with two buckets takes under 330 bytes, a lower level under 210, an open call 41 and a receipt 9, all without their names. Statements and refusals are records of their own, since a granted request needs neither, and with them a customer would take over 1,000.

## Tiers by name

A number would take 2 bytes where a name takes up to 65, and spare a lookup in a map. But groups are restored from backups of different ages, and a number could then mean another tier. With names the worst case is a tier that is missing, and its accounts then get an error, not a free pass.

## What the rules left open

| question | answer | why |
|---|---|---|
| A tier's limit changes. At which rate has a bucket refilled since it was last written? | The present one. | A change must reach ten million accounts in one step. To be exact, a tier would need the history of its sizes. The error is at most one bucket. |
| A customer is deleted and set again in one millisecond. | A period's identity is a number that is at least the time, and only rises. A deleted customer stays until the time has passed it. | Unset levels below it cannot be found, and must not take their old usage for the new period's. |
| Which amount is "the amount" of a raise? | The increase. | Only increases are judged. |
| A spell of refusals is extended. Does it move? | To the end. | Otherwise a spell that is still going on could be the one that is dropped. |
| `DEL` of an unknown customer | 0 | It had no record. |
| A promotion expires just as its period ends. | It is in that period's statement. | It ends first, by the rule for ties. |

## Time

Every command that succeeds writes its customer's time, even `END IFOPEN` that finds nothing. Otherwise a later command with an earlier stamp could find the call open again. An error writes nothing, and needs no time: each says that something is still there, which an earlier time would say too.
