# 1800. The main job after the first rebuild

The log got one sync ([1681](1681-one-sync-for-a-group.md)), commands are decoded once ([1600](1600-decode-a-command-once.md)), the sweeper visits less ([1601](1601-sweeping-a-nearly-full-store.md)),
and edges keep a connection's order without round trips. This is what they gave together, and what is left.

## The result

Five replicas and four edges on 32 AMD cores, a quarter of the keys, a65b6d5c and 059e131f in turn, three times.
Each run was 10 s at 300,000 commands a second, and then 6 s of the peak. No answer was wrong, and none failed.

| | before | after |
|---|---|---|
| `norrland`: p99, ms | 63\*, 17.4, 18.9 | 11.5, 11.3, 11.3 |
| miss share | 50%\*, 0.40%, 0.69% | 0.023%, 0.040%, 0.007% |
| cores at that rate | 10.3, 9.0, 9.5 | 12.1, 12.0, 12.4 |
| peak, thousands | 667, 710, 681 | 947, 957, 926 |
| `metered`: p99, ms | 606, 80, 52 | 135\*, 31, 30 |
| miss share | 85%, 66%, 52% | 69%\*, 5.6%, 6.1% |
| cores at that rate | 14.0, 13.1, 12.9 | 14.9, 16.4, 16.7 |
| peak, thousands | 343, 327, 357 | 481, 479, 485 |

\* The host took 15 to 18% of the cores' time.

So the peaks rose by 40%, where we need them to triple, and the same load takes about a quarter more processor time.

These are single runs of e27526d5, on a calm host. None had a wrong answer.

| | |
|---|---|
| `make main-job`: `norrland` | p99 11 ms, which is 3.3x the skeleton's; 0.02% missed; a peak of 898,000 for a minute |
| `make main-job`: `metered` | 32 ms, or 9.5x; 8.2% missed; 464,000 |
| `make p99` | 1.04x in checkpoints and 1.18x in catch-ups; 0.13% missed; 14 million counters exact |
| `norrland` on 40,000 connections, a tenth of the keys | p99 66 ms; 22% missed |
| `one-customer`, 30,000 calls a second | p99 32 ms; 6.5% missed; none failed |
| `calls`, 100,000 calls a second, a tenth of the keys | overloaded: 61,000 of the 200,000 commands a second were answered, and the rest failed |

## The roofline

At the target peaks, no thread of a replica may spend more than 0.4 µs on a command of `norrland`, or 0.83 on one of `metered`.
These are from single profiles at the peak, with all 20 million keys, before and at 4ad0b576, on a host that then took a fifth of the time:

| µs for a command | `norrland` | `metered` |
|---|---|---|
| the executor | 1.2, then 1.14 | 3.4, then 2.2 |
| the replica's loop | 1.0, then 1.4 | 2.3, then 2.1 |

Both threads are about three times too slow, so mending one gains little. The disk is not the limit: the five wrote 215 MB a second, of 1,300.
With the folders in memory, `norrland`'s p99 was still 12 ms at 3dbe8d7f, beside the skeleton's 3.1 on the disk.

- On `norrland` the executor spends 19% of its time on the change itself, 36% on sessions and chains, and 35% on decoding, hashing and asking for memory.
- Half of the loop's time is reading and describing its peers' batches, and system calls.
- A peak has 16,384 commands in flight, so 2.5 million a second also needs a round trip of 6.5 ms under full load. It is 17.

## Wrong guesses

- **That small benchmarks would predict the cluster.** The executor's replay fell to 1.5 µs, while a replica's executor took 2.2.
- **That changes which each gained would add up.** Smaller packs and a thread for each set of connections together raised the cores at 300,000 a second from 9.7 to 17, for nothing. Only a run of the whole showed it.
  `make main-job` now repeats the main targets, but it does not judge cores.
