# 3713. What stays open with groups

Each of these was thought through, and nothing was built. Each has a test that expects it.

**An edge without the store's name waits for most groups.** Take a list of two groups, of which one is silent. The other may be the store's own, or [another store's by mistake](3110-a-starting-edge-charged-another-store.md). The edge hears the same in both cases.
To serve it breaks P127 in the second, and to wait breaks P126 in the first. A wait loses nothing, and `--cluster` ends it.

**A Go client behind an edge dates its ids by the groups' median time.** The date is part of what makes two copies of a numbered command alike, so an edge cannot convert it. The client would need the map of the slots and each group's time, or the date must leave that identity.
It takes a group in which most clocks are wrong.

**A stall of over 0.4 s gives `UNKNOWN`, also to the start of a pipeline.** Replies come in order, so any longer wait is one for the other groups' keys too. A pipeline's first commands look just like a gateway's. A longer limit would break P126.

**A withdrawal needs every group,** since it has no key. It would need a slot in its frame, or an edge that remembers which group refused.

**Scripts with undeclared keys go one at a time.** They could be ordered by slot, but not while a split only counts, and one without keys must wait for all. The gate's queues cannot express that.

**A hold on a long key that was open at a split cannot be forgotten.** Its record has only a hash of the key. To look for the key would make `TH.FORGET` depend on commands that it is not ordered with.
