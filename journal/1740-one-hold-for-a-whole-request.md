# 1740: One hold for a whole request

## The problem

A model call needs three budgets and two limits held together, raised while the answer streams, and settled once at a cost that is known only at
the end. `TH.ALL` with reserves cannot be raised, gives nothing back to a limit, and its settle is free after a lapse. Scripts can do it, at 150 calls a second on one customer.

## The name is an id

The name must conflict, obey prefixes, count for a tenant, be saved and swept, and have dated tries. A `TH.ONCE` id has all that, in about forty places.

| option | |
|---|---|
| A new head and a new space of records | Each of those places gets a second case, and the dating in four front ends is the subtlest code that we have. Not built. |
| **A group behind the head of a `TH.ONCE`** | Chosen. The receipt *is* an id's record. An open hold is the same record, with its draws where the reply would be. Storage, catch-up, backups and front ends needed no change. |

The price: `TH.ONCE` cannot wrap these commands, so `TH.CLOSE` has `KEEP`; and `TH.LIST IDS` shows the names.

## What a lapse gives back

| option | |
|---|---|
| Nothing | One record and no tree, so by far the cheapest. But a gateway that dies would cost its customers every open estimate. |
| Everything | Each bucket and window would need a tree of deadlines, for a refund that is nearly always void by then. |
| **Budgets only** | Chosen. Each budget gets an ordinary hold, so reads, `TH.INSPECT`, `WATCH` and `export` agree with it unchanged. |

The name's record outlives the lapse by 30 seconds, or a late close would charge the limits twice. A receipt lasts 30 seconds: six of an edge's
five-second waits for an outcome. At 100,000 calls a second that is 3.5 million records of about 150 bytes.

## Rules that were not obvious

- **A counter that expired under its hold has paid.** The first idea was to charge the real cost to whatever counter is there. That bills tomorrow's
  allowance for today's call, or leaves a negative counter with no expiry. So the record keeps each amount, and only an excess is charged.
- **A check that adds nothing is granted** once the hold is open. As a plain debit of 0, an extension failed whenever another call had overdrawn the budget.
- **A close may have to make a key,** since a bucket vanishes when it is full. We first admitted that as a renewal, and `TestEstimatesAreUpperBounds` showed that it takes room, which a renewal may not.
  It now draws on the margin for small growth, so it cannot use up the one that repeats need.
- **Usage needs no new check.** Hold 0 of a window and close it with the count. An `ADD` would have let a spender raise a counter.
- **Release 0.1 calls the command malformed,** and that would fail the neighbours with which an edge had joined it. The session turns that reply into the refusal that names the upgrade.

## Cost

`BenchmarkWholeCall`: a hold on three budgets, a bucket and a window, with 44-byte keys, and its close three seconds later. One run on a shared AMD core, at 7d41375d, with receipts of 30 seconds.

| | executor, a call | log | changes | footprint |
|---|---|---|---|---|
| 2 million uneven users, 100,000 calls a second | 26 µs | 761 B | 1,526 B | 1,365 MiB |
| one customer, 30,000 a second, 90,000 holds on a key | 21 µs | 761 B | 1,519 B | 391 MiB |

So one customer takes two thirds of the executor, and **100,000 calls a second would take 2.6 executors.** A call writes 18 records. The trees of deadlines are about 30% of the
time, over half of that in walking to their ends on every open and store. Deleting records is 13%, hints 9%, and SipHash 7%. Those are the general path's costs, and not this command's.

Two savings here were not built. Each budget's part spells the name out, a fifth of the log's bytes, so that every estimate and draft sees an ordinary hold. And six of the 18 writes are the budgets' own
records, which only rebuild the trees after a load. The name's record could do that if it had the keys, but listings, drafts and `TH.FORGET` would each need a second case.

## Testing

The simulator's trial was wrong four times before it judged the store. Its bounds refused a command on five keys as too large. With equal amounts and many short holds, the judge could not tell which had
lapsed, and gave up. With eight times the state at the usual 1 KiB a second, seed 209's last merge ended 0.2 s after its limit, so the pace is now scaled with the state and the limit is kept.
And in the trial's seed 1634 a window's reply showed a time 1.1 s behind, after a bare majority with two clocks that were hours slow. That is a stated assumption, which
the trial of wrong clocks already allowed for, so the two now share that rule. Amounts are still judged exactly.
