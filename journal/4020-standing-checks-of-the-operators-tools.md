# 4020: Standing checks of the operator's tools

**The problem.** Each mend of a tool had a test of its own case. Nothing tried every step, ran the runbook's own text, or halted real processes.

| check | how | a planted mistake that it caught |
|---|---|---|
| `TestEachToolLeavesOneWholeCopyAtEachStep` | `backup`, also of groups, a salvage, `init`, `restore`, `promote`, `certs` and `import` are killed, get `ENOSPC`, or lose power at each call that writes. | No sync before a rename; readers that ignore incoming files; a half-made or half-erased folder that is refused. |
| The tests of the runbook in test/operator | They run its `sh` blocks: as written, without their file first, and broken off after each command. | One name for every `$old`. |
| `TestTheRunbookForAHaltedCluster` | A build with a planted panic halts three replicas. Both ways out are taken. | None was tried. |
| `TestAnExportAgreesWithTheLiveAnswersAfterARestoreThatMovesTime` | 600 random commands, four moves of the time, and every row against a replica's answers. | Held allowances left out. |
| The full stores of `TestUpgrades` | They now have three replicas, and are upgraded, rolled back, activated and restored. | A start that counts holds as 0.2 does. |
| `make faults-power` | `scripts/power-cuts`, unchanged, with an ext4 image for each replica. | None was tried. |

**What they found.** The steps that promote cannot simply be run again once `promote` has finished. It refuses, rightly, so the runbook now says where to go on.
`certs` writes a key and its certificate as two files, so only a second run makes them a pair again. An import that fails leaves the whole copy only in Redis.

One run of `make faults-power` made 12 cuts, which hit every kind of work. Its 1,367,240 commands were linearizable, and it took 98 s.

**What failed first.**

- `strace` counts calls for each thread, and Go moves between threads, so it cannot name a step. Package `interrupt` traces the program itself.
- A salvage makes 2,051 like writes, and the test did not end. Of such a row, only those at powers of two are now steps.
- The missing sync went unseen, since ext4 writes out a file that is renamed over another. The images are now mounted with that off.

**What they cannot show.** ext4 commits names in order, which hides a missing sync of a folder. Nothing tears a sector. Uploads to S3 are not struck at each step.

**Cost.** test/operator takes 85 s on four cores of a crowded host.
