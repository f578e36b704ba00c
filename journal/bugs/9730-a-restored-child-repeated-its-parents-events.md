# A restored child repeated its parent's events

**Who found it.** An independent check of the mends to the operator's tools.

**How it showed.** After `restore --child`, a consumer got the events from before the split again under new ids. It never got the lost child's, and `dropped` was 0.

**The cause.** [That flag](9703-no-backup-restored-a-new-group.md) kept the feed's records, which a real child forgets at its split.

**The mend.** The restore leaves them out, and begins the feed with a gap, as [a lost child's successor](9611-a-lost-child-hid-lapses-from-the-feed.md) does.

The same check read that such a child lost `Succeeds`, and so the place in a listing of an earlier child that it had replaced. It now takes that from its parent's record. That was never seen on running processes.

**The cost.** A consumer is told `dropped` once.

**The tests.** `groups.TestARestoredChildRepeatsNoEventsAndSaysThatSomeAreMissing`, `slot.TestARestoredChildKeepsThePlaceOfTheLostOneThatItSucceeded`.
