# 5550: The operator's side of 0.4, tried by other routes

A tester who wrote none of it read the changed checks, and then mixed the new operator's and Envoy's mends on real processes.

## Are the changed checks as strict?

| check | verdict |
|---|---|
| The search of test/outside | **As strict.** "Held" still needs a whole order; merging and short cuts only prune. 150,000 random histories of 6 to 10 requests, with ids, holds and unknown outcomes, were also judged by trying every order with the same model. Two thirds had a reply doctored, and 26,633 were illegal. The verdicts all agreed. With a limit of 12 steps, which forces the later searches, the only other verdict was "undecided". They had no watch, pipeline or backup. |
| The rest of test/outside | Stricter. The excuses for formats 7 and 8 are gone, and the logs are read after each episode. |
| The soak's disk, as in 5300 | **Looser in one corner,** as that entry says: a wiped replica's state file may grow to the largest folder of the first half. The old rule failed sound folders there. Other files are judged more tightly, and a replica that is never wiped as before. Accepted, from reading alone. |
| test/faults | As strict. The alarm "to be saved are damaged" left the pattern, but that error begins with words that still match. The upgrade's witness of a wrong format used to be a lasting balance. It is now overwritten after half a second, and so leans on the sums of writes. No bug was planted to try that. |
| test/upgrade, and Envoy's fault tests | As strict. The load's rows are left out of the export's comparison, but have a bound on each side. |
| The simulator | **It was weaker, and is restored.** Replicas abstain only in format 7, where no plain seed begins any more. So the trial of false abstentions tried nothing, and four planted bugs were left to unit tests. That code still runs in a recovery. `TestFalseAbstentionsInFormat7` runs the trial there, and catches all four. |

*A wrong guess:* the first comparison showed 53 false "broken". The fault was in the comparing search, which let a read with no answer end a hold.

## What was broken

**Two groups could grant from the same budgets.** This was left by [5050](5050-no-service-in-old-formats.md), and 0.4 could reach it. Version 0.3 restored a parent of format 8 in mid-split. The child was restored elsewhere, and served. `split --child-lost` then said that it was done.

| option | |
|---|---|
| An assumption | There is no proof, since a refusal is always right. |
| Mark the restores of 0.4 in the stored slots | Version 0.3 could not read what `--keep-format` makes. |
| **Refuse in any parent that was restored into format 9.** | Built. A restore of such a parent into 10 forgets its former children, so that stays refused. |

The cost falls on a split of format 9 whose parent is restored with `--keep-format`, or promoted, and whose child is lost too. It is restored from its earlier backup into format 10, or uses 0.3.

**A withdrawn secret stayed in force.** A new file was told from a changed one by its inode. But ext4 gives a file that is removed and made again the same inode, so `install`, `cp --remove-destination`, and `rm` with `printf` could count as unfinished. The log warned of it. The time of birth now counts too, where Linux has one. To keep every file open would work anywhere, but takes a descriptor for each user.

**A store with groups could not be saved in an old format,** where the runbook asks for a backup before the activation. Its groups counted as unavailable. Only single clusters had been tested.

**A left report's command could have a visitor's `$(..)` or `;` bare,** and the changelog said to run it. Those are now escaped. The text log doubles the backslashes, which `redis-cli` refuses, so the guide says to undo that.

## What held

| tried | result |
|---|---|
| Two groups of the real 0.2, killed under load. One machine stayed dead, one lost its disk, and a follower stayed on 0.2. | The activation named that follower, and went through without it. Every acknowledged add and both open holds were there. The dead machine refused on 0.2, and caught up on 0.4. |
| `--keep 2` in a local S3 server and a nightly file, with one backup restored three times, twice at one address | Each was another cluster, and no backup was lost. |
| `--verify` of formats 1 to 9, from a file and from standard input, and of a split store's folder | All loaded. |
| A first split beside an unpinned edge or Go client, and beside a pinned edge of 0.3 | Refused. Pinned ones saw no error. A pinned edge refused a parent that was restored from before. |
| Secrets by Kubernetes' swap of links, by `sed -i`, and with a BOM and CRLF | Taken, and the old ones ended. |
| The real Envoy, with 120 visitors. The edge's links were cut, held, or lost their replies for up to 7 s, nine times. | All 16,094 served requests were charged exactly once, with costs of up to three billion. |
| Left reports, charged by hand, then moved by a split, then taken over by the next edge | Once each, also under a plan with three sources. |
| A 429 for a budget beside a rate limit; a key of 900 bytes at the gate | As documented. |

## Seen, and left

- A `hits_addend` such as `70.0` is lost loudly, but its line says `hits=1`. Only the error has the real text.
- With groups in an old format, an edge says that a group is not answering. Only `status` names the cause.
- The runner of planted bugs finds no test in test/groups, so these mends have none.

## Dead branches

Nothing is drafted in formats 7 and 8, so the drafts' branches for those are gone. The one in `IsGlanceWithin` stays, since the machine asks it in a replay.
Two tests of late commits had relied on format 8 drafting a `SET` with a life as timed. They now draft a hit on a window, with the same cases.
