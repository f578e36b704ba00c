# 3603. An old edge purged every database's books

**Found by** an independent check of the guards, as the rest of [3009](3009-a-purge-of-books-crossed-databases.md).

**How it showed.** `TH.PURGE BOOKS` through an edge of 0.2 deleted the usage of other databases, in any format.

**Cause.** That edge lists all databases and deletes what it finds. Nothing tells a replica which database was meant.

**Mend.** This release sends each deletion inside a transaction, which replicas of 0.2 take too. The native front end refuses a bare one with `NOPERM`. An `ERR` would not do, since the old edge passes over that in silence.

**Test.** `native.TestAnEdgeThatWouldPurgeEveryDatabasesBooksPurgesNone`.

**Cost.** An edge of 0.2 can purge no books through an upgraded replica, even in a store with one database. Through a replica of 0.2 it still purges all.
