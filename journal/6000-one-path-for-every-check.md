# One path for every check

**Problem.** One thread applies every command, so its time for a command bounds a cluster. Holds, `TH.ALL` and spends under plans went through a general evaluator, at five to ten times the cost of a lone charge. Lone charges had a short cut, `eval/plain.go`, which said a second time what they mean.

**The aim, which we missed.** A prototype that knew only the usual commands took about a seventh of our time on `calls`. From it we set targets of about a quarter of the old time on `calls`, 0.43 on `metered` and 0.57 on `norrland`. We got two thirds on the first, and little or nothing on the others. [Entry 6001](6001-where-the-executors-instructions-go.md) says where the rest is.

## What was built

- A `meter.Meter` is one check on one cell: its wait, its charge and its report. A lone check, `TH.ALL`, a hold, a close, a spend and a script's draft all use it. `eval/plain.go` is gone.
- A group opens each of its keys once, in one pass, and a spend visits only its own.
- A record changes where it lies, unless it needs another size. A counter with holds keeps one size, since they are in [a box](6100-a-short-wide-tree-for-holds.md).
- A plan is parsed once for a run of batches, and again when a command changes it.
- The names of a group of commands are hashed eight at a time (`keyed.Lanes`), where the processor has AVX-512. It is the same SipHash, so positions and cursors are as they were. A name of 44 bytes takes 13 ns instead of 30, and a body of 280 takes 49 instead of 141.
- The way to a record has fewer steps, and the decoder and the codec of values fewer calls.

**What was not built** is the prototype's record: one size, changed as bytes, with no cell. Commands still decode a `Value` and encode it again. A path on bytes would have been a second meaning for each command, beside the one that expiries, watches, wide balances and older formats need. We put its gain at 15%, and that of keeping decoded cells between commands at 10%. Both are estimates from profiles.

## Figures

The machine was busy, and two runs of one binary differed by up to a factor of two. So we linked the engine of e26063bf into `BenchmarkReplay` under another name, and gave both engines the same 4,800 commands in turn, on the thread's clock. Such ratios repeat to about 3%. None of the builds used a profile.

Each figure is the new time over the old. The rows add up, and include the work on holds, the index and sessions of entries [6100](6100-a-short-wide-tree-for-holds.md) to [6103](6103-what-a-sessions-reply-costs.md).

| a quarter of the keys | `calls` | `plans` | `requests` | `metered` | `norrland` |
|---|---|---|---|---|---|
| holds in boxes (0a012790) | 0.91 | 0.97 | 0.92 | 0.97 | 1.00 |
| one path, no short cut (c185e89d) | 0.80 | 0.82 | 0.82 | 1.11 | 1.21 |
| rows of one line, holes, sessions | 0.77 | 0.79 | 0.74 | 1.10 | 1.21 |
| lanes, lookups, codec (d0972d87) | 0.69 | 0.71 | 0.66 | 0.95 | 1.00 |
| a group in one pass (3f843b60) | 0.68 | 0.70 | 0.68 | 0.95 | 1.00 |

| at 31b081bd | `calls` | `plans` | `requests` | `metered` | `norrland` |
|---|---|---|---|---|---|
| all the keys: old, ns | 10,755 | 14,316 | 7,976 | 1,723 | 687 |
| all the keys: new, ns | 6,698 | 9,335 | 4,824 | 1,613 | 719 |
| their ratio | 0.62 | 0.65 | 0.60 | 0.94 | **1.05** |
| a quarter, 8 commands in a job | 0.70 | | 0.71 | **1.02** | **1.11** |
| a quarter, 1 command in a job | 0.76 | | 0.86 | **1.08** | **1.11** |

The other rows have 240 commands in a job. At a quarter of the keys `holds` has 0.83, `combined` 0.87, `campaigns` 0.88, `sign-ins` 0.89, `long-keys` 0.98 and `one-hot-key` 1.03.

So one meaning has a price. Deleting the short cut cost lone charges 14 to 21%, and the gains of everything else about pay that back. Lanes need a full group, and a processor without AVX-512 gives up their 2 to 4%. The same keys make a store as full as before.

## How it was checked

The [two engines](6200-two-engines-one-history.md) ran the same histories before each change was merged. The tests that compared the short cut with the general path now compare a charge alone with the same one in a transaction. New planted bugs cover what is now shared within a batch: plans and fingerprints.
