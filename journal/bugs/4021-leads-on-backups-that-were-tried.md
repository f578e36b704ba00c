# 4021: Leads on backups that were tried

These came from independent checks, which had no time for them. Each was tried on real processes, unless it says otherwise. [4012](4012-a-file-that-was-cut-short-cost-the-whole-log.md) to [4014](4014-a-killed-backup-hid-a-later-one.md) have those that showed.

| lead | what happened |
|---|---|
| A salvage in a cluster's first second has the time 1970, and may spoil lives. | It has that time. Lives and holds were right after a restore, also one that moved the time forward. A rewind is refused. |
| Two releases would found two clusters from one file of format 7, by `promote`. | Followers of both refuse format 7, so there is nobody to promote. |
| A voter of 0.2 may choke on the word of a fence. | It is sent none, and learned of the fence once it was upgraded. Deleting the files from each voter in turn still ended the calls. |
| A lone replica's salvage may gain or lose commands under load. | In 30 kills, on folders of three releases, each counter lay between what was answered and what was sent. |
| One group's backup in cold storage may count as the store's. | By reading, one whose contents cannot be read is not counted. |
| In a roll back, a Go client once got `LOADING` where `OOM` was due. | Not seen again. By reading, a client passes a refusal on if it comes after the caller's patience has ended, as it may at a load of 200. The command has then not run. |
| `TestUpgrades` excuses `UNKNOWN` for `OOM` around a crash. | By reading, only in format 7 and for clients of 0.1, which cannot withdraw a write. An upgrade from 0.2 has no excuse. The simulator has a made-up later format. |
