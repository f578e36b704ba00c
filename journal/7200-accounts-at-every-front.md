# Accounts at every front

The state machine knew accounts, and no port did. They had to reach RESP, HTTP, the gate, the Go client, a command line and the
status page, with one rule for rights and one for the audit log. These are the choices that were not obvious.

## A command that names no tier, in a group that may have old ones

A router that has just met a restored group levels each plan before a command uses it ([3130](3130-one-order-for-changes-of-plans.md)).
A command on an account names no tier, so the router cannot tell which to level.

| option | a restored group | a new edge beside a half-done `TIER SET` |
|---|---|---|
| Do nothing until the repair | charges by old terms for two seconds, or for good under a Go client with no edge | nothing |
| Refuse, as for scripts | `TRYAGAIN` for every request until the repair | refuses the main job in every group, as the known issue does for scripts |
| **Level all tiers first** | waits for three round trips for each 32 tiers | the same wait |

The third needs only one more name, `@`, which every such command "uses", and which `level` expands by asking each group for its tiers.
Holding back, releasing and refusing a group that cannot be mended are the plans' code.

Each source used to level for itself. That was harmless while few commands named a plan. But every gateway waits for `@`: 10,000 connections,
20 tiers and 8 groups would have made 1.7 million errands when one group came back. Sources now share one levelling in each doubt, which makes that 168.

## Parsing

Applying a request was to take 0.6 to 0.8 µs, so its translation should take well under that. `BenchmarkTranslateOnAnAccount` has three levels, an id and two
meters. On a crowded machine, with no allocation in either case:

| | `CHARGE` | `BEGIN` | `END` |
|---|---|---|---|
| first version | 473 ns | 408 ns | 420 ns |
| with the two changes below | 260 ns | 321 ns | 313 ns |

The guess was that finding the command and the meters by name would cost most. The profile put a quarter in reading two numbers, which were parsed and
then printed again to see that they had Redis's spelling. The other commands' parser of integers now does that. A sixth went in validating the bytes that
had just been made from a valid command. The two were not timed apart.

## Listing from a server of 0.3

An unknown frame ends a connection, with all its commands in flight. Going by the format in the last pong would refuse a listing for a second after
an activation. So the native protocol has version 5, which the hello settles. Commands need no guard, but 0.3 calls them malformed: while a group is below
format 10, its router gives those two errors this release's words.

## HTTP takes no `Idempotency-Key`

It could have become the id. But that header promises an hour, and a receipt lasts 30 seconds by default, so a caller would be charged twice where the guide
said that it was safe. It gets 400, as for a close.

## A call's end in the Go client

A receipt makes `END` safe to repeat for 30 seconds, and not for 31. The helper relies on it for 20 seconds from the first try that may have run. After that
it sends `IFOPEN`, which is safe for ever: if the call is still open, no try has run. If it is not, nobody can tell, and the helper says so. It does not renew
holds by itself: it does not know the lease, and a `BEGIN` after a lapse counts a second request.

## Statements

An invoice is the difference of two statements, and four are kept. The oldest so has no difference, unless it is the first.

- Counting that row from the customer's creation makes every export add up, and bills years again if somebody trusts the row.
- Reading the last export for a baseline needs every earlier file, since an idle customer is in none of the later ones, and each may have been through a spreadsheet.
- **Blank differences** cannot be invoiced by mistake. `--after` and `--until` choose rows by their end, so adjoining exports have each once. If such an export has a blank
  row, it fails. So does an `--until` that has not come.

50,000 customers took 4.9 s to export, and their 100,000 levels 0.4 s to list, with two groups, an edge and the tool on two cores.
