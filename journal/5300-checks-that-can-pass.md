# 5300: Checks that can pass, and that keep their alarms

[4990](4990-the-last-checks-of-0.3.md) left three things. A line that states may differ had been lost. No round of `make outside` passed, half of them only because the search gave up. And the soak failed on the size of a folder.
[5301](5301-rounds-of-the-check-from-outside-for-0.4.md) has the rounds that followed.

## Alarms

| harness | before | now |
|---|---|---|
| test/outside | read the logs once, at the end, and quoted half a line | reads them after each episode and at its close, prints the whole line, and copies the folders at the first alarm |
| its round with groups | **never read them** | the same |
| test/faults | read them only if the round could be judged | always |
| its clusters of other sizes, the soak, the storms | **never read them**; the soak and the storms deleted the folders | fail, quote the log, and keep everything. The soak looks each second. |
| localtest | knew only the line about damaged memory | knows all, and copies its folder out of the test's |

All but test/outside, which shares no judge, use `local.Cluster.Alarms`. Every one is stricter than before.

The store's own warning waited for a running merge to end, so it was lost if the replica stopped first. It now comes at once, with the peer, the eras, the base and the difference of the sums.
Peers with the same difference agree with each other. It names no key: that would take a sum for each chunk in every beacon, and so a new frame.

## The search

Three changes. **None can turn a wrong history into "held",** since that verdict still needs a whole order in which the unchanged model gives every reply. "Broken" still needs a search that left nothing out.

| change | why | alone |
|---|---|---|
| After giving up, search again with no unknown write, then one, and so on. | A wrong guess at a lost write shows late. | 4 of 46,500 groups stayed undecided in four rounds. The one that was read had five unknown writes, so those were not the whole cause. |
| Treat states as one if no remaining request can tell them apart. | Any of several racing tries may have made an id or a closed name, and each gives it another end. Those combinations multiplied. | The two that were tried were decided. The worst of a round's 424 slowest groups took 298,000 of the 300,000 steps, which is no margin. |
| Search hastily first: place at once a write that changes nothing just now. | Refusals and repeats were tried in every order. | The second and third worst fell from 156,000 and 118,000 steps to 63,000 and 40,000. The worst still took 297,000. |

The tail is heavy: a tenfold limit leaves about a tenth as many groups. So a group that all four searches give up on gets thirty times the steps, unless the round has failed already. The short round in CI does not wait for that.
With all of this, those four groups are held, and so is a fifth from a round under the race detector.

A mistake in the second change could only give a false "broken". Each short cut has a test, and those of the first two were seen to fail without them.

## The soak

The samples of an hour confirm the guess. All files but the state's stay at 4.2 MiB. The state's file keeps its largest size, so a folder goes in steps from 10.3 to 11.8 or 12.0 MiB, and a wipe takes it back to 10.1 to 10.5.
Those levels are 14% apart, and the rule allowed 10%. The replica that is never wiped or restarted stayed at 10.7 from its eighth minute on.

| option | |
|---|---|
| Hold a restarted replica to 110% of the warmest, as ef9da9a0 did. | Undone then, rightly: it hid up to 2.6 MiB. |
| Compare peaks with the first half's, with the same 10%. | As loose. |
| **Excuse only a wiped replica, only its disk, and only up to a size that some folder had in the first half. Judge the other files apart.** | Chosen. |

| a leak | caught before at | now at |
|---|---|---|
| with time or traffic, anywhere in the folder | 10% of the replica that is never wiped | the same rule |
| of log or other files, on any replica | 1.0 to 1.2 MiB | 0.4 MiB |
| inside the state's file, on a wiped replica that had a large second quarter | 10% | the same |
| inside that file, only on wiped replicas, with a small second quarter | 11.4 MiB, which healthy folders pass too | 12.0 MiB |

The last row is the one that is looser, and there the old rule could not tell a leak from health. Such a leak would also have to outlast restarts, which work the free space out anew from the catalog.
`TestAWipedFolderMayRegrowButNotLeak` plants each kind in samples. No leak was planted in a real store.

### The hour

On 46118ccf none of 36 million requests failed, 2,282 checkpoints agreed, and no process raised an alarm. Every gauge was level, by the old rule too.
The other files were measured beside the run, since its sampler was older than that gauge.

**It failed all the same,** by one sample of 496 MiB for a replica that had been killed 0.9 s before. That sample has 12 open files and not 80, so the kernel must have given the id to another process.
The sampler now leaves out a process that has not run throughout. No hour has been run since.

**Memory can still fail a healthy run.** A restarted replica climbs from about 100 to 140 MiB in some minutes, and stays there. Judged after 41 minutes, one had gone from 116 to 135; after the hour, from 124 to 126.
That rule was left alone. The replica that is never restarted is seldom frozen either, so it would not show a leak that comes with each fault.
