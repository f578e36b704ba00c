# 1681. One sync for a group

**The problem.** Since [135](bugs/135-a-garbled-sector-took-acknowledged-commands.md) every group took two syncs in a row: the ring, and then the tail file.
Under one sync, a last group with a bad page may be torn, or acknowledged and rotten. Nothing tells which, so it must be mendable.

**The plan that was not built** wrote the whole group a second time, into one of two slots. `metered` logs 145 bytes a command, so five replicas at 1.2 million a second write 870 MB/s, on a disk that does 1,300. Twice that does not fit.
But the plan's model asks only that one rotten page be mendable, and a page of parity does that for a group of any size.

One write and its syncs, p50 in µs, from a small C program on a busy machine with ext4 on a virtual disk. The forms took turns, 400 times each.

| | 4 KiB | 16 KiB | 64 KiB | 256 KiB |
|---|---|---|---|---|
| two syncs | 346 | 378 | 327 | 447 |
| one sync and no copy, which is unsafe | 169 | 180 | 170 | 256 |
| a whole copy in the ring's file | 190 | 207 | 197 | 344 |
| two copies in a file of their own, and the ring synced later | 176 | 192 | 187 | 352 |
| a copy in another file, both writes begun at once, two syncs | 268 | 275 | 251 | 379 |

So the slots must be in the group's own file, a second place in it costs about 25 µs, and a copy costs more from 256 KiB on.

## The design

`wal/slots.go` draws it. A slot is the tail twice, and the parity: three pages, or two for a group that fills none.

- **The slots borrow the last six pages of the file,** which are free until the log gets there. So no file changes its size, no bound changes, and format 7's writes are just the path with two syncs.
  The price is that the groups in those six pages take two syncs, the first of them three, and the first in the next file two.
- **The tail file says whether the slots count.** Without that, old slots beside a rotten tail file gave a shorter log, and so did zeroing the rest of a file. Now the first are ignored, and the second is damage.
- **The ring's last page is still written with each group, with its seal.** Leaving it out saves a page. But then readers need it from memory, and an old seal passes for the end once the tail file has rotted.
- **A start only turns the slots into a tail,** and the old recovery goes on from that. It finds the bad page in one more pass, because the slot has a sum of the pages' hashes.
- **An idle log writes an empty slot** after 50 ms, which puts its last group beyond doubt.

**The trap in recovery.** The old one writes a doubtful group again, since a failed sync leaves pages readable that never reach the disk. Now that group may have been acknowledged, and a second power cut could garble all of it.
Writing it a page at a time still loses it to one rotten page. A spare copy needs room and a second source. So a start drops the file from the kernel's cache, and believes only what the disk has.
It writes no sound full page again. If a kernel ignores that advice, a later start finds damage, and never a shorter log.

## Tests

The real code is run through every fate of every page in flight (old, new or garbled) at every operation, and then every page is rotted in turn. The same is done to the recovery from each of those, with the rot before it or after.
That is 585,000 starts, with no loss and no false alarm. Random runs add torn sectors and failed syncs. Six planted bugs are caught. With the real code so cheap to enumerate, no separate model was kept.
The fault suite's `garbleEndOfLog` read the log's end from the tail file, and now follows that to the slots. It garbles the same page as before.

## What it costs

Two syncs reported any damage to the last group. One sync mends one page, and takes two for a torn write, as two copies would if the same page of each rotted. A whole copy would outlast a run of bad pages in the ring, and parity does not.
That needs a power cut within 50 ms of the write, since the marker exposes it without a reboot. It is on the page of assumptions, and a lone replica keeps two syncs.
