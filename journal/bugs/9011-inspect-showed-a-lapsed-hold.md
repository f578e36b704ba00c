# 9011: TH.INSPECT showed a hold after its lapse

**Found by** an independent check that followed up [5104](5104-one-keys-books.md).

**How it showed.** After `GET` had shown a budget back, `TH.INSPECT` showed the same hold's allowance as held, for up to a second.

**Cause.** It went by the agreed clock, since a key with only books has no record in which to note that the lapse was seen.

**Mend.** In format 11 it runs as a write if it meets such a lapse, and leaves the time on the key, as a `SPEND` of 0 does. For a missing key that is a record until the next barrier, which is smaller than what the lapsed hold has paid for its draw.

**Cost.** A second round for that one read.

**Test.** `TestInspectionShowsTheLapseOfAHeldAllowanceAtOnce`.
