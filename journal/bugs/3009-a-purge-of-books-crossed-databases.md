# 3009. A purge of books crossed databases

**Found by** an independent check of the guards.

**How it showed.** `TH.PURGE BOOKS` in database 1 deleted the books of database 0, which `TH.BOOKS` had not shown. The usage left the invoice, and the allowance was granted again.

**Cause.** A listing of records covers every database. `TH.BOOKS` filtered it, and the purge did not.

**Mend.** The front end purges only the books of the connection's database, in every format. Holds and ids stay as they were: their purge removes just what `TH.LIST` shows.

**Test.** `TestPlansAndBooks` required the old count of two. It now requires one, and that the other database's use still counts.

**Cost.** To purge every database takes a `SELECT` for each.
