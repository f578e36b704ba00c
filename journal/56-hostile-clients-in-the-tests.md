# Hostile clients in the simulator and the fault suite

**Problem.** At e883ede both passed everything, and a read-only user could still kill all five replicas. They only ever met polite clients, quick links and fixed settings.

## One set of attacks, two places to make them

`internal/hostile` makes the commands, and knows neither sockets nor the simulator. The fault suite sends them over the native protocol, at every replica and through the edge, as a reader and as a spender. The simulator submits them to the replicas' ports.

Nothing that existed was changed. The new rounds and seeds are apart from the old ones, because adding one scenario to a list changes every seed's story.

## How large a simulated store must be

| option | for | against |
|---|---|---|
| The simulator's tiny bounds (32 KiB of keys), with attacks scaled down | 0.04 s a seed | The largest command is 64 KiB whatever the bound. Scaling it would test our scaling, and not how a replica shares out its bounds. |
| The least real bounds, shared out by the production code | Tests that arithmetic too | About 2 s a seed, of which a quarter is filling the store |

We took the second for everything that needs a full store, and the first for failing syncs and for `EXPIRE`, `DEL` and `MULTI` among the ordinary faults. `make test` runs one seed of each large kind.

## What "a polite tenant is served" means

The old judge asked for one answer in ten seconds from connections that were already there. That misses both ways of being locked out. So the tenant also comes through a new Go client and a new edge, which need new sessions, and sends 5,000 debits through the running edge, which a trickle cannot answer in time. `OOM` on an existing key fails at once.

## What fails before the mends

The fault suite ran one round of each scenario, at seed 1, on e883ede's binary. The simulator ran ten seeds of each at 9da6294, which differs in nothing that matters here but the log's failed sync.

| | fault suite | simulator |
|---|---|---|
| reused numbers | a new Go client gets `OOM` | 10 of 10: four pass the disk bound, and in six an existing key gets `OOM` |
| skipped numbers, unacknowledged replies, a flood of sessions | the same, each | 10 of 10, each: `OOM` on an existing key |
| largest commands | the same | 4 of 10 |
| commands at an expiry | 16.8 MiB of files, and a fullness of 1.86 | 3 of 10, with a fullness of about 2 |
| floods of ids and of holds, slow links | pass | the floods pass |
| thin link | not caught up after 41 s and 51 MB | 7 of 10, with up to 40 MB sent for a snapshot of 5 |
| bounds lowered | 24.9 MiB of files stay under a bound of 16 | 3 of 3, once the bound had been raised far enough |
| clocks that go back, in three ways | the edge takes no write, in each | the ordinary seeds have these |
| failing syncs | passes: `strace` fails the call and loses no bytes | 99 of 1,500 with the log's mend taken out |
| one client under the default bounds, with reused numbers or no acknowledgements | a new Go client gets `OOM` | not tried |

A round stops at its first broken promise. So the last row never got as far as the chunk that is too large to save or send, which the store's own tests cover.

Three planted bugs were caught too: an `EXPIRE` that sets nothing, a `DEL` that deletes nothing, and a sync whose `EIO` is ignored.

## What they found that nobody had listed

- **A snapshot whose sync failed was trusted by the next process**, as the log had been. That process could read it, and the next power cut left the folder damaged. It took 10 simulated seeds of 1,500.
- **A transfer stalled for good with no thin link at all**, when the donors' disks took up to 5 ms for a read. With 256 chunks asked for, every one came after its timeout and was thrown away. It took 5 of 480 attack seeds.

## Wrong guesses

- A link with 1 MiB a second to spare, and a bound raised fourfold, both passed at e883ede. It took 512 KiB a second, and a bound so high that one of its log files is larger than the whole lowered log.
- A store may answer `OOM` to a command that is merely too large. Filling with the largest commands could then stop at once, and prove nothing. Sizes now vary, and both suites check the fullness.
- One simulated seed of 1,500 locked a new edge out with no attacker: the simulator's edges left their sessions every 100 ms, and so used up their own share of a tiny store. Hostile runs keep a session for half of the horizon, as real edges do.
