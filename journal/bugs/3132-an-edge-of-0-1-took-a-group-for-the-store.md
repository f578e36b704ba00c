# 3132. An edge of 0.1 took a group for the store

**Who found it.** An independent check of clients.

**How it showed.** `FLUSHALL`, `TH.FORGET`, `SCAN` and `DBSIZE` through it covered one group, with no error.

**The cause.** Its version of the protocol cannot tell it of slots, and replicas served it as any other.

**The mend.** A group that lacks some slots refuses such a client's listings, counts and `TH.FORGET`.

**The tests.** `native.TestAGroupForgetsNoIDForAClientThatKnowsOfNoOthers`.

**The cost.** None that was measured.
