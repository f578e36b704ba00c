# 3006. A close after an outage counted twice

**Found by** an independent check of the known issues.

**How it showed.** After an outage of 40 s, a call of 400 counted as 800 in its bucket and its windows.

**Cause.** A lapsed hold was forgotten after 30 s, which pass while nobody can close.

**Mend.** A hold of format 9 is remembered until its limits have stopped counting it, for a day at most. Leaving outages out of the 30 s was rejected: an entry's end must follow from the agreed clock alone, and a barrier cannot rewrite millions of records.
The day bounds the room of abandoned calls. A close that comes later still counts twice in a longer window.

**Test.** `TestScripts/refunds`. One story of `TestScripts/joint` required the double count, and now requires the single one.

**Cost.** An abandoned hold with a daily window keeps its 200 bytes or so until that ends, and not for 30 s.
