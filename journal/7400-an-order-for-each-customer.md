# 7400. An order for each customer

**The problem.** [The model of accounts](5470-a-judge-of-accounts-written-from-the-rules.md) says what each command must answer, but only if it is told the millisecond at which the store ran it. A real store does not say. The audit needs no time, but it only compares totals: a stale read, a stale tier or a wrong verdict passes it.

| way to judge real processes | why not |
|---|---|
| The audit alone | It does not show that a customer is linearizable. |
| A second model with spans of time, as `check` has for keys | It would be the third statement of the rules, and as long as the first two. |
| Only customers that time cannot change | Lapses and the turn of a period are where replicas would differ. |
| Try every millisecond | One lost command in an outage has thousands. |
| **The exact model, with one time for each stretch in which nothing ends** | Chosen. |

A customer's state shows when time will next change it: at the end of a period, a day, a lease or a promotion. Within such a stretch, the earliest time leaves the most choices to later commands, and the fullest buckets. So the search tries a command once in each stretch that it overlaps, which is nearly always once.

**What that gives up.** The starts of periods and the spells of refusals are not compared. A bucket is only held to granting no more than it can have had. If a bucket's rate changes, or an id comes again as its receipt ends, the earliest time may not be the best, so a failure is called undecided. The package's own tests compare all those exactly.

**Tiers** join all customers. Each customer is searched alone, with the changes of the tiers that it names. That proves less than one order of everything, but with groups there is no such order anyway. A change that is in doubt stays so for all its customers, so the traffic moves to a new tier after a dozen changes.

## The traffic

One package serves the check from outside, its round with groups, the fault suite and the soak. Racers get every command from all clients at once, and are searched. Regulars are metered with retries as a gateway would do it, and are audited. Clients wake at the same moments, since at a few hundred commands a second they would seldom meet otherwise.

An end through Envoy's service is never repeated. The edge may keep it for longer than a repeat's receipt would last, and the second charge would then be the test's own fault.

## A wrong guess

The search was meant to decide `bench --workload accounts` as it is. It gave up on a customer with some forty commands in flight on eight connections, after 83 s. An `END` does not show the balance, so which of them ran before a `BEGIN` is a subset sum, with about 400,000 subsets and 50,000 sums. Working that out in integers would be quick, but most answers would be wrong ones. So such a customer is undecided, which now takes an eighth as long, and `bench` audits it.

## Bugs that were planted in real processes

| bug | in | broke |
|---|---|---|
| An `END` leaves no receipt | the fault suite, the soak | the search and the audit, within a second |
| Limits are not judged | outside | P195; and P197, once the regulars' limits were low enough to bite on a slow machine |
| Payments' ids are not saved | `kill-all` | P195, and P8 |
| An open call needs room to end | `-secure`, in a full store | P198 |
| A change of a tier stays in the first group | `-groups` | P195, for 3 customers of 16 |
| A restored store lacks the lower levels | the restores | P199 |

The traffic's own tests plant eleven more in the model. `make mutants` has one, since the others are caught only most of the time in a short round.
