# After an edit of a rule, refunds were taken back

**Found by** an independent check of the clients and connectors, by a model that had not written the code.

**How it showed.** A refund of 3 answered "remaining 3", and then nothing was admitted for the rest of the day.

**The cause.** The refund lowered the new count alone, and the next call raised it to the old again.

**The mend.** A refund goes to the former keys first. The other order would let a call in between raise the count again.

**The test** is `TestARefundOutlastsAnEdit`.
