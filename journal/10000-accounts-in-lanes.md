# 10000. Accounts in lanes

**Problem.** One thread applied every command. Under `accounts` it was 85 to 89% busy at 300,000 a second, and full at the peak ([7800](7800-the-tail-traced.md)). Tuning it was spent, and nearly all those commands commute.
A sketch had divided accounts among threads by customer, and gained a quarter in a cluster. It ignored crowded chunks, tenants' shares in the sweeper, and over 20 MiB for each lane. [How it works now](../docs/internals/lanes.md) is in the manual, and the threads are in [10101](10101-the-threads-that-run-lanes.md).

## The limit

On one thread, a command takes about 2.7 µs in the replay below. The deal and the loop after it take 0.31 µs and stay serial, and the lanes 2.54.
With four threads and perfect balance that is 0.95 µs, or 0.35 of the old time. Sharing the lanes' measured times out among four makes it 1.02, since under Zipf 1.1 one customer has a seventh of the traffic. With one customer at half, it is 1.74, or 0.64.

## Measured in a replay

In [this replay](../experiments/lanes-replay), machines with different settings play one recording in turns of 24,000 commands, on one core of a busy 2.8 GHz Intel host. It has a quarter of the keys, and 42 s of warm-up, so receipts are being removed. Each figure is one run, and like builds differed by 1 to 2%.
Our first runs let each machine have another core, and showed lanes costing 21 to 45%. Most of that was the difference between the cores.

| processor time, over that without lanes | jobs of 480 | of 96 | of 48 |
|---|---|---|---|
| `accounts`, nine lanes that run ahead, on one thread | 1.05 | 1.14 | |
| the same, left to the loop | 1.11 | 1.15 | 1.15 |
| `whale`, running ahead | 1.09 | | |
| `metered`, in jobs of 240 | 1.00 | | |

**So the aim that small jobs cost no more than before is missed, by 11 to 18%.** Nine indexes take more of the cache than one. With all the keys, jobs of 48 in the loop took 1.18, and jobs of 960 that ran ahead 1.04.

| change, each by itself | gain |
|---|---|
| A directory's head takes 16 bytes and not 80. The chunks' weights and spills lie apart, and lanes share the sweep map's stretches out. | Counting weights fell from 155 to 22 ns, and finding entries from 177 to 66. Those were two runs on different cores. |
| The loop takes a reply without decoding its command again. | The loop fell from 310 to 180 ns, and the serial part from 15 to 11%. |
| The foresight guesses its pages, and seldom asks its map. | None in the replay. In a real replica the map took a third of the deal; that was not timed again. |
| A lane asks for its directories at the start of its run. | 2 to 3% |
| A lane works in groups of 8, not 32, since its working space is cold. | 4%; 12 gave 2%, and 16 gave 1% |
| Nine lanes follow 512 busy records each, not 256. | 185 bytes of changes for a command, not 210; one table lists 186 |

## Measured in a cluster

These are peaks of five replicas and four edges on 32 AMD cores, in thousands a second, with what the host withheld. Each is one closed loop of 5 to 12 s, and `metered` and `norrland` had 0.3 and 0.1 of their keys. **The host was not calm for `accounts`, so that row compares nothing.**

| `--apply-threads` | 1 | 3 | 4 | 6 |
|---|---|---|---|---|
| `accounts` | 297 (16%) | 347 (22%); for 44 s, 497 (6%) | 431 (15%) | 541 (4%) |
| `whale` | 354 (1%) | 517 (1%) | | |
| `metered`, twice, calm | 582, 583 | 616, 591 | | |
| `norrland`, twice, calm | 1,295, 1,334 | 1,304, 1,330 | | |

| µs for a command of `accounts`, by the profiles | three threads, 44 s | six |
|---|---|---|
| the executor, in all | 1.63 | 1.37 |
| its own lanes | 1.04 | 0.68 |
| the deal; the replies | 0.17; 0.13 | 0.16; 0.13 |
| waking; spinning for the last lane | 0.12; 0.07 | 0.15; 0.12 |
| the helpers | 1.75 | 2.02 |

**The aim of 800,000 is missed.** It needs 1.25 µs, and the executor's time would allow about 610,000 with three threads and 730,000 with six. What stands in the way is the heaviest of nine lanes, which the executor runs itself, and 0.55 µs that stay serial.
More lanes would lighten it, but the default memory fits only nine. And at 800,000, five replicas would need 13.5 cores for applying alone, on a machine that was 71% busy at 541,000.

## Choices

| question | chosen | what else there was |
|---|---|---|
| Where lanes get memory | One arena for the table and all its branches. | With one each, as in the sketch, a page that one lane had freed served no other. Customers that filled the store in turn could have taken the bound once for each lane. |
| Who pays for their fixed memory | The table's own allowance for started pages, about 80 MiB by default and mostly unused. Any excess counts among the records. That was [a mistake](bugs/10010-lanes-took-room-from-the-records.md). | The plan of the bounds has only 16 to 40 MiB of slack at 4 GiB, and none at 3 GiB or less. To take it from the keys would have changed what a store holds. |
| The sweeper's pace | One for the whole store. Each lane owes the same part of a lap. | With a part of the free room each, growth in one lane never reclaims another's garbage. |
| Crowded chunks | Lanes note each weight, and the loop adds them up, for about 20 ns a command. | A limit for each lane would have been reached by one large customer, with no chunk crowded. |
| What a doubt closes | Its customer. Copies of chained commands are no doubt, and lanes judge conditions. | The sketch closed the lane. Copies come just when an executor is behind, and in a nearly full share every command has conditions. |
| Small jobs | The loop fetches across all lanes in one burst. | The sketch fetched lane by lane. |

## What failed, or was left

- **Asking for the directories' heads in a stage of its own,** and a smaller map of moves in each branch, only moved the waits: 1.15 before, and 1.13 to 1.16 after.
- **Sixteen lanes** cost 12% more than eight (on another core, and with the large heads), and left the busiest thread with 29% of the work against 31%.
- **More busy records.** 2,048 in each lane list 145 bytes for a command and save 3%, but a cut then stops the executor for 5.8 ms, not 2.2.
- **Overlapping the loop with the lanes** was only reckoned. It needs several rounds in a job, and each round's waking and waiting costs about what it saves.
- **A page of a listing of accounts** reads a segment of each lane for every chunk. That was not timed. Scans of keys no longer meet accounts at all.
- **Keys** have no lanes. Ids, holds and the feed would all need dividing.
