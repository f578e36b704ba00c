# 3531: A promotion erased a newer copy

**Found by** an independent check of the operator's tools.

**How it showed.** A follower caught up from a lone survivor. `promote` then took another follower's older file, and erased the only copy of a debit.

**Cause.** It went by the follower's record, which is renewed only while a voter serves.

**Mend.** It replays a copy of the folder, as a salvage does, and goes by that.

**Test.** `TestAPromotionGoesByTheFollowersLogAndNotByItsRecord`.

**Cost.** A promotion takes about a salvage longer, and needs the same room beside the file. Not measured.
