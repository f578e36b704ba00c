# 6400. Fast ballots stay, though one sequence is quicker

**Problem.** With a stub in place of the executor, the cluster still had twice the skeleton's median and peaked near a million commands a second. On loopback only 11% of `metered` went fast at 300,000 a second, so most commands paid for votes and then took the classic path anyway.

**The other design.** In an *ordered era* nobody votes, and the coordinator places batches as they come. Generalized Paxos allows such a ballot, and a barrier could switch between the two kinds. Nobody then needs a batch's keys before applying it. The sketches are in [experiments/ordered-eras](../experiments/ordered-eras).

## Figures

Five replicas and four edges on a calm machine of 32 cores, with a stub of 400 or 950 ns for the executor. A cell is p50 / p99 in ms at 300,000 a second. From "and" on, each row includes those above it, back to the lean edge.

| | `norrland` | `metered` |
|---|---|---|
| the skeleton | 2.6 / 3.5 to 3.8 | 2.5 / 3.3 to 3.7 |
| version 0.3 | 5.6 / 13 to 14 | 7.6 to 10 / 18 to 25 |
| overlapping syncs alone | 5.1 to 5.3 / 12 to 14 | 8.2 to 9.1 / 21 to 23 |
| quicker paces alone | 4.6 to 4.9 / 11 to 12 | 6.5 to 9.9 / 19 to 43 |
| a lean edge alone | 3.8 to 3.9 / 10 | 4.5 to 4.7 / 12 to 16 |
| and overlapping syncs, with small jobs on the loop | 3.1 to 3.8 / 10 to 15 | 4.1 to 4.6 / 13 to 14 |
| and ordered eras, with no paces | 2.6 to 2.9 / 9 to 10 | 3.6 to 3.7 / 12 |
| and unread batches | 2.2 to 2.5 / 8 | 2.7 to 2.9 / 8 to 9.5 |
| and only the coordinator proposes | 2.6 / 5.6 to 6.3 | 2.8 / 6.1 to 6.2 |
| peak in thousands a second: 0.3; a lean edge; ordered and unread | 1,020 to 1,090; 1,290 to 1,620; 2,100 to 2,150 | 680 to 760; 930; 970 |

The rest come from a busy host, so only their ratios count.

| | 0.3 | ordered | ordered and unread |
|---|---|---|---|
| a replica's serial turn, ns a command: `norrland`, `metered` | 1,114, 1,425 | | 179, 424 |
| peak on one core each, with recorded packs, thousands | 747, 391 | 908, 398 | 2,074, 1,186 |
| round trips in a pipeline's median, in virtual time | 4.45 | 3.5; 3.05 if edges send to the coordinator | |
| proposed to chosen, with 50 ms each way | 244 ms | 156 ms; 104 at the coordinator | |

## Why it lost

- **Most of the gain is not from the order.** Dropping the votes alone raised the peaks by 22% and 2%. Not reading the commands more than doubled them, and that needs no single sequence: see [6402](6402-the-proposer-describes-its-batch.md).
- **Under load the store would be Multi-Paxos with lanes.** Its purpose is that commands which commute need no global sequence.
- **The low fast share was a race.** On loopback three syncs beat four. With a round trip of 2 ms, 93% of `norrland` and 57% of `metered` go fast in virtual time.
- **The protocol would grow.** Votes also confirm a batch's time, and show a slow coordinator. An ordered era needs another way for both, and none was modelled.
- **One proposer is felt when it freezes.** That made 9 to 79 ms of traffic late, against about 1 ms with five lanes, unless edges sent everything again within 4 ms.

## Other sketches that lost

| | result |
|---|---|
| placing at once while votes go on | Histories diverged within seconds. |
| a lane's own commands do not collide, and each key has a home lane | `norrland` went 99% fast, in 3.0 round trips. `metered`'s groups cross lanes, and 84% did. It is unsafe as sketched: nothing makes a clean command wait for an unclean one before it. |
| acceptances to the coordinator alone | Every other proposer then learns a delay later. It was only timed together with ordered eras. |
| replies out of order | Nothing on loopback, and nothing for p99. Redis's protocol cannot. |
| combining a pack's commands on hot keys | Only 2.5 to 9% of a pack repeats a key. It was counted, and not built. |
| sleeping without Go's scheduler | A replica hung. |
