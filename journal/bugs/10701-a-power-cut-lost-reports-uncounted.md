# An edge's power cut lost its last reports, uncounted

**Found by** the design of [waiting reports on a disk](../9411-waiting-reports-on-a-disk.md), which left it open as K200.

**How it showed.** A copy of an edge's folder from before its first save, opened under another boot, had no report and a count of zero. Nothing was logged, and no alert fired.

**Cause.** Reports and their count reach the disk up to a second after they come.

**Why no edge can keep them all.** A report is in memory before it is anywhere else, and the power can fail just then. Holding back the answer until a sync gains nothing: a cut sends no reset, so Envoy times out and does not repeat. For the same reason nothing can know how many were lost.

**Mend.** So the edge writes down beforehand that it may lose some. If its rules take reports, or once it has had one, it syncs a mark beside its files, and removes that at a clean stop. A process of another boot that finds the mark counts one loss as `unsaved`, which raises the alert, and logs when the edge last ran.

**Cost.** Three syncs at a start, and one at a stop. Every power cut of such an edge raises the alert, also if it was idle. The count is of cuts, and not of reports.

**Test.** `envoy.TestAPowerCutIsCountedThoughNoReportHadReachedTheDisk`. No machine's power was really cut.
