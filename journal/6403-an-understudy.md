# 6403. An understudy

**Problem.** An overload ran at the pace of the third replica of five. The other two lost ground for as long as it lasted, and when one of the three was killed, nothing was answered for 6.6 s: see [3216](bugs/3216-an-overload-leaves-no-replica-to-spare.md). [4408](4408-slowing-down-for-a-laggard.md) had rejected slowing down, since among three replicas that means waiting for one sick machine. Among five it need not.

**The rule** is in `paxos/understudy.go`. The understudy is the quickest replica beyond a majority. Every 200 ms a proposer looks at its backlog. If that has been over 40 ms of its work at three looks, and has not shrunk, proposers keep the backlog from growing, and take half of what the understudy applies off it. The intake only finds that it cannot propose.

Nobody waits while the understudy applies nothing, while any replica is unusually silent, or unless a fifth is in touch.

## Options

In the simulator two executors of five have 40% or 80% of the others' speed, for 12 s of overload. One of the others is then killed.

| | silence at 40% | at 80% | answered at 40%, of 120,000 |
|---|---|---|---|
| no rule | 2 s or more | 978 ms | 119,975 |
| the backlog in extensions, an eighth repaid | 1,563 ms | 148 ms | 75,338 |
| in bytes of log, a quarter repaid | 342 ms | 20 ms | 70,125 |
| **in bytes of batches, half repaid** | **37 ms** | **33 ms** | 65,925 |

- **Extensions are no measure of work.** That was our first guess, since it needs no bookkeeping. But proposers that have waited send ten times as much in each, so the backlog in extensions fell while the work in it grew.
- **A plain pause, while the fourth is 0.1 to 1 s behind,** was sketched first. On real processes it left 0 to 0.2 s of silence. It was not kept, because two replicas that thaw or restart at an ordinary load would stop everybody until they had caught up. Now they are waited for only if they lose ground.
- **Time is no measure either.** While proposers wait, the oldest thing that a slow replica lacks goes on ageing.

On real processes, with two replicas, an edge and the load on one core and three replicas on three, the longest gap was 0.20 s before the kill and 0.12 s after it. That is one run on a busy host.

## Cost, and what is left

Two slow machines now set the cluster's capacity. That is the point, but it includes two that are behind one thin link.

With three voters, or five of which one is down, nothing has changed, and that stays a known issue. The only other way is for a replica to vote on what it has no room to apply.
