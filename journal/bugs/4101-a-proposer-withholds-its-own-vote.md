# 4101. A proposer withholds its own vote

**Found by** an independent reading of the assumptions. The proof of [1301](../1301-the-stamp-that-nobody-can-vouch-for.md) rested on a cost: a proposer could log something before it answers.

**How it showed.** Two machines are frozen together, and take a write as they wake. Its proposer restarts, and two others fall silent. The key loses the length of the freeze. Only the simulator can freeze a machine's clocks.

**The cause.** The proposer's clean vote was on its disk, and made the command look as if it might have been answered.

**The mend,** in format 9. The proposer logs that vote as unclean. It logs the clean one only when that completes a fast quorum, and counts it after that sync. No message changed.
The coordinator also counts unverified disks' unclean votes, beyond the minority that may be old. That settles the case for three and seven replicas after a power cut.

| option | why not |
|---|---|
| Wait for the silent two | A connected majority must answer. |
| Note each answer in the marker, which takes no sync | A reboot loses it, so a power cut would leave the case open. |
| Keep the stamp, and lengthen the lives afterwards | It is wrong whenever the command was answered, which is far more common. |
| Withhold in clusters of three too | Built first. Every fast answer took two syncs, and one unclean vote already decides there. |

**The tests.** `sim.TestAKeyFromAFrozenPairThatLosesItsProposer` and `TestAKeyFromAFrozenMinorityMeetsAPowerCut`. The first now accepts that the unanswered write never runs.
The simulator excuses such a stamp only in format 8, and `spec/stamps.pml` not at all.

**The cost.** Three runs each, in turn, on a calm machine with 32 cores: `scripts/scenario steady --seconds 6` with `SCALE=0.02`. The host took 0.5 to 0.7% of the cores in the first run without the mend, and at most 0.2% in the others.

| | | without | with |
|---|---|---|---|
| `norrland`, 1,000 a second, no edge | p50, ms | 2.69, 2.30, 2.37 | 2.43, 2.37, 2.43 |
| | p99 | 5.0, 4.0, 4.1 | 4.1, 3.9, 4.2 |
| | fast path | 54-58% | 26% |
| `norrland`, 300,000 | p50 | 7.42, 5.63, 5.38 | 6.14, 5.76, 5.76 |
| | p99 | 18.9, 12.5, 11.3 | 14.6, 13.1, 12.8 |
| | fast path | 44-46% | 17-18% |
| `metered`, 100,000 | p50 | 6.14, 5.25, 5.38 | 5.76, 5.63, 5.38 |
| | p99 | 13.1, 10.5, 10.8 | 12.0, 11.8, 11.0 |
| | fast path | 28-30% | 11% |

In the calm pairs under load, p99 is 2 to 14% higher. The way through the coordinator takes one sync, and now wins more often, which bounds the cost. Distant replicas were not timed: there it is at most one sync.
