# Upgrades without a stop

Any change to a message between replicas raised the wire version, and replicas of two versions refused each other. So the
runbook asked for all five to be stopped. A folder was relabelled at its first start, so there was no way back either.
There were four numbers (the peers' wire, the native protocol, the label, the catalog), and none of them covered the most
dangerous change: what a command means.

Now one number, the *format*, covers what replicas send each other, apply and store. It is part of the base, and a barrier raises it.
[The protocol](../docs/internals/protocol.md#changing-format) and [the page for developers](../docs/internals/formats.md) say how it works.
The options below were weighed by argument. Only the winners were built.

## Who decides

| option | for | against |
|---|---|---|
| Automatically, once all replicas have it | No step to forget. | The way back closes at the moment when the last replica starts, before the new release has served a day's peak. Under Kubernetes that moment comes unattended. |
| Automatically, unless a flag holds it back | The same, and the careful can opt out. | The default is the dangerous one, and the flag must be right on all five. |
| **An operator's command, which names the number** | Nothing that cannot be undone happens by itself. It can be repeated, and an old script cannot activate a later format. | It can be forgotten. `status` keeps saying so, and the release that drops the old format refuses the folder. |

It needs *every* replica to be voting, and not a majority. A replica that is down may come back with the old binary, and the
cluster would then be one short without anybody having chosen that. There is no flag to force it: a dead machine is replaced first.

That check can be out of date a millisecond later, so safety does not rest on it. A replica stops when it meets a format that it lacks.
If a majority is rolled back in just that moment, the service is down until the new binary is installed again, and nothing is lost.

## When the folder is labelled

An old binary must refuse a folder without changing it, and opening a folder already trims and replays. So the label must tell.
The first idea was to write it when the barrier is applied. That is too late. A replica that lags logs batches as they come,
and may log one of the new format long before it reaches the barrier. The old binary would take that log for damaged.

| option | why not |
|---|---|
| Two phases: all replicas label their folders, and then the barrier is proposed | It adds a state in which the format is not in force and yet nobody can roll back. An empty or old folder needs the next option anyway. |
| Drop frames of a higher format until the label is written | All five would drop frames at once, for two syncs. |
| Write the label on the worker that saves the state, and hold the log back | That worker may be in a merge at low priority, and all five logs would wait for it. |
| **Every frame names the format, and any disk work first brings the label up to the highest heard** | Chosen. It is one check, in the one function through which all disk work goes. The log waits for one small atomic write, once. |

The number in the frame also says how to parse it, so the peers' handshake need know nothing of formats.

A new folder is labelled with the *oldest* format of its release, and the first Join decides the cluster's. The other way round, one
mistaken `init` with a new binary would spread its format through a running cluster, and stop every replica that had not been upgraded.

## Edges and Go clients

They take no part in the decision. They store nothing, there may be 40,000, and the cluster cannot know them all. Each connection
settles on the newest version that both ends speak. The server already offered that, but the client would take only its own.

`status` learns of edges from the replicas that they are connected to, and so needs no list of them. What a client says of itself is
cut to 80 printable bytes, and each user can add 500 entries at most.

## The next release is a patch

A test against the last release would need the repository's history, and there has been no release. A hook in the binary would test the
hook. So a patch makes up a next release, and the compiler gets it as an overlay. It is found by the shape
of the code, as the planted bugs are, so renaming does not break it. It changes frames, batches, the cover and the native protocol,
adds a command, and changes what an old one means.

The first version of that patch changed the meaning in the general path and missed the short cut for plain counters. The test noticed,
since it bounds how many adds may have had each meaning. That trap is now on the page for developers.

## Measured

`test/upgrade` passed 8 of 8 runs on two cores, each with 27,000 to 32,000 increments and no error. The slowest request of a run took 54 to 97 ms.

By hand: five replicas, two edges of different releases, and the generator, all on **three cores** of a busy 32-core machine, with TLS, users and a million keys.
"Upgrade" is fifteen restarts: up, back, and up again. Edges were not restarted. Each row is three runs, in turn.

| 5,000 commands a second | failed | p99, ms | longest wait, ms | longest gap, ms |
|---|---|---|---|---|
| nothing happens, 20 s | 0 | 13, 10, 14 | 32, 25, 44 | 19, 12, 27 |
| upgrade, 50 s | 0 | 55, 24, 20 | 115, 58, 49 | 51, 19, 21 |
| activation, 12 s | 0 | 43, 12, 7 | 62, 17, 16 | 20, 9, 5 |

The activation cannot be told from the noise. The restarts can: here a replica that loads its keys takes the cores of the others.

**At 21,000 a second, 2,194 of 1.6 million requests (0.14%) got `TRYAGAIN`**, in one run of 75 s with the same steps and a browser on the same cores.
Those cores were nearly full: with no restarts, 20,000 a second failed nothing, but had a p99 of 15 to 46 ms. All 780,110 counters were exact, and a recorded part of the load was linearizable.
That run began on folders that a build from before this change had written. No upgrade has been run at 300,000 a second, or on separate machines.

The simulator's reckless operator, who upgrades, rolls back and activates at random among power cuts, passed 600 seeds; `make test` runs 40.

The request path gained one byte and one comparison for each frame, and two atomic loads for each sync. `BenchmarkBatch` allocates as often as before, and its time was 0.83 to 1.18 times the old, in ten pairs.
