# 3507: Backups in S3 replaced and removed each other

**Found by** an independent check of the operator's tools.

**Names.** Two backups that began in one second got one name. Both reported success, and the slower upload won, though it was older. Nothing reserved a name.
A process now puts an object of a random name in the folder, lists the folder, and goes on only if it is alone there. A download also compares each file with the digest in `contents.json`.

| other option | why not |
|---|---|
| A random part in the name | 0.2 would pass such backups by, and restore an older one as the newest. |
| `If-None-Match` | It is recent in Amazon's S3, and a service that ignores it would fail in silence. |

**One group.** A backup with `--alone` counted as the store's, so `--keep 1` removed the others, a schedule skipped its turn, and `export` gave a part of the keys. Backups are now counted by the slots that their contents name.
The prefix alone means the newest of the whole store. A salvage, which may be older than any, takes no `--keep`.

**Read against Amazon's pages.** A listing shows every write that has ended, on which the names rest. A read of an archived object fails with `InvalidObjectState`, which must not stop later backups.
A deletion in a bucket with versioning frees nothing, which the page now says. Everything was run on SeaweedFS only.

**Tests.** Two new cases of `TestArchives`.

**Cost.** Three more requests for a backup, a small read of each stored backup for a listing, and a second pass over a download. Not measured.
