# Time runs on when clocks go back

## The problem

A stamp was the median of the machines' clocks, and the agreed clock never moves back. So whenever the median fell behind it, time stood still: windows did not reset and nothing expired. Edges dated their sessions by the stamp, so once the gap passed the ten-minute horizon every new session was born ended, and no write through an edge ran. A review showed it at e883ede in three ways: one clock an hour slow among two survivors of three, a majority that jumped an hour forward and was corrected, and a restore of that cluster's backup. `/readyz` passed throughout.

## Options

| | |
|---|---|
| Let the agreed clock move back | Snapshots leave out what has ended, and replicas sweep at different moments. They would diverge. |
| Stamp no earlier than the agreed clock | Edges write again, but time stands for as long as the gap: an hour, or 400 days. |
| Refuse a jump forward beyond some size | A cluster that was down for a week looks the same. It does nothing for the slow clock. |
| Each replica runs on from the last barrier by its own steady clock | Two replicas that restart ten minutes apart disagree by ten minutes. And a time service may slew a clock by 8%, the steady one too, so one coordinator would drag everybody forward, barrier by barrier. |
| **The same, but a stamp takes the median of those floors** | Eight bytes in a beacon. One racing or stale floor is outvoted, like one wild clock. |

## The details, each with a planted bug

- **1% slow.** At the full rate the lead would never shrink, and every error would add to it. At 10% an hour's lead would go in ten hours, not a hundred, but every limit would be a tenth too strict meanwhile. A lead by itself harms only commands that name a date.
- **A floor follows the median too,** not only barriers. A jump that is corrected between two barriers has already dated some keys, whose windows would stand until it was made up.
- **A silent peer's floor stops.** With two of five down, a racing replica would otherwise run three floors by its own clock.
- **A floor stays within a second of the stamp.** Otherwise machines that raced in different weeks would in the end be a majority.

A peer's calendar is read as the highest sample of the last second or two. A floor cannot be: extrapolated at the full rate from the best old sample, it would give back at each barrier the 1% that it had lost. It is the last value heard, so while floors rule, a stamp is late by a message's delay. At first that meant the last to arrive, and seed 3749 showed a repeated beacon taking a replica's time back by 66 ms. Now a lower value is believed only after a second.

## A jump forward, seen from an edge

The jump ends every session. The edge began a new one at once, but dated it by the old time until its next ping, up to a second later, so that one was refused too and commands ran out of patience. Now a refused session asks for the time.

## Tests

Two tests with real processes fail at e883ede, where the window never resets. One seed in ten now ends with a second cluster, in which some clocks go back, or jump forward and are corrected, among other faults. Afterwards an old and a new edge must write, keys must expire, and each replica's time must keep the true rate to within 5%. The first cluster's draws and checks are as they were.

**A wrong test.** At first that cluster's edges were drawn like the others, half of which leave a session after 100 ms of idleness while the horizon is an hour. Seed 615 failed with `OOM`: nine such sessions had filled the simulator's 2 KiB of room for them. With no clock set at all, 15 of 1,200 seeds failed in the same way. Its edges now keep a session for half the horizon, as in production. The room is as small as it was and `OOM` still fails a seed, so clocks that made edges churn through sessions would be caught.

**And again,** once each user had a share of that room. In 4 of 6,000 such clusters the checking edge was refused, because the load's edges were the same user and held its 1 KiB with two to six sessions. One of the four failed with no clock set; in the other three a jump had made each edge begin a second session, as it must. The checking edges are now users of their own, any refusal still fails a seed, and the old one writes before the clocks are set, which it had not done. 8,000 such clusters then passed.

## Left as it is

Time stands while the cluster is down or has no majority, if the clocks are behind. Nobody can tell how long that was.
