# 3512: An export overstated a sliding window

**Found by** an independent check of the operator's tools.

**How it showed.** `export` said 901 for a sliding window in which 1 counted.

**Cause.** It printed the sum as of the key's last charge.

**Mend.** It asks `quota` what counts at the backup's clock.

**Test.** `TestAnExportLeavesOutWhatASlidingWindowNoLongerCounts`.

**Cost.** Not measured.
