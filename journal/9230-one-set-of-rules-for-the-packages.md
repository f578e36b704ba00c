# 9230. One set of rules for the packages

**The problem.** Independent checks found 21 bugs in the packages for Python and Node ([9200](bugs/9200-the-middlewares-examples-held-no-money.md) to 9220). Most had two causes. A try that was given up could still run. And each package had its own queue of ends and its own renewals, with the same faults. [The rules](../docs/internals/packages.md) are now the same in both, and one table of cases runs against all three clients.

The options below were weighed by reasoning, unless they have numbers.

## Windows

| choice | the other way, and why not |
|---|---|
| A charge or a begin is repeated at once, in a window that overlaps the last. Only a refusal or an error is asked for again, after the earlier windows. | If no two windows ever overlapped, each request that is on its way as an edge dies would wait up to a second. A grant leaves a receipt or an open call, which shuts the earlier try out anyway. |
| A client's first try has the window `0 1`, and so asks for the time. | *The first plan began with the local clock, to save that round trip.* If that is an hour ahead and the first reply is lost, no repeat is provably safe for an hour. `TIME` is not that of the customer's group. |
| A window has a start, two seconds back, also on a first try. | With a start of 0, a client whose idea of the time runs ahead is never told, and nothing bounds when its receipt ends. |
| A miss moves the client's offset only as far as it proves. | To take the time in the error as it is would make a slow reply, or a busy loop, look like a wrong clock. |
| A store without windows is known by its error's text, and remembered only once the bare command has worked. | If any `ERR` counted, one visitor's bad name would switch windows off for everybody. |

Both packages ran a loop of every kind of write while a real cluster of 0.4 was upgraded, edge first, and format 11 was activated. None of 6,824 charges and calls failed, and each was charged once. So it was with the packages of 0.4, for 7,018. That was one run each, with a timeout of 10 s.

## The background

| choice | the other way, and why not |
|---|---|
| The async client has the plain one's thread, with blocking connections. | A task stops while the loop is busy, dies with its loop, and cannot run at the exit. It would also be a second copy of the rules. The price is that `on_lost` must be handed back to the loop. |
| Renewals and ends go in pipelines of 500. | A thread or a task for each would need a connection for each. With one at a time, the store held about 2,000 of 6,000 calls on a lease of 3 s. It now holds all. |
| The look before an end is a `TH.END .. IFOPEN` of an id that nobody has. | `TH.ACCOUNT GET` has a long reply, and needs a reader's rights. |
| At `SIGTERM`, a new thread closes the clients. | The handler itself would deadlock if it had interrupted the holder of a lock. So the program runs on for that moment, and finds its client closed. |
| Late usage is charged under a new id. | To hand it to `on_lost` is true, but leaves the charging to a person. |

## The cost

This is the client's processor time for a call, in µs, with many callers at once. There were three runs of each in turn, on three cores of a very crowded machine.

| | 0.4 | now |
|---|---|---|
| Python | 879, 829, 708 | 972, 1,018, 755 |
| Python, async | 541, 542, 477 | 665, 738, 483 |
| Node | 113, 109, 102 | 143, 158, 128 |

Node began 10,000 calls at one moment, with the default timeout, and served all in each run, as before. Of 20,000 it served 6,426, 9,910 and all, where 0.4 served all, 18,161 and all. A try that has waited too long no longer runs, so its retry has all the work to do. But 0.4 then gave up 9,211 to 17,877 ends at a `close` of 1.5 s, and now none was lost. In Python a burst of 10,000 begins outlasts the timeout, and nearly all get `Unavailable`, as in 0.4.

*The first version wrote every try to Node's socket at once,* so that windows passed in its buffer. In one run it served 1,585 of 10,000. Now 1,000 are on their way at most.

## The checks

`TestEachRequestIsChargedOnceThroughFaults` keeps a ledger of every request, through hang-ups, lost and held tries, and killed and paused processes. Give it `-rounds` for a longer run.
The tests run on Python 3.11 with the oldest redis-py and node-redis that are allowed, which are also the newest today. The table and each package's own tests also passed once, by hand, on Python 3.15.1 with hiredis, and on Node 26.10. The table passed on Node 20.5.1.

**Not done:** a file of waiting ends, which would outlast `SIGKILL`. It needs a folder that outlives the process, and a later process that takes it over. A gateway in a container has neither, and its open calls would still be lost.

**A limit that stays.** Replies come in order. A group that answers only after more than a try's time delays the news of other customers' ends in the same batch, until its edge says `CLUSTERDOWN`.
