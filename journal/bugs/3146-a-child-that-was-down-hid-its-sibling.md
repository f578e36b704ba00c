# 3146. A child that was down hid its sibling

**Who found it.** An independent check of the mends of groups.

**How it showed.** An edge that started while a listed child was down did not find an unlisted one.

**The cause.** The mend of 3103 took the silent group for any child's successor.

**The mend.** A group at one child's addresses is not taken for another.

**The tests.** `route.TestAChildIsFoundWhileItsListedSiblingIsDown`.

**The cost.** A listed child that has moved, and is down, still hides the others.
