# 4990: The last checks of 0.3

[4950](4950-the-long-suites-on-cores-of-their-own.md) has the long suites.

## The cases that first showed the bugs

All were run once more: groups X, C and M at 7674c068, and the others at 00346002, on crowded cores. Of 229, 222 held as they are.

| case | result |
|---|---|
| V16, V19, T5 | **broken**, and known issues: a stop after a long overload, a fork of a few milliseconds, and large commands on shared cores |
| C3 | **broken**, and an assumption: redis-py resends a pipeline |
| B11, G6 | no verdict, since `restore` now wants `--whole-store` or `--beside`. With those, both held. B11 was only half mended: see [4971](bugs/4971-a-backups-files-after-a-split.md). |
| G3 | no verdict, since it waits for an edge that rightly is not ready. Without that wait, it held. |

## The upgrade

An independent check upgraded 0.2 to 00346002, rolled it back, upgraded again and activated, under load from 0.2's edges and compiled Go clients. Nothing was lost or answered wrongly in 8 runs of 56,000 to 98,000 calls.
In the three runs with `--together` and TLS, 2 to 10 calls failed during `activate`. All were of a Go client of 0.2 whose user has prefixes, which the changelog says to upgrade first.

Two more runs on 29e5303a, one with `--together` and kills, had no failed call.

Backups that builds of formats 1, 3, 5, 7 and 8 had written were restored, and folders of 0.1 and 0.2 opened.

## Recorded requests

Another recorded 7.6 million commands in 32 runs, with groups, tenants, full stores, splits and faults. It saw no lost write, double charge or divergence.
Five runs raised alarms that it put down to its own harness, and one of those was not traced. The host was too busy to judge waits. It used no TLS, wrong clocks or disk faults.
On 29e5303a it recorded 434,864 more, and nothing broke.

## The check from outside, on the last code

Plain rounds ran on cdec6d91. Twelve ran with eight cores each, three of them with users, but the results of only eight plain ones were read. Fifteen more ran with four cores each and `-timed=false`. **None of those 23 passed.**

| what failed | rounds | |
|---|---|---|
| only groups that the search gave up on | 12 | Most that were searched further held. For a few, no verdict came in time. |
| P41 | 6 | a known issue |
| a broken group | 3 | Each holds if a settle of no hold may leave its name open, which is a known issue. One of these rounds also broke P41. |
| P132 | 1 | The text was not kept. Late commands in a change of voters are a known issue, but failed ones are not. |
| **P8** | 1 | **Not explained.** |

For one of those groups the judge said "unless a refused command may run". So the known issue does give the verdict that 4980 could not explain.

**P8 alone** means that a process logged a line about differing states, damaged memory, or a peer that has written something else. The last of these is only a hint, and the digests that the round compared were equal.
The line was not kept, and the fifteen rounds that were played to catch it did not show it. It did not show before the mends of 4800 to 4807 either. Reading those found nothing that differs between replicas, but does not clear them.

## The soak

An hour on 29e5303a, beside the tests, **failed**: one replica's median disk went from 10.5 to 11.8 MiB. Its peak was 12, as everybody's was, and the cause was not traced.
Memory was level, so the leak of [4951](bugs/4951-spare-blocks-grew-with-every-cut.md) is gone. None of 36 million requests failed, and 2,300 comparisons of checkpoints agreed.

## Leads that nobody followed

- A share's metric was up to 9% over it, twice, just after a restart.
- A founder that a spare has replaced exits at each start if its flags are changed to `--follow`.
- `TH.FORGET` at a replica answers 0 for an id of another group.
- In a full share, one turn of the period with huge amounts used up the margin, and most spends got `OOM`.
- Reports that a stopped edge has left may not be found after a restore, which gives the cluster a new name.
- A slow backup that ends last replaces a newer one.
- `restore --whole-store --rewind` may let an older plan prevail.
- `activate` with the addresses from before a split may change only the parent, and exit 0.
- A hold that was opened in format 8 keeps its old refund to a sliding window after the activation.
