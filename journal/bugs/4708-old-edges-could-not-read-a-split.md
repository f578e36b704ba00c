# 4708. Old edges could not read a split

**Found by** an independent check of the mend in [4302](4302-a-child-moved-before-its-release.md), which caused it. In every split in format 9, an edge of 0.2 logged a malformed message, and dropped its links to the child.

**Cause.** The greeting left out the new fields of an ownership, and later news of the slots did not.

**Mend.** The one function that screens an ownership for a client leaves them out.

**Test.** `TestNoClientIsToldThatASplitIsUnfinished`. **Cost.** None.
