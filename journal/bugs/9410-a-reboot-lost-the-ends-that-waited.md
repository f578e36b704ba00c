# A reboot, or an emptied /dev/shm, lost the reports that waited

**Found by** two independent checks, of suspected losses and of what the code relies on.

**How it showed.** 20 ends waited in an outage. After a reboot, nothing was charged and nothing was counted. The same happened with no reboot once the files had been removed, as systemd-logind does at a logout.

**Cause.** The files were in memory on purpose, since a disk can come back with an older version, and its reports would be charged twice. And the edge went on writing to files that had been removed.

**Mend.** They are in `--reports-dir`, on a disk. [The decision](../9411-waiting-reports-on-a-disk.md) says how an old file is kept from charging twice. Files that are removed are made again within a tenth of a second.

**Cost.** An edge needs a folder, and in Kubernetes a volume. Ends write to the page cache of a disk, where they wrote to a tmpfs.

**Tests.** Those in `envoy/saver_test.go`, and `server.TestAnEdgeKeepsWaitingReportsInItsFolder`.
The script that first showed [the silent alert](9408-a-lost-report-was-logged-wrongly-or-raised-no-alert.md) ages files in /dev/shm, and so has no verdict any more. It holds if it ages those in the folder.
