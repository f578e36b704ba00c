# What a split costs, and what its tests found

## Under load

`go test -v ./test/groups -run UnderLoad -rate 300000 -key-scale 0.1 -workload W`: three voters, three followers, four edges and the generator on one machine
of 32 AMD EPYC cores. Each run has two million tagged keys and six million requests in 20 s. `-unsplit` keeps the followers, and leaves out the split.

| | failed | miss share | p99, ms | longest, ms | the command took | processor time stolen by the host |
|---|---|---|---|---|---|---|
| `norrland`, unsplit | 0 | 0.001% | 10.0 | 22 | | 0 |
| `norrland` | 0 | 0.032% | 12.0 | 26 | 18 s | 0 |
| `norrland` | 0 | 0.059% | 14.1 | 33 | 20 s | 10 s |
| `norrland` | 0 | **0.33%** | 14.6 | 50 | 20 s | 13 s |
| `metered`, unsplit | 0 | 2.7% | 23.6 | 50 | | 0 |
| `metered` | 0 | **2.9%** | 22.5 | 63 | 30 s | 0 |

The aim was 0.1%. `norrland` met it in two runs of three. `metered` misses it with or without a split. Most of the misses fall in the second of the cede,
where the child's commands wait for the followers' lag, a ping and the first round. The load ended before the command did, so the parent's last checkpoint is not in these figures.

Each side ended with half of the keys, and the parent's fullness fell from 9.5% to 6.5%. Its resident memory and its state file did not shrink, in a run with three million keys.

Most of the command's time goes to freeing keys, first in the child and then in the parent. A busy sweeper took one step of 256 records in a turn. It now takes four while it sheds.
With a million keys at 100,000 commands a second, on shared cores, the command then took 12 s. Before, it took 16 s, and finished only once the load had ended.

## Bugs

- **A founder that had not logged its barrier remembered the child's voters** (the simulator, one seed in a thousand). It opened its folder again, fetched the parent's state, and stayed behind for ever. The label and the process now forget the child unless the log founds it.
- **After a power cut, the only founder that had passed the barrier exited** (real processes). Its fellows still bore the parent's name, so it took itself for a stranger. The simulator has no handshakes in which names are refused.
- **The catalog grew tenfold** (the simulator). Each listed cut repeated the slots, unless it shared them with the head.
- **A child with one member dead never got its checkpoint confirmed** (real processes). A follower that had fetched its state still counted as a mere copy, though the voters had confirmed it.
- **A new voter said for a moment that it was stalled** (read in a log). Its clocks of progress had stood still while it followed.

## Wrong guesses, in the simulator

The first calm seeds failed for the simulator's own reasons. It let pongs overtake each other, so a process seemed to go back to its parent's name. Its sessions and logs were so
tiny that Go clients were crowded out, and a follower missed its barrier with no accident. Calm seeds now have room, and all have twice the usual room for the catalog, since slots are
not scaled down. Seven followers of one voter with a log of 64 KiB may never become ready under load, so the clients rest once a step has waited for 10 s.
Then 3,000 seeds passed, with 4,268 splits, of which 119 had to name their child again.
