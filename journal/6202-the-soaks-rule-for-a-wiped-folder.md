# 6202. The soak's rule for a wiped folder

**The problem.** 0.3's soak wanted each folder's median in the last quarter within 10% of that in the second. A wiped replica fails that in health, so [5300](5300-checks-that-can-pass.md) let such a folder grow to the largest size of the first half, for any reason.
A leak in its state's file was then caught at 12.0 MiB in place of 11.4.

Samples of each second show where the healthy growth comes from. After a wipe a folder settles at 9.3 to 9.7 MiB. Within two seconds of its return from an absence of ten, it steps to 10.4 to 10.9: the file holds the old state and the fetched one together, and keeps that size.

| option | why not |
|---|---|
| 0.3's rule as it was. | It fails healthy runs, by which quarter a catch-up falls in. |
| Have the store shorten its file. | The fetched state lies at the file's end, so that frees nothing until merges have moved it, and freeing blocks holds up the log's syncs. |
| Follow each wipe with a long absence. | The old rule would pass, but from the higher level: a leak would be caught at 13 MiB. |
| **0.3's rule for every replica, after taking off that one step.** | Built. Only in a life that began with a wipe, only the largest step, only within five seconds of the replica's own return, and not above the first half's largest folder. |

| growth of a wiped replica's file from 10.4 MiB | 0.3 failed it at | 5300 | now |
|---|---|---|---|
| with time or traffic | 11.4 | 12.0 | 11.4 |
| in several catch-ups | 11.4 | 12.0 | 11.4 and the largest step, at most 12.0 |
| in one catch-up | 11.4, as it did healthy ones | 12.0 | 12.0 |

The last row is what health looks like, so no rule on sizes that can pass is stricter there. The other files keep their own gauge, which 0.3 lacked.

**The run.** Twelve minutes of 4a39a058, at 5,000 commands a second with a fault every 12 s, on three cores: none of 3.6 million requests failed, 193 checkpoints agreed, and every gauge was level. No folder's median grew by over 3.1%, so that run needed no step taken off. No hour has been run.
