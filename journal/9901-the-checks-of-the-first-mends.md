# The independent checks of 0.4, and of its first mends

Each check was made by a model that had not written the code, on real processes, and showed each find with a control. The machine was crowded throughout, so none judged a time closely.

## Of 0.4

| area | finds | what held |
|---|---|---|
| the core | 5, with a split that erased its parent, and two double charges after a pause | 3.3 million recorded replies through TLS under faults, 67 power cuts with accounts and groups, splits of full stores, and old and wiped disks |
| clients and connectors | 13, mostly around edits of Envoy's rules | 27,800 requests through 49 faults and a split |
| the operator's tools | 11, with four that lost data or a backup | salvages, and 19,000 charges under killed tools |

The record was not judged for p99, the bounds, overload, Envoy, backups, wrong clocks, or accounts at midnight.

## Of the mends

| area | finds | of those, caused by a mend |
|---|---|---|
| Envoy, guards and backups | 6 | 5 |
| money in the store | 3 | 1 |
| the request path | 4 | 2 |
| the packages | 6 | 5 |
| the operator's tools | 5 | 3 |
| overload | 2 | 2 |

So about one mend in seven caused a new bug. Most were in mends that added a mechanism: the handing over of a removed rule's count, and a handler for `SIGTERM`. Two mends were undone, which reopened K111 and K75.
A record of a million replies held on the new code, in format 11, and in format 10 with edges and Go clients of 0.4. No replicas differed in 370,000 random commands.

**The mends of these finds have not been checked independently.** Nor have calendars and windows of tries, whose answers no check judged, the fetch during a dispute, the switching of donors, the listing's cursors, or most mends of `split`.

## Changed tests that nobody has checked

- The judge of accounts accepts a late lapse (K113).
- `TestANewRouterRefusesNothingForOriginalGroupsWhosePlansDiffer` allows its first command 25 ms of made-up time, where it had 5.
- `TestShortPeriodsDoNotPushALongOneOutOfTheBooks` runs only in format 10, beside a new test for 11.
- `TestAStateThatIsBeingReplacedIsNotFolded` fills its folder further, without which it no longer caught its planted bug.
- The tests of the two mends that were undone, and three tests of groups that now give their edge a restored child's address.

## Leads

- With groups, a split and a `members set` with no fault each failed a few requests, once. Two tests of groups each had one timeout on a very busy machine.
- A child inherits its edges' unacknowledged replies for ten minutes.
- A child's follower with its old flags may exit as foreign. Two splits at once may renumber the groups under a `SCAN`.
- A split leaves the new group without a standby, and says nothing. Nothing may fence a lost child that returns after its salvaged copy was released.
- A copy of a follower's folder that is down during a split in format 10 still follows the child.
- A refund may overtake a report that still waits in an edge.
- In Go, `Call.Used` with an invalid amount may leave a call impossible to end. The metering example gives up its close on `ErrFull`.
- Ends with no begin that come as Envoy's second attempt may be dropped as `unknown` after an outage of 20 s.
- The packages' ten seconds for closing equal Docker's grace, so `on_lost` may never run. Node's `signal-exit` may end the process before it has drained.
- A light caller who shares a patient loader's user had 7 of 48 scripts refused. A pause of 3.5 s got 5,094 ids refused in one run of three.
- Three lives were too long in the record on the new code. They lay within the allowance for outages, but were not matched to any.
- `export` writes keys and calls' ids bare into its CSV.
