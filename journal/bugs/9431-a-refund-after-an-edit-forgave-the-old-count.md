# After an edit to a bucket, a refund of 1 forgave the old rule's whole count

**Found by** an independent check of the mends behind Envoy. Version 0.4 did not have it.

**How it showed.** 900 of 1,000 a day were used. One edge loaded a bucket of 10 a minute, and refunded a hit. An edge with the old rule then admitted 990 more.

**Cause.** A small bucket is carried only its burst. So that the next carry would not [take the refund back](9813-an-edit-took-refunds-back.md), the former key was refunded all the rest of its count too. But other edges still go by that key.

**Mend.** The former key gets the refund, and no more.

**Cost.** Under such a bucket the next carry can take the refund back, until the bucket has had time to fill once (K130). That errs by a refund, and not by a day's limit. To be exact, a visitor would need a third key, which says what has been carried.

**Tests.** `envoy.TestARefundAfterAnEditGivesTheOldRuleBackNoMore`. In `TestARefundAfterAnEditIsNotTakenBack`, the cases with a small bucket now expect K130.
