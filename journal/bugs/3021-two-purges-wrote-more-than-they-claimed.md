# 3021. Two purges wrote more than they claimed

**Found by** a review of the design.

**How it showed.** `TestCleanupIsInvisible -seeds 600000` failed within seconds.

**Cause.** A release names one key, but rewrites a record that may have 64. A deletion of books was counted as that of a key.

**Mend.** `MaxChangeBytes` counts both, in every format.

**Test.** `TestPurgesChangeNoMoreThanTheyClaim`.

**Cost.** A release claims 3.5 KB until it has run.
