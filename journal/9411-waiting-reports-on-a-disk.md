# Waiting reports on a disk

**The problem.** Reports that wait in an edge [were lost at a reboot](bugs/9410-a-reboot-lost-the-ends-that-waited.md). On a disk they outlast it, but the file may then be older than the last send.

| option | why not |
|---|---|
| Sync before each send | Every end is written down before its first try, so each would wait for the disk. Doing it only for those that have waited is cheap, and would charge budgets' reports after a power cut too. But a disk that lies, or is restored from a snapshot, would then charge them twice. |
| Sync the file of changes now and then | It is rewritten every few thousand changes, so each rewrite would need a sync under the backlog's lock. A torn tail would need checksums. |
| Give every budget's sum a name, and so a receipt | Sums merge while they wait, and an old file would have both names. Each receipt takes room for a week. |
| **An exact file that is never synced, and a synced copy that is never trusted** | Chosen. |

**How it works.** The file of changes is as it was, and its name has the machine's boot. In the same boot it is exact, so a kill costs what it did: nothing but budgets' reports that were on their way.
Ten times a second, a goroutine looks whether the sums that have had to wait have changed. If so it writes them whole, syncs, and renames. No call and no send waits for that, and an end that is answered at once is never in it.

After a reboot only that copy is read, and all of it may have been sent. An end runs with `IFOPEN`, or as it is if it came within 20 seconds. A budget's sum runs if a clean stop has given it a name. The rest are counted and logged as `unknown`.

**What it costs.** Writing down an end and its removal took 3 to 5 µs, and 12 to 14 µs at p99, on ext4 as on a tmpfs (two runs of 100,000 each, on a busy machine). A disk that stalls writes to its page cache would stall Envoy's calls on accounts, which was not tried.

**Other releases.** An edge also takes what 0.4 has left in memory, and removes it there, so a rollback finds nothing to charge again. Nor does 0.4 see the disk, so it charges nothing that waits there.
If no folder is named and the default cannot be written, the files go to memory as before, and the log has an error.
On real processes, three ends that 0.4 had left were charged once through an upgrade, a rollback and another upgrade. Three more were charged under another boot's name, and not again from an old copy of the folder 35 seconds later. No machine was really rebooted.

**What is left.** A power cut loses what had waited for less than about 0.2 seconds, or a second if tens of thousands wait. It is counted only if the count has reached the disk. Envoy ignores the answer to a report, so syncing before that answer would not close this gap: the power can fail before the sync.
