# 10102. How lanes are checked

**Problem.** Replicas may have different lanes, and they group commands into different jobs. Any dependence on either would make them differ silently. And ordinary tests never reach lanes: their jobs are too small, and their memory has room for none.

**Decision.** Every judge of accounts that we had now runs with random lanes, and fails if none ran ahead. They were wired in, and the faults planted, by somebody who had not written the lanes.

| check | lanes | compared with |
|---|---|---|
| `TestReplicasAgreeOnAccounts` | 0 to 32, anew at each restart, run in a random order | one table, in another order of commands |
| `TestEnginesAgree` | the same | version 0.4, now also in its listings of accounts; each loads the other's disk |
| `TestAccountsAddUp`, in the simulator | each process draws its own | the other replicas, and the judge of accounts |
| `TestLanesOnThreadsAnswerAsOneTableDoes`, under the race detector | 1 to 12, on a replica's crew | one table |
| test/faults and test/outside | one to three threads at each start, and no least job | their judges, and the replicas' digests |

The last needs lanes that do not fit, since those suites give a replica 160 MiB. At first every binary with test hooks forced lanes. But most tests use that binary, and a random room for keys could have made some unsteady, so it is now a hidden flag.

## What they found

**No wrong reply and no difference of state.** Two things showed.

- With mapped memory and 32 lanes, the room in memory was 18 MB more than in 0.4. Those were more lanes than fit, which a replica never takes.
- Of the [planted faults](../internal/lab/mutants/bugs/lanes.patch), one was not caught: a lane's damage that is forgotten. The test's record stayed damaged, so the loop met it again. A lane that stops halfway through a command would have gone unseen. A new test damages the record only while the lanes run.

A data race cannot be planted there, since those builds have no race detector. We planted one by hand, a lane that counts its room directly in the whole store, and the executor's test reported it.

## What the machine checks itself

A command that ran ahead and was not to run fails the machine. At first the opposite had no such guard: had the deal said that a command would not run, and it did, it would have run after its customer's later ones. We read those cases and found none. Now that fails the machine too.
