# 3811. The simulator's excuses, and disks across splits

**The problem.** A review listed tests that had been eased after a failure. An excuse should cover only what is proved impossible.

| what was eased | now |
|---|---|
| The judge allowed the whole run's length if any clock was slow at the end | It allows the time in which the replicas with the time and no slow clock were no majority ([1472](../1472-which-clock-cases-have-a-proof.md)) |
| Time could go back if any clock had ever been slow | Only once a majority has needed a slow clock, or clocks have leapt |
| Former followers could doubt their disks after a kill | Gone, and it hid a bug: [3802](3802-a-second-invitation-spoiled-a-marker.md) |
| A bare majority's first read could be lost | Gone, and it hid a bug: [3810](3810-a-replica-was-ready-just-after-a-partition.md) |
| Without a coordinator, a replica had to apply only its own commands | That is the design: only a proposer learns by the fast path. The test now wakes the coordinator, and requires all of them |
| Formats 7 and 8 shared a quarter of the seeds | `-old` adds as many again, for the plain campaign |
| Four that resume early may wait if one disk is known to be old | Kept. That leaves three rebooted disks, whose wait is a known issue, and the excuse needs the trace of that very disk |
| The edge that times a move shuns followers | Kept, since a real edge does. Every other simulated edge still tries them |
| A split's clients rest after ten seconds | Kept, and not examined again. A follower that is slower than toy logs never gets ready |

**Disks across splits.** `-splits` now rehearses the loss of a minority of every group, at random moments and at the steps. It also puts one disk back to before the split.
Neither found a loss. The first failures were the simulator's: its operator vouched only for the parent's voters.
`-plans` does neither, since its voters change too.

**An oracle that was too strict.** `-members -seed 100656` failed by 47 ms, where 35 ms and the distance are allowed. The oracle took the distance when the late command was proposed.
The votes go by that of the command which missed it, and that was 37 ms. The oracle now allows that one too, for this check alone.

**Not traced.** In one seed of `-plans` in 900, a follower stayed `unconfirmed` for 20 s beside a lone voter that cut its state every 33 ms.
