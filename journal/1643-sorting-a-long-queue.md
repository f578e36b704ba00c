# 1643. Sorting a long queue

**Problem.** [A command that had waited for its key](bugs/1191-an-early-command-waits-behind-later-ones.md) joined the queue behind thousands of later ones, and its client heard nothing for seconds. Chains end that where they are used, but not at a replica, beside scripts or in format 7.

| option | verdict |
|---|---|
| Send nothing far ahead of a command that waits | Not built. A far cluster would get a few hundred commands in two round trips. |
| Put each late command at the front | Not built. It could pass a queued write to another of its keys. |
| Insert each by its tag | Not built. It moves the whole queue for every pack of replies. |
| **Sort by tag, once the queue is 250 ms long, and no more often** | Chosen. A quick cluster never pays for it. |

A transaction is queued under the tag of its last part that brought a new key, so the order of tags never lets it pass a write. Such a part must be within 1,024 commands of the first, or the silence would return.

In the test, 62 round trips of 64 gave no reply, and now no more than four in a row do. We did not repeat the run on real processes.
