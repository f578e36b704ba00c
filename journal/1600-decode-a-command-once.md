# Decode a command once

**Problem.** One executor applies every command. On `metered` with 20 million keys it took 3.4 µs for each, and was full at 296,000 a second.
A peak of 1.2 million leaves 0.8 µs. A profile of a real replica showed a `TH.ALL` being decoded, and its keys hashed, three times in the
executor alone: to prefetch, to choose its time, and to run. Admission and the weighing of batches had six more copies of the loop that walks the bytes.

**How it was measured.** `BenchmarkReplay`, in `lab/workload`, gives a workload's own commands to one replica's describing, admission and executor,
with sessions, barriers, changes and sweeping. It has a quarter of the keys and of the rate. All its figures here are from a 32-core AMD virtual
machine with a load average of 50 to 70, without the compiler's profile. The same binary varied by 15%. Only variants that took turns inside one process can be told apart more finely.

## What changed

- `quota.Machine` became layers that own their fields: census, keyspace, recorder, evaluator and committer. Each embeds the one before, so the move changed only receivers.
- `command.Decoded` is a flat list of a command's parts. Conflicts, weights, admission, time, verdicts and commits all read it.
- `quota/plan.go` hashes each name once for a group of up to 32 commands.

The decoded form does not travel with the batch. It takes several hundred bytes a command, and would be cold by the time that it is chosen.

| change, on `metered` | executor, ns a command |
|---|---|
| decoding and hashing once, in a store that is half full | 1,839 to 1,407; describing 280 to 152, with a cheaper hash for conflicts; admission 219 to 168 |
| a slab knows and prefetches the slot of the record that moves next (in turns) | 1,472 to 1,420 |
| a counter keeps the first and last deadline of its holds | within the noise; the two walks that it spares were 95 ns of the profile |
| prefetching in bursts, and not among the decoding (in turns) | 1,365 to 1,285; `norrland` 477 to 437 |
| [less sweeping](1601-sweeping-a-nearly-full-store.md), in a store that is 95% full | 2,433 to 1,640 |

All but the bursts, side by side with f4218852, in a replica's default memory:

| | metered | campaigns | norrland | holds | sign-ins | combined | long-keys |
|---|---|---|---|---|---|---|---|
| before | 2,466 | 2,058 | 612 | 1,108 | 1,099 | 1,418 | 764 |
| after | 1,511 | 1,660 | 517 | 840 | 1,046 | 1,379 | 842 |

In a real cluster with 20 million keys, the executor went from 3.4 to 2.2 µs on `metered`, together with cheaper sessions. **The target of 0.7 is missed.**

## Wrong guesses

- We spread the prefetches among the decoding, to hide them behind it. That lost, as in entries 30 and 41. We take it that a prefetch holds the processor up while it walks the page tables, so that only neighbours overlap.
- In turns, none of these gained over 2%: groups of 64, a loop of prefetches in assembly, prefetching the commands' bytes in bursts, and prefetching the ends of the blocks of changes with the records.
- We hoped to delete the short cut for plain counters. Without it `norrland` takes 567 ns, against 491, so it stays.
- Hashing on another thread was not built. SipHash is now 6% of the executor, and half of that is fingerprints, which chained commands do not have.

## What is left

A `metered` command names about two records. Each costs two misses of the cache and of the page tables, a hash, two checks and an entry among the changes. We put that floor at about 400 ns.

| of 1,512 ns | |
|---|---|
| prefetching, and finding and checking records | 370 |
| storing records, and listing the changes | 240 |
| sessions | 210 |
| decoding and hashing | 130 |
| deleting ids and tombstones | 120 |
| the trees of holds | 110 |

No one part is a quarter. Tell the next step by a profile of a real cluster: the benchmark's commands are not chained, and come from the same core.
