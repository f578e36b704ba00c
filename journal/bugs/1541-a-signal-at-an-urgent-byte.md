# A signal at an urgent byte

`TestInputBehindAnUrgentByteKeepsItsDate` hung with no bug planted, and again once in 1,500 runs on a crowded machine.

If a read begins at an urgent byte while a signal is pending, Linux says that the socket is empty. Go signals a thread to preempt it.
The sockets are edge-triggered, so the input behind that byte waited until the client sent more.

A read that finds nothing is now made again while there is an urgent byte. A loop looks for one only if it has a reason to.

| 2,000 rounds under a stream of signals, without a loop | runs that hung |
|---|---|
| before | 5 of 7 |
| 8 tries | about one in three |
| 256 tries | 0 of 50 |

The tries have a bound because an urgent byte can come ahead of input that is still missing, and no read gets past that.
