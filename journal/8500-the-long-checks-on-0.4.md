# 8500. The long checks on the rebuilt engine, packs, credit and accounts

None of the long checks had run since those were rebuilt. Somebody who wrote none of them had twelve cores for 80 minutes, which is too little for any but the soak, `faults-large`, `-power` and `-sizes` to run to its end.

**No loss and no wrong answer was found.** Two defects of the store were found and mended, and a search gave up twice on a right history. The commit is 5a3419e0 unless another is named. The host withheld almost nothing.

## The fault suite

Each line of each target had one round, with its first seed and its own settings, as root, on three cores of its own.

| target | rounds, of those that it asks for | faults | million commands checked | verdict |
|---|---|---|---|---|
| `faults-long` | 2 of about 30; the second on d855ab45's code | 142 | 6.8 | passed |
| `faults-hostile`: mixed, calls, clocks | 3 of 15 | 127 | 2.0 | passed |
| `faults-hostile`: roomy | 1 of 1 | 23 | 0.7 | **failed:** [a checkpoint crawled](bugs/8501-an-awaited-checkpoint-crawled-again.md). With the mend it passed, with 38 faults. |
| `faults-upgrade` | 1 of 3 | 95 | 0.5 | passed |
| `faults-fronts` | 2 of 9, and all five tests of reports | 181 | 1.9 | passed |
| `faults-starts` | 1 of 3 | 140 | 0.2 | passed |
| `faults-upkeep` | 1 of 3 | 112 | 0.8 | passed |
| `faults-shares` | 1 of 3 | 104 | 1.5 | passed |
| `faults-scripts` | 1 of 3 | 74 | 0.4 | passed |
| `faults-brief` | 3 of 24 | 211 | 1.3 | passed |
| `faults-storms` | 1 of 3 | 31 | 0.2 | passed |
| `faults-threads` | 1 of 6 | 72 | 2.1 | passed |
| `faults-sizes` | all | 90 | 0.6 | passed |
| `faults-power` | all | | 1.6 | passed |
| `faults-large` | all, on nine cores, with the mend of 8501 | 71 | 50.0 | passed |

The roomy round also ran three times with its merges logged. It failed for the checkpoint without the mend and with a first one. With the last, the search of accounts gave up, as told below.

## The soak

**It passed:** nothing grew in the hour, 1,307 checkpoints were compared without a difference, and no answer was wrong. The edge went from 73 to 75 MiB.

**It was overloaded all along.** Its three cores also ran other checks at a low priority. The median wait was 52 ms, and 1.9 million of 36 million requests got `TRYAGAIN`. The audit leaves those open, so it proves little about the counters.
Three cores are too few here even alone. In 20 seconds on them the median was 24 ms, and 17 with version 0.3, which has no traffic on accounts. A checkpoint was under way for 19.8 s of those, and for 7.1 s in 0.3. That difference was not traced.

## The simulator

CI tries the lowest seeds, so these are mostly the highest of each target.

| flags | seeds | of | flags | seeds | of |
|---|---|---|---|---|---|
| none | 600 | 10,000 | `-tenants` | 20 | 100 |
| `-old` | 250 | 2,500 | `-claims` | 20 | 100 |
| `-recovery` | 250 | 2,500 | `-members` | 1,000 | 1,000 |
| `-strict` | 300 | 5,000 | `-accounts` | 700 | 1,000 |
| `-hostile` | 60 | 1,200 | `-splits` | 100 | 1,000 |
| `-hostile -accounts` | 20 | 100 | `-plans` | 100 | 1,000 |
| `-losses` | 50 | 1,000 | `-followers` | 200 | 2,000 |
| `-scripts` | 300 | 5,000 | `-watches` | 200 | 2,000 |

All passed but **`-plans -seed 938`, where the search of keys gave up.** That is not mended. Thirty times the patience was not enough, nor was leaving out lost commands after two seconds.
The history is right: it holds once 26 lost commands on its four joined keys are taken to have changed nothing. Such commands pile up, and each doubles the ways into a dead end.

On d855ab45, all 463 tests of the simulator passed with CI's numbers of seeds.

## Fuzzers and models

Each of the 37 fuzzers had 20 seconds, and 35 passed.

- **`FuzzParseFrame` failed.** Since bids were removed, a beacon of format 7 was accepted whatever it ended in. Its bids are read again, and the input is kept as a test.
- `events.FuzzDecoding` ended with Go's own "context deadline exceeded" as its time ran out, after 357,024 inputs. No input had failed.

Of the 125 long runs of the models, 124 ended, each as listed. Time ran out for `stamps SENT=11`. The 119 quick ones were left to CI.

## The reproductions of earlier bugs

243 cases ran: all but the storms, and B8 and B9, which serve old formats. **242 held,** N's 19 among them, though some only at a second run, as listed here. Many are races, so one run proves little.

- Ten cases needed their scripts brought up to date: `--unpinned` for seven splits, a hello of 0.3, and the gate's newer header.
- **T5 is broken,** as is known: on shared cores one user's large writes got 42% of another's debits refused.
- C4 first lacked nftables, and H1 and H2 their six cores. H4 held once, and another time could not make its replica the coordinator.
- **Two were broken on cores that were full, at a low priority,** and held on three of their own. In C17 a script got `TRYAGAIN` for overload. In C7 Envoy admitted 349 of 792 banned requests, as it was told to when a call fails.
  A second run on the full cores showed the calls failing in bursts, as `Unknown` or `Unavailable`, at edges that had long been serving. So the starved replicas were late, and the edge's start was not the cause.

## The search of accounts, read independently

Commits 88e084c3 and 5a3419e0 let the quicker passes leave out a lost command that contradicts the statements read next.

**That cannot accept a wrong history,** since it only leaves orders out. **Nor can it call a right one wrong,** since it notes that it has, and the last pass leaves out nothing.
**But it could leave undecided what had held.** It demanded the statements' dates, while the same passes skip the idle time that those may lie in.

Now every later read steers the quicker passes, for answered commands too, and the periods that statements name are tried. We drew 150 right histories with at least five lost commands each, in outages of up to 8 s, and gave the search a patience of 3,000. The new rules were made with these in view.

| search | undecided | seconds |
|---|---|---|
| before those commits | 40 | 128 |
| 5a3419e0 | 27, of which two had held before | 129 |
| now | 11 | 46 |

With the suite's patience of 100,000, one is still undecided. Those that we looked at among the eleven have nine to twelve lost commands.
Dropping the pass of four in a row saved a fifth of the time, but left one more undecided. So it now comes after the pass without a bound, which was not timed.

A real round then gave a history that the rules had not been made for, with only four lost commands. The old search gave up on it after 255 s, and the new one holds it in 12.

## `TestMemberSeeds`, read independently

**It is not as strict as it was** ([7001](bugs/7001-followers-behind-overloaded-voters.md)). It now passes one kind of run that it failed: followers within 200 steps of voters that were overloaded for all of 20 s, if they are ready a second after the clients rest.
Just that was a known issue before, with a test of its own that is expected to fail, and P122 does not promise otherwise. No check of answers or data changed, and no story can use the excuse. One of the 1,000 seeds above used it.
We left it so, since the only mend is for voters to slow down for followers. Whether the new credit makes such runs more common is still not known.

## Not run

The rest of each target above, `make outside`, `make storms`, `make p99`, and the reproductions of storms (Y).
