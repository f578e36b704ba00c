# 701. The loosened checks from outside, reviewed

Four checks of [test/outside](../../test/outside/README.md) were changed after they had failed. Somebody who wrote neither them nor the store looked at each again.

| the change | what was wrong | now |
|---|---|---|
| P41 passed if one of five freezes did. | The store: see [700](700-an-addition-waited-for-a-frozen-coordinator.md). | Each freeze is judged. |
| A pipeline of 100,000 had a minute, and then as long as it moved. | The check, since P59 promises no rate. But ten commands a second would now have passed. | It must also get ten commands through for each probe that its process answers meanwhile. That floor follows the machine. |
| An episode waited until the Go clients had reconnected. | The check. After an outage of all replicas a client pauses for up to 0.75 s between dials, and its errors were blamed on the next fault. | A timed round waits 2 s for that, and not 10. |
| Refusals at an id's end were counted apart. | The store, since P36 and P42 allow no error. | It was mended, and they count again. |

## The slow pipeline

At the least bounds a replica took under 1,000 commands a second from one pipeline, and refused none. A `GET` that waits for a hot key joins the writes around it in one transaction.
That cannot be repeated like a read, so 64 KiB is set aside for each such reply, and [a connection has room for a few](../../docs/reference/limits.md#long-replies).
With one `GET` in ten commands, that makes about 50 commands a round trip, and round trips took 100 to 300 ms on that crowded machine.

| one pipeline at a replica, with no other load; one run each | commands a round trip |
|---|--:|
| the least bounds | 51, and 63 |
| the same, without the `GET`s | 409 |
| the same, with `GET`s but no hot keys | 332 |
| bounds of 1 GiB | 314 |
| the least bounds, at 617bf51 | 75 |

## Other things in the checker

- A known issue excused every failure of its promise. It now excuses only the one check that runs into it.
- An episode whose witness could not be written passed without having shown anything. That now breaks P35.
- So did one whose backup or salvage failed. That now breaks P66 or P68.
- The short round passed however many groups the search gave up on. It must now decide most.

## What a later round found

After a reboot of all five with two folders lost, the other three now wait for an operator's word. `reboot-all` still wanted them to serve, so it broke P37, and the round ended there.
That wait is the price of a mend, and the README's entry on reboots has it. The episode now reports P37 and P97 as broken by that issue, vouches, and then wants the witness as before.

## That it can fail

The short round was run on nine of the [planted bugs](../../internal/lab/mutants/bugs/README.md) that lose data or answer wrongly. Each broke a promise.

| planted bug | caught by |
|---|---|
| a read from local state; a skipped retry record; a commit that checks nothing | over 40 groups each that no order explains. `make mutants` now requires this of these three. |
| a mark that a blind add leaves | 4 checks of P12, which is too few to rely on in every run |
| a delta that keeps a key's first value | tallies that were too low |
| a delta that drops removals; a checkpoint that forgets ids; a commit whose opaque value is not saved | digests that differed, within 20 s |
| a checkpoint that forgets holds | a wiped replica that never served again |

The last five wreck the cluster, so that the round then waits for minutes. Those runs were ended by hand.

## Cost

Nothing in the store changed. `make mutants` runs the short round four more times, at about a minute each.
