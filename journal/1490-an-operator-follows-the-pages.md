# 1490: An operator follows the pages

The operating pages were followed on real processes, with TLS, the four users of deploy.md, two edges and a load that knows each reply beforehand: counters,
ids, holds, keys and ids of 150 ms, a tenant with room and one at its share. The previous release was the real 0.1.

## A polite stop left writes in doubt

Journal 1420 saw `UNKNOWN` for a write beyond a share while a replica stopped, and did not trace it. With 32 such writers on two edges and three replicas, it came 16 times in 60 stops, with edges of both releases.

A replica stopped in 10 ms. It told a client only by refusing a command or answering a ping, and a client pings once a second. So a client with nothing in flight there learned of the stop from
the closed connection. A copy that it sent just then was in doubt. Other writes hide that, since another replica runs them under the same number. A write beyond a share gets only
refusals, and those prove nothing about the lost copy.

| option | |
|---|---|
| A command that spends the number without running anything, as 1420 suggests | It would cover crashes too. But an outcome is found by number *and* fingerprint, so it needs a new command, and 0.1's clients would never send it. |
| Stay for longer than a client's longest ping | Over a second for every stop. |
| Close only the sending half | A client takes that for a broken link, and doubts its copies all the same. |
| **Say "not ready" unasked, and stay until three pings have come with no command between them** | 0 in 60 stops, with edges of both releases. A stop takes 150 ms, and 2 s if a client is frozen. |

A replica of 0.1 cannot be taught this, and a crash tells nobody. `TestUpgrades` now excuses those two cases alone.

## Also mended

- **A new cluster kept room for format 7's bids.** For its first seven seconds, one writer that sent a command at a time got 1,258 `TRYAGAIN`s, from 40% of a 16 KiB share on. Beacons from before the first Join
  counted as format 7's, and their senders then as silent. Three tests for "founded" were wrong before the base's format was used. The cluster's name and a base above zero both come before the Join.
  The agreed clock can still be zero after it, and that lost format 7's bids. After a real activation the room must be kept, which the guide now says.
- **`backup` into a pipe** that nobody read ignored the first signal, so `timeout` could not end it.
- **`backup` through a link** to a file that did not exist replaced the link with a local file.
- **`backup` with two of five addresses** recorded no lag, in silence, in a cluster that lagged by two hours.
- **Curly quotes** became part of a prefix, so a tenant's share covered no key. A rule's value had the same fault.
- **`vouch`**, with two disks lost and a third folder moved, said to start the lost ones on empty folders, after which the cluster still waits. It now gives the step that works.
- **The runbook** told the reader to empty a folder, and only in the next step when not to. It said that service returns at once with two bad disks, where it waits for `vouch`.

## What held

| tried | result |
|---|---|
| Upgrade, roll back, upgrade and activate, three times under load. Replicas were down, killed or emptied between steps, and in two runs one was killed as the activation began. | About 100,000 steps, with no wrong reply, and no key or id that ended early or late. The only errors were the `UNKNOWN`s above, at kills and at stops of 0.1. |
| 47 shares of 256 KiB, pressed by 14 writers with seven kinds of command, each through one fault: cuts both ways or one, of one replica or two, freezes, kills, and a crash of all. Half came after an upgrade. | At most 1.039 of the share, where 1.0625 is allowed. None of 23,314 acknowledged keys was lost. |
| 29 ways to name a backup's destination or source, with a reader that waited 13 s | Whole, or a clear refusal, but for the two above. |
| A lag of two hours, and restores from a pipe into 3, 7 and 1 replicas | Keys, holds, ids, buckets and settled names kept their lives to the second. |
| Two old folders with and without a reboot, another replica's folder, a copy of a running one, a moved one, and three old copies after 24 elections | Each rejoined, was refused, or waited for the operator. After the three old copies, a salvage of a sound folder had every acknowledged command. |
| Nine histories of wrong clocks: a minority or a majority an hour off, restarts, reboots of three, four or five, a new disk among them, and an upgrade during a lag | A key's life was never off by over 40 ms. |
| Restores and foundings with mixed releases or flags, in seven ways | Two formed one cluster. In the others the odd replicas exited and said why. Folders that 0.1 made are founded in format 8 if a 0.2 replica joins first, so deploy.md says to found with one release. |
| The ten users and rules files of 0.1's documents, 58 files as other programs save them, and 57 slips by hand | All ten load. The rest read alike or name the line, but for the curly quotes. A prefix with a comma or a space in it is still taken as written. |
| Under load: renewed certificates, a new authority, a new secret for the edges, shares raised and lowered, bounds raised and lowered, with 20 restarts. Then a salvage and a restore. | No request failed, once the cluster was seven seconds old. |

A wrong guess: `backup --salvage` called a sound log damaged. The tool had been built before a change to format 8, and the folder after it.

Not tried: a running systemd, and so the unit's access to `/dev/vmclock0`; over 256 elections; and real reboots, for which the markers were deleted.
