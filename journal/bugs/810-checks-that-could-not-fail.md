# 810. Checks that could not fail

**How it showed.** The fault suite missed three planted bugs that unit tests catch ([115](../115-checking-tenants-storms-and-upgrades.md), [646](646-old-suspects-one-by-one.md)).
And its search of the logs did not know the scrub's words, "the keys in memory differ from those on disk".

Reading the other messages showed worse. Both the suite and the check from outside looked for "differs from" in small letters, and a replica that has
diverged says so in capitals. **Neither search could ever have found a divergence.** Their comparison of digests could, if it looked before the replica had rebuilt.

**The mends** add to the checks, and change no limit, seed or workload of an existing one.

| what was missed | why | what catches it now |
|---|---|---|
| a state that differs, or memory that the scrub finds changed | the words | Both searches ignore case, and take the first suspicion too. `TestAlarmsKnowTheStoresWords` holds the suite's to the store's own messages. |
| gRPC says `Unavailable` for an unknown outcome | The clerk gave up before the edge. | `TestEveryFrontEndInAnOutage`: patient callers, whose commands are stranded by a cut of every link, and run afterwards. |
| no room is kept for unused shares | The shares fitted in what a full store has to spare. | `TestSharesThatLieUnused`: an eighth of the bound. With the bug, the tenant got less than half of it. |
| overload is never noticed | Deadlines alone end a storm. | `TestStormsAreShedByTheRules`: an edge that keeps refusing must say that it is overloaded. That is its own word, since speed cannot be judged on a busy machine. |
| a deadline is not kept | Nobody named a long one. | The same test: a replica without a majority must keep a command with a deadline of a minute. |

Each of those four bugs was planted by hand, and failed its test. `make mutants` does not run the fault suite.

**The cost** is about a minute more of tests.

**Who found it.** An independent check of the promises.
