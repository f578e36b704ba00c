# After `--child-lost`, a listing skipped a healthy group

**Who found it.** An independent check of features that had not been tried together.

**How it showed.** Two splits overlapped, and the first one's child was replaced during a listing. Of 8,000 customers that lacked about 510, and had as many twice.

**The cause.** A cursor has a group's number, and children are numbered by their births. The successor was born after the other split's child, so the two swapped numbers.

**The mend.** From format 11, a successor's ownership, and its parent's, record the birth of the first child that it succeeds. Numbers go by that, so scans, books, purges and flushes are mended too.

**What was not chosen.** A scan's cursor has no bits to spare for a hash of the order. And the successor cannot keep the old birth, since that is what tells it from the child that it deposes.

**What it costs.** Version 6 of the frames. Edges and Go clients of 0.4 could not read the new field, so they are not sent it, and number the groups as before. Sessions still tell groups apart by birth, so that all versions agree on that.

**The tests.** `groups.TestAListingGoesOnInTheSuccessorOfALostChild` and `slot.TestASuccessorKeepsItsNumberAndOlderClientsAreNotTold`.
