# 3705. A read of one busy key got `CROSSSLOT`

**Who found it.** An independent check of a recorded load.

**How it showed.** With groups and no fault, 44% of the `EVAL_RO`s of 16 busy keys got `CROSSSLOT`, though each had one key.

**The cause.** Reads that a write has overtaken go on by a glance, which is one commit for all of a user's. The group judged that as one command, and each read got its refusal.

**The mend.** In format 9 a group takes a glance at any keys that it owns. In format 8, and while a split is planned, only calls of one slot share a glance.
That rule alone would be simpler. But a user has one glance at a time, so each busy slot would cost all its scripts a round trip.

**The test.** `groups.TestReadsOfBusyKeysInSeveralSlotsDoNotCrossSlots`.

**The cost.** That round trip in format 8. It was not measured.
