# 1930: Where plans and books live

## The problem

A monthly allowance was a key with the month in its name, made by an admin's `SET NX`. That takes a pass over every customer each month, and a top-up
that came first made the key, so the allowance never arrived. The amounts cannot be in the command, as a window's are, since a Go client encodes its own.

## A plan

| option | |
|---|---|
| A file on each replica | Replicas reload at different moments, so they would judge one command differently. |
| Changed at a barrier | No conflicts to track, but a barrier carries no command, and it needs a saved form of its own. |
| A key with a reserved name | It shows in `SCAN`, `DBSIZE` and `FLUSHALL`, and belongs to one slot. |
| **An id that never ends** | Chosen. Ids are bounded, saved, copied into drafts and kept by both sides of a split already. |

A `SPEND` reads its plan in the pending set, so a change is ordered against every use, and uses commute. The plan is not among a command's `Touches`, or a connection
would keep all of a plan's customers in one line. So on RESP, `TH.PLAN` waits for its pipeline instead. With the conflict taken out, the simulator fails within 60 seeds.

Only an admin of every key sets one. Going by the plan's prefix would have let a gateway that *owns* some scratch keys write itself an overdraft.

## An allowance's use

| option | |
|---|---|
| A new kind of value | A top-up of that key gets `WRONGTYPE`, and a lapsed hold needs a second tree of deadlines. |
| More words in the counter | Our first design. Any `TH.ADD` might then save 190 more bytes, so the bound on every command's changes would triple. And a key that ends when idle, unless topped up, makes blind adds stop commuting. |
| A key for each period | A command cannot name it, since the period depends on the time at which it runs. |
| **A record beside the key** | Chosen. It is an id that only commands on the key touch. Counters and their commands did not change. |

The price is one more lookup, and that `DEL` and `FLUSHALL` do not reset an allowance. We count the second as a gain: nothing but `TH.PURGE BOOKS` loses usage.

## Calendars

Storing boundaries would take 29,000 for a daily plan up to 2100. Storing the zone's changes of offset takes about 160, in 800 bytes, and arithmetic does the rest.
They are read only when a period turns. `time.ZoneBounds` ends a leap year's last stretch a day early, which would loop for ever without a guard.

With the zone and the day in the plan, 31 days in 40 zones are 1,240 plans for each price. So `pro@tokyo` borrows another plan's calendar. A spender could then name the 2nd,
the 3rd and so on, for a fresh month each day. So a period runs to its end, and the short one that leads into a new calendar brings no allowance.
The cost: a customer who moves from a monthly to a daily plan waits for the month to end, or gets another key.
