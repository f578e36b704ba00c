# Planted bugs, and what they showed about the simulator

**Problem.** Thousands of seeds passed, and that says little until we know which bugs they would have found. Journal 02 had warned that two weakened rules show only when a Join overtakes a command.

**How to plant.** Flags in the production code would be quick to run, but they put a dead branch beside every safety rule, where it most needs to be plain. We did not build that. A bug is a text substitution that `go build -overlay` compiles (`internal/sim/mutants`). That costs a build for each, and the text can go out of date, so an ordinary test fails when it no longer matches.

**The first result was poor.** Of 56 bugs planted, 18 survived 1,500 seeds, among them three of journal 02's eleven. More of the same faults seemed hopeless for most: they need five or six accidents in one order. Two things helped.

*Faults that wait for their moment* (`ambush.go`), and a fifth of the runs with five or more replicas given to a single intricate fault. First failing seed; a dash means none of those tried:

| bug | at first (1,500 tried) | undirected ambushes (2,000) | directed | now |
|---|---|---|---|---|
| clean votes before the Join | – | 103 | not run | 1,634 |
| an old incarnation's stream counted | – | – | 474 | 14 |
| votes of different eras counted together | – | – | 2,097 | 81 |
| a new stream mixed with the old one's votes | – | – | 1,280 | 631 |
| the longest tail adopted | – | – | 763 | 262 |

Each figure is one draw, as the first row shows. Our wrong guess was that holding random links around a Join would do. It took holding exactly the links into the coordinator, and releasing them one at a time. The last column only stopped wasting strikes on clashing roles.

*Checks that fire at the first accident, not the last.* A wiped disk must never vote; a disk that only crashed must never be found damaged or stale; a rolled-back one must be noticed; no stamp may follow a wild clock. "A marked disk votes" had taken 1,283, 1,562 and over 2,500 seeds, and now takes 56. A wild clock had been invisible, because the commands' lifetimes are shorter than the judge's tolerance.

**Now** there are 77 bugs, and `make mutants` catches all in about ten minutes of processor time. Random seeds catch 55, journal 02's eleven included, the slowest at seed 1,634. (A wiped replica's stream is caught as a stall, not as a divergence.) The other 22 are caught **only by a script**:

- Seven safety rules that 2,500 seeds did not reach: a promise sent before its sync; accepting before the history is whole; a superseded promise, or grant, counted; a Join that brings no promise; a restatement without its votes; an install before its restatement. Six are tested on one replica in `paxos/rules_test.go`, and the last is a story.
- Fifteen that a healed cluster forgives or that the random workload cannot show: speed, bounds on memory and keys, hung disks, a differing digest.

**Stories that could not fail.** Each story must catch a named bug, and seven did not at first. One raced two commands that every replica received in the same order. One missed its log threshold by a few commands. One planted bug was no bug: a wiped disk that looks healthy after a snapshot is also found stale, so we dropped it. We also dropped "a stream counted before the base that it skips": by our reading only a deposed coordinator can be behind a voter, and nothing that it builds is chosen.

**Real bugs found,** each now with a test:

1. The wait between campaigns outlived the election. After a contested one it could be 64 election timeouts, so if the winner then died, failover could take seconds. Found because the stories could not get replica 0 elected (`second-election`).
2. Three promises could elect a replica whose disk had hung. If it was also ahead of them it could not serve their missing history, and it never gave way. Found by sharpening a story that had failed to catch its bug (`ahead-and-hung`).
3. A log with valid checksums and an extension that does not fit panicked at every start, where it should be rebuilt. Found by reading, while writing the fuzzer.

Porcupine timed out on one seed of 10,000 (9529): thirteen lost writes on one key, each allowed to have done nothing. One that went straight to a replica and was applied has certainly had its effect. With that stricter model the seed takes 0.1 s, and all 10,000 pass.

The fuzzers for frames, protocol messages, covers and log replay ran for ten minutes each on one core, 2.5 to 2.9 million inputs each, and found nothing.

**Added later:** seven bugs, all caught only by a script: five in reserving an incarnation (entry 26), a hung coordinator beside a bridge, and no checkpoint for a stranded replica. The last took three stories. A replica that hears only batches stops taking them long before its log is full. One that was merely cut off got its snapshot with the help removed, presumably by asking for the checkpoint itself. It takes one that has not joined yet, with a smaller log than its peers.

The seeds now also start a replaced machine again beside its replacement. In 2,000 of them, a disk was found replaced 28 times and the old machine won the id back 19 times. A disk that nothing has harmed or rivalled must never be found replaced.

**Mended later.** A stranded replica was freed by a checkpoint that the others chose, which could not happen if it was needed for their majority. It now takes one by itself, between barriers (entry 05).

**Two checks were wrong,** each on one seed of a long campaign. Seed 28000 required a rollback to be noticed because the replica had answered since the copy. Its log had been stalled all along and the others' votes had done the work, so the rollback lost nothing. The check now also asks that a log write had finished. On seed 58828 Porcupine timed out on ten lost requests that had gone as one transaction. They are now one step, which is stricter, and the seed takes 0.5 s.
