# Removing a value's own rule forgot its count, a second time

**Found by** the [undoing of its first mend](9430-removing-one-values-rule-refused-the-others.md), which left it open as K111.

**How it showed.** Ann's rule of five a week was removed, and everybody's allowed five a day. She got ten.

**Cause.** Nothing told the wider rule of the narrower that had gone. The first mend wrote that into the wider rule's record, and so applied it to every value.

**Mend.** An edge keeps the rules from before a reload that removed any, and asks them whether a descriptor was a removed rule's. Only then does it get that rule's key as a former one, with the usual carry and mirror. Nothing is stored, so no other value and no other edge is touched. The edit is dated at the reload. To date it at the first call would have let an idle edge carry the old count again, hours later.

**Cost.** While a removed rule's counts may matter, each call in that domain matches a second tree in memory. That was not timed. A domain from which nothing was removed pays one comparison. The last three such reloads are kept.

**What is left.** An edge that starts after the removal has only the file. The store would have to list each wider rule's removed exceptions with their values, and somebody would have to write that list when all edges restart with the edit, and none sees both files. So every exception would have to be listed while it lives. That was not built, and K111 stays for restarts.

**Tests.** `envoy.TestACountOutlastsTheRemovalOfItsOwnRule`, which was expected to fail, and the two after it. `TestRemovingAValuesOwnRuleTouchesNoOtherValue` still passes.
