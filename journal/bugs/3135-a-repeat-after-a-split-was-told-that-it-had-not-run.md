# 3135. A repeat after a split was told that it had not run

**Who found it.** An independent check of clients.

**How it showed.** A `TH.ONCE` on keys of two slots ran before a split. Its repeat got `CROSSSLOT`, and "the command did not run".

**The cause.** The router and the replicas looked at the slots before the id.

**The mend.** In a store that has grown from one cluster, the router leaves such a command to a group, since each has inherited the id. The replica looks that up before it refuses, and the receipt of a close too.
During a trial the refusal is logged, so there it takes format 9.

**The tests.** `groups.TestARepeatOverSeveralSlotsGetsItsReplyAfterASplit`.

**The cost.** One round trip for the refusal of such a command.
