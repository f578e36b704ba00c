# 8900. A decoy that needs no privilege, and two overloads that kept themselves going

A second reader mixed [8200](8200-a-decoy-for-storms-of-dials.md) and [8201](8201-an-overload-lengthens-its-own-path.md) with other users, callers and paths.

## The decoy opened only for root

Linux 7.3 answers `SO_ATTACH_FILTER` on a TCP socket with `EPERM` unless the process has privileges. The shipped deployments have none. So their decoy never opened, and nothing said so. Every test had run as root.

We played `test/storms` at 12,000 a second on twelve cores, beside other work. The capacity was about 18,000. A cell has the percent in time in each of the five seconds after the cause, and is bold if the storm ended. A star marks a run at 10,200, after a start that was not calm.

| | `http/edge1/stall` | `http/edge1/surge` |
|---|---|---|
| the early 503, as before 8200 | 1 25 79 100 100\*; 0 6 17 46 50 | 2 18 34 55 15 |
| the gate alone, which is what users got | 2 0 6 2 0; 0 3 0 0 32; **0 19 95 100 100** | **0 59 99 100 100**\* |
| the filter, as root | 0 0 7 0 0; 0 0 1 1 56; **0 53 100 100 100**\* | 83 96 97 98 100 |
| no filter, and a queue that stays full | 15 27 29 41 52 | 24 38 52 65 71 |
| no filter, and a reset every 200 ms | **33 86 100 100 100**; 0 0 0 0 0; 0 0 0 5 2 | 0 0 0 0 0 |
| **no filter, and a reset every 10 ms** | **73 99 100 100 100**; **77 100 100 100 100**; **85 100 100 100 100** | 0 0 0 0 0 |
| that as the product, without privileges | **94 99 100 100 100**; **90 100 100 100 100**; **87 100 100 100 100** | **2 93 100 100 100**; **0 82 100 100 100**; **32 100 100 100 100**\* |

We took the filter out for everybody, so that there is one behaviour. **These runs are at two thirds of the capacity, and not at 85%.** The callers were short of cores, and in the surges up to 1.3 s late. On a slowed edge, 8200 found that resets took 70% of its time.

**The cost.** A caller that dials again at once after a reset does so many times. With `net.ipv4.tcp_migrate_req=1` the kernel moves the queue to another listener, and resets nobody. No storm was timed so.

**A wrong guess** was that resetting less often would do better, since it wakes fewer callers.

## Patient callers kept a storm going

A storm lasted while over 16 guests of its addresses waited. A proxy that dials for each of 64 requests at once does that by itself. Eight seconds after the last caller had given up, a quarter of its dials were still reset.
Now a storm also ends when 16 guests take over two seconds to leave. The resets then stopped within those two seconds. A single leaver must not prolong it, since a balancer's checks connect and leave.

## A path that varies kept an overload going

All over 1.5 times the shortest path counted as a queue. Where round trips vary by themselves, the credit then stayed too small for the usual load. These are the requests that still failed in the model, seconds after an overload of one second.

| round trips, and the load | before 8201 | with it | against the calm mean |
|---|---|---|---|
| 2 or 30 ms by turns; 80%, with retries | 0 | 29% | 0 |
| the same; 30%, without retries | 0 | 24% | 0 |
| clumps of 2 to 37 ms; 80%, with retries | 0 | 46% | 28%, or 0 after four calm seconds |

Now the path may also be 1.5 times its mean of the times when there was credit to spare. A mean under 3.3 ms changes nothing, since the path may always be 5 ms. **8201's gain was not measured again.**
A path that begins to vary with the overload has no such mean. That case stays, and is in the known issue K21.
With five simulated replicas, uneven distances, the loss of a near one and stalling disks left no lasting refusals even before this change.
