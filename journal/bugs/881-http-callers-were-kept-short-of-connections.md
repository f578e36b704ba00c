# 881. HTTP callers were kept short of connections

**How it showed.** No storm of Go's HTTP clients ended in time, even at an edge with time to spare. Found by `make storms`, on real processes ([entry 515](../515-twenty-storms.md)).

**The cause.** [Entry 510](510-callers-that-dial-again.md)'s short queue leaves most dials unanswered. As we read `net/http`, its requests then wait in line, and each free connection goes to the oldest, which gives up a moment later and closes it.
So the clients never gather the connections that would end the storm. We did not trace a client, but the runs agree with that.

**The mend, in part.** The HTTP port lets everybody dial. A [lobby](../../internal/serving/front/limit/lobby_linux.go) takes a crowd off the kernel's queue as bare descriptors, closes those that were given up, and lets the newest in first.

**Tries that lost.** With whole `net.Conn`s, taken and closed a thousand at a time, the newest was stale by its turn, and over half of the core went to accepting and closing.
Sweeping a full lobby for all that had left did no better: it filled with the spare connections that clients keep. Those now go first.

## The runs

The code before all mends took turns with this, three times, on a 32-core virtual machine whose host was at times busy. The load was 80% of the capacity, and the build lacked [entry 880](880-a-sudden-load-was-taken-for-an-overload.md).

| storm | ended, at 617bf51 | ended, now | % in time in the fifth second, now |
|---|---|---|---|
| `http/edge2/pause` | 0 of 3 | 3 of 3 | 100, 100, 100 |
| `http/edge1/stall` | 0 of 3 | 1 of 3 | 24, 10, 100 |
| `http/replicas/stall` | 0 of 3 | 0 of 3 | 94, 32, 93 |
| `http/edge1/surge` | 0 of 2 | 0 of 2 | 0, 0 |
| `gateways/edge1/stall` | 0 of 3 | 3 of 3 | 100, 100, 100 |

At 617bf51 nothing was in time in any of them. One surge of each build ran out of time before its verdict. The gateways do not use the lobby.

Against the short queue it was played only on four busy cores, with the edge slowed to a third or a sixth of one. After a stall, 0 of 6 storms ended with the short queue, and 5 of 6 with the lobby, some of those at up to a fifth less load.
At a third of a core and a tenth more load, 0 of 4 ended with the lobby. No surge ended with either.

**Still open.** To accept and close a connection costs about a fifth of a request even so, and a storm brings three for each. Near the capacity that leaves too little to serve the newest. After a surge, which was not traced, the lobby does not help.
`make storms-known` plays that storm on real processes, and is expected to fail. It needs a calm machine, so CI has only the model's storm.

**The tests.** Those of [the lobby](../../internal/serving/front/limit/lobby_linux_test.go), with two planted bugs. They ask about order, bounds and dates. Only `make storms` shows a storm ending.

**The cost.** In a crowd, an HTTP connection can wait a quarter of a second or more while newer ones get in, and takes about ten more system calls. Without one, each accept takes the same calls as before.
The lobby's files are set aside: an eighth of the process's, and 4,096 at most. With 20,000 files, that lowers the limit on connections from 19,488 to 16,988.
