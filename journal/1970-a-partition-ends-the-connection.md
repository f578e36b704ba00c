# 1970: A partition ends the connection

## The problem

A gateway writes `TH.CLOSE`, is cut off, and closes the call through another edge. When the cut heals, TCP delivers the first try. If the receipt's 30 seconds have passed, the call is charged twice.
[Entry 1771](1771-metering-from-outside.md) only told users to give `KEEP`, which left the default wrong under an ordinary fault.

## The options

| option | |
|---|---|
| A receipt of 20 minutes | 18 GB at 100,000 calls a second. |
| Refuse a close that finds nothing, on a connection that was long silent | Only the first read of a backlog looks old, and it does nothing for ids or for `TH.HOLD`. |
| `TCP_USER_TIMEOUT` of ten seconds | One line. But it also ends a client that is slow to read, which 0.1 allows 30 seconds. |
| The same with 30 seconds | TCP's waits double, so the receipt would need 70. |
| Keepalive alone | It is off while a reply is unacknowledged, which is the usual case. The test charged 14 for 7. |
| **Keepalive, and a look at each socket once a second** | Chosen. It ends a connection whose other machine has been silent for ten seconds, and has missed two probes or retries. |

Our wrong guess was that no program can bound the network's delay. It cannot date a try, but it can refuse to be delivered to.

## The price, and what is left

Each connection costs one system call a second, and an idle one a probe every five. After a cut of over ten seconds, clients must dial again.

A proxy answers for its client, so a try that waits in it or before it is still unbounded. So is one on a link that passes probes and loses the try again and again,
and one on a busy connection whose edge is paused for the whole cut. These stay on the page of assumptions.
