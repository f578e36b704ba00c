# 530. The credit multiplied a slow spell

**How it showed.** In [a traced stall](194-p99-passed-twice-its-baseline.md), writes to the log took 8 ms, and p99 was 639.

**The cause.** The credit allows the best rate for 20 ms and two usual round trips. When round trips grew past that, from slow disks or
a failover, it held commands back, although the cluster could have answered them all. After 16 intervals it took that backlog for a
queue, and tightened to 7 ms, which cut the rate further. Only after six more did it accept the longer trip. By then half a second of requests was waiting.

[Entry 101](../101-separate-machines-with-the-executor.md) guessed as much for its failover of 12 times. The simulator now shows such a stall, but that run was not sampled, so this is only its likely cause.

**The mend.** A queue lengthens round trips at the best rate. If two intervals in a row have long trips while the rate is under three quarters
of the best, the cluster itself is slower, and the credit allows for that trip at once, up to 100 ms. The allowance falls as soon as trips do, fades
by itself, and is dropped when a user is overloaded.

**A wrong first try** dropped it also when the limit tightened, or a user seemed ahead of its share. An election in the slow spell was enough for that.

Real processes at 300,000 commands a second, with every sync slowed by 8 ms for two seconds in six. These are all the runs:

| | p99, ms | commands that failed |
|---|---|---|
| before | 1,016; 655; 606 | 7,772; 0; 0 |
| the first try | 188; 1,180; 786 | 0; 96,850; 21,662 |
| the mend | 117; 102; 100; 100; 106; 100 | none |
| now, with the limits below | 113; 104; 258, with two elections | none |

A write to the log takes about 17 ms there, and a command needs several in a row.

**The mend's own bugs.** Where the cluster had really lost capacity, the allowance became a queue: in the model a light user waited 570 ms, where it had waited 176. And
beside callers that wait for their answers, that queue became the baseline, and the light user stayed at 63 ms for good. So the allowance now goes by one and a half times the present
rate, and the baseline does not rise while it is in use.

**The tests.** `admit.TestASlowerClusterIsNotMadeSlowerStill`, `TestCreditForASlowerClusterDoesNotBecomeAQueue` and `sim.TestAFailoverOnSlowDisksLeavesNoBacklog`. Without the mend, under half of the last one's commands are in time.

**The cost.** In those two cases the light user still waits up to 304 ms, and at 63 ms for seven seconds. A slow spell of over six seconds has one short backlog, when the allowance has faded.
Real storms and the peak were not measured again.

**The attack.** The peak was [measured again](../740-what-the-later-mends-cost.md), with no refusal, and a replica's resident memory reached 1,965 MiB, against 1,929 before all mends.
A loss of capacity in the middle of a storm was not tried.
