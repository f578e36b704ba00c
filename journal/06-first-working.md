# The first version that worked, and what broke it first

Commit `abad8a3`, tagged `first-working`: five replicas, edges, checkpoints, the bound and catch-up, before any tuning. Later versions are measured against it.

On an otherwise idle 32-core virtual machine, the public workload, single runs unless two are given:

| | keys | result |
|---|---|---|
| peak, pipelined RESP | 2 million | 1,370,000 and 1,376,000 commands/s; 7.8 and 8.3 µs of CPU a command over all five |
| the same | 20 million | 1,101,000 commands/s |
| 300,000/s through four edges | 20 million | p99 11.3 ms without a checkpoint and 24.1 ms with one (2.1x); miss share 3.6% |
| 300,000/s straight to the replicas | 2 million | p99 13.3 ms; miss share 0.41%; the replicas used 20 cores |

So it missed the targets for p99, for the checkpoint ratio and for the miss share.

## Bugs that the checks found

| found by | what was wrong | mend |
|---|---|---|
| the simulator, seed 4; then the fault suite by itself | Two pipelined `GET`s of one key returned the new value and then the old. The design let a connection's commuting commands fly together; they commute with each other, but not with another client's write between them. | They wait for each other, and go as one (journal 18). |
| a benchmark | That rule let a connection through an edge do one debit of a key in each round trip. With a quarter of the load on one key and 64 connections, requests waited 10 s. | Any run that has to wait goes as one transaction. |
| the simulator, seed 276 | A superseded process that was started again took its id back. Under a supervisor two machines would do so for ever. | It retires its folder. |
| the fault suite | A replica started with `--strict-start` applied it again after installing a snapshot, long afterwards, and stalled a majority. | It binds only a process's first incarnation. |
| the fault suite | A coordinator whose disk had hung kept the job while it reached two other voters, though those three could accept nothing. | A replica whose disk has taken nothing for 2 s never coordinates. |
| the fault suite | A rebuilt replica answered before the record that clears its mark was synced. After a power cut it was marked again, and a majority that included it stayed down. | It serves only after that sync. |
| a run at 1.7 million commands/s | The slowest machine applied seconds of backlog in one turn, and its own clients waited 4 to 5 s. | A turn settles about 4,096 commands at most. |
| the simulator, seeds 46287 and 58696 | An old machine reserved a higher incarnation and then stopped. Its replacement's grants no longer counted, so a third replica waited for ever to join a cluster that was working. | After 3 s with one grant too few, it votes from its disk. |
| a benchmark; reading | The same held for `TH.ALL` on skewed keys, with a p99 of 1 s. And in a full store, a transaction's `OOM` went to its commands on old keys too. | Commands on several keys join transactions, and one that gets `OOM` goes again in parts. |
| a run at 2 million commands/s | A replica that had fallen behind took every batch that any offered extension named, past its lanes' caps. Its memory rose by 2 GB, which would have broken the bound in a full store. | While it is behind, only its next extension may pass the caps. |
| a model | An old machine starting beside its replacement could take the higher incarnation and vote from its old disk. | Incarnations name their disk (journal 26). |

Journal 05 has those in truncation, and 26, 28 and 29 the rest.

## Where the simulator itself was wrong

Each change was reviewed by someone who had not made it.

- It expected a cluster with `--strict-start` to recover from two lost disks, which that flag rules out by design.
- With dozens of commands open on one key during an outage, judging a single seed took over a minute. Clients now keep at most seven open on a key. Verdicts are as strict, but outages see fewer conflicts.
- It took a lost command to have run when its first copy was applied. That copy can be refused by an expired session, and a later one run (seed 6035).
- When a transaction got `OOM` and went again in parts, it still looked for the transaction, and so left out a lost part that had run. Twenty-five seeds in about 240,000 were judged wrong for it. With the same schedules and that mended, 24 pass; on seed 423469 the search gives up, which is not a pass.
