# What two orders of one history found

internal/lab/agreement gives two machines one history in two legal orders. One also sweeps, saves, restarts and catches up. The earlier tests of this kind had keys of one byte, times of milliseconds, no conditions and no splits, and compared only what had passed a filter.

It uses only what `quota` exports, so it cannot see a machine's prices. A command's conditions therefore rely on random amounts, which tries more than a proposer would. A history takes about 25 ms of processor time.

## A condition on a key that a split has released

This one was new, and showed five times within the first 200 histories. A command in a tenant's share may rely on a record being there. If it is chosen after a split has released its key, then a replica that has freed the key refuses it, and changes nothing. One that has not goes on to `WRONGGROUP`, but first opens or prolongs the session, or stores `CROSSSLOT` as its outcome. So the states differ.

A released key now meets no condition. That needs no format: it is what 0.3 does once it has swept or restarted, and before that its replicas do not agree with each other. Judging the slot before the conditions would have changed format 9 for frozen keys too.

## Smaller ones

- **A feed that grew and shrank before its first event** left its head on some disks. Only a half-full feed is told to grow, so no cluster should have met it. The head is now removed whenever it is not saved.
- **An update dropped a held-up outcome** if its number had been withdrawn too, and after a load the withdrawal could answer for it. The command's own outcome now comes first, as it did in a live machine.
- **A late `TH.RESERVE` was parsed as a `TH.ONCE`.** It took its key's tenth byte for the length of an id, and depended on that id, with which it is not ordered. Format 9 still does, since a log must replay as it ran.
- **`command.Conflicts` missed a commit that only expects a plan.** The protocol has its own relation, which had it.

## The line that states may differ

One round of 0.3's check from outside logged it, and the line was lost. The released key can cause it, given tenants' shares, a split, and a command that is chosen two barriers late. Nothing shows that it did. With these mends, 60,000 histories found no other difference.

The test has no values over 3 KiB, no calendar but fixed periods, no format before 9, and nothing of the replica around the machine.
