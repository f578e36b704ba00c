# 1684. Where a restart takes its time

**The aim** is that five replicas with 20 million keys answer within 3 s of their start. **It is missed.** [experiments/restarts](../experiments/restarts) kills them just after 25 s at the peak.
On a 32-core AMD machine the first write was answered after 4.2 and 4.4 s with `norrland`. With `metered` it was 4.5 and 7.5 s, while the host withheld cores.

A start now logs how long its state and its log took. The first two parts below were timed on a busy machine, with a tenth of the keys or fewer, so they are only a guide.

| part | about | what limits it |
|---|---|---|
| loading | 1.8 s | `BenchmarkLoad` takes 288 ns a key on one thread, and 90 on eight. They meet after every 25 chunks or so, and take turns to allocate. Holds are loaded on one thread. |
| replaying 50 MB of log | 1.0 to 1.5 s | One thread. Applying is three fifths, and decoding a fifth. |
| the wait for other voters | 0.3 s | `MajorityAbsent` |

**What failed.** We cut after 32 MiB of log in place of 64, to halve the replay. A start then replayed 47 and 45 MB, against 49 and 33. Deltas came hardly more often, presumably because the memory for changes already makes them due about as soon. It was taken out.

**Not tried:** a limit on the commands between cuts; decoding the log while the state loads; applying on the executor's thread during a replay; and loading with no meetings when the bounds have not been lowered. Loading could take 0.9 s on that machine, if it used all cores well.
