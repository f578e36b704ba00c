# 10500. Three new mixes, and holds that mostly lapse

**Problem.** Every workload ended all its holds, and `accounts` had no customer with over a seventh of the traffic. The targets are also for traffic that nobody has tuned to.
So we wrote three mixes at 300,000 commands a second, and timed them before changing anything.

| | what it has |
|---|---|
| `lapsing` | Four in five calls and holds are never ended. Half are calls on accounts, 35% `TH.RESERVE`, and 15% `TH.HOLD` on three keys. |
| `hot-spots` | A few customers and keys have most of the traffic, and every two to seven seconds they are others. |
| `whale` | One customer has half of all calls. |

Their calls have different lengths, which should damp [the beat of `accounts`](8100-accounts-instruction-by-instruction.md). An abandoned hold is booked as free, and the audit waits until it has lapsed. So the audit stays exact, and shows that lapses give everything back.

**`lapsing` is by far the worst, and it still misses its target.** In a replay a command took 4.7 µs, against 2.0 for `accounts` and `whale`, and 2.5 for `hot-spots`.

## In a cluster

These are five replicas and four edges on a calm 32-core AMD machine: 40 s at 300,000 a second, and then 5 s at the peak. Each is a single run. The new code also has lanes and other work, so this does not show what the changes below gain. No answer was wrong.

| | 0.4 | 040d6409 | the host withheld, % |
|---|---|---|---|
| `lapsing`: answered, thousands a second | 154 | 207 | 2.2 and 0.5 |
| missed in the worst 10 s | 68% | 48% | |
| `hot-spots`: missed | 2.0% | 0.09% | 1.0 and 0.4 |
| peak | 389 | 449 | |
| `whale`: missed | 0.45% | 0.09% | 0.1 and 0.1 |
| peak | 396 | 485 | |

## What was changed

Each figure is the executor's time in a replay, new over old. The builds took turns on shared and crowded cores, where two copies of one build differed by 2%. All gave the same replies.

| each against the row before | a quarter of the size | full size |
|---|---|---|
| Open holds and calls are listed by their ends. | 0.78 | 0.88 |
| A write does not look up lapses that the feed would drop. | 1.00 | 0.92 |
| A counter with many holds has all in its own list. | | 0.98 |

**Lists for open holds.** Laps of the sweeper took 27% of the executor. Receipts and ids were found through lists, but open holds were not, since they "seldom live to their end". Amid much garbage a page is short, and it still reads 512 KB of the index. Laps now take 5%, and the lists as much.

To list every open hold would cost the usual traffic: `accounts` would keep 13 million stale entries, and look each up. We reckoned three ways round that, and built the third.

| | |
|---|---|
| List a sample, and list all once many of those have lapsed. | It learns a whole lease too late. |
| Take the positions from the feed's lists at each barrier. | Calls are in none, and a barrier would pay for them all at once. |
| Keep the list to twice as many as are open. | It has all if most lapse, and a few in a hundred if none does. Nothing has to be learnt. |

The list is only a hint, and the sweep map is still told. With 16 open or fewer nothing is listed. That came from a test: the cursors of a scan depend on what has been swept, and the recordings of released formats have them.
The lists now grow in blocks, since all the calls of a lease end in one tick.

**Lapses that the feed would drop.** A barrier keeps 2,048 events, and this mix has over 70,000 lapses a second. Once a lane of the feed has given way, it takes no later key, and has marked its loss. A write then only takes its holds off the shared list.
We expected that to save most of the 16% that such looks took. It saved about half at the full size, and nothing at a quarter, probably since the feed fills later there.

**One list for a large counter** gains hardly anything here. It is kept because it [mends a stall](bugs/10502-a-write-searched-between-joint-holds.md).

## What stands in the way

At 300,000 a second one thread has 3.3 µs for a command, and a good tail needs less. It takes 4.8. Lanes help little, since the holds on plain keys are the dearer half.
A profile of the cluster, without the lanes' part, is flat. Waiting for prefetches has 7%, copying bytes 5%, searching the lists of endings 5%, the trees' checks 3%, and no other function 2%.
A hold that lapses visits five structures twice, ten seconds apart: the index, its record, its counter's tree, a list of endings and a list of ends. They are cold by the second time.
With no sweeping and no feed at all, the profiles leave about 0.75 of today's time, which is still too much. So the mix needs holds on plain keys to run on several threads, or several groups.

K2, the barrier that looks at the holds of expired keys, is not mended. To leave such a hold off the list would lose its lapse if the key's life were extended, and a list for each key would make every barrier visit those keys.
