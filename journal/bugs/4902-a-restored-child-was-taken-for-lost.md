# 4902. A restored child was taken for lost

**Found by** an independent check of the operator's tools. [4301](4301-lost-children-were-forgotten.md) had left it open.

**How it showed.** A child was restored on other machines before its split had ended. `split --child-lost` neither saw nor stopped it, and both granted from one budget.

**Cause.** A provisional child must stay where its parent can find it. A restore or a promotion gives it a name and addresses that the parent never learns.

**Mend.** Such a copy is not ready, with the reason `unreleased`, and refuses every command until `split --child-http` has had the parent release the slots and has confirmed that.
The parent releases them to one child only, so a copy of one that it has replaced never serves. `backup --alone` still saves it.
Nothing new is stored: a provisional child cannot change its voters, so only a restore takes it to epoch 0.

**Not taken.** `restore` could refuse such a backup. But the parent must not free its keys before the child has saved them, so it would have to take an operator's word for that.

**Tests.** `groups.TestARestoredChildServesNothingBesideItsSuccessor`, `TestARestoredChildServesOnceItsSplitHasEnded`. `TestAChildThatIsRestoredFromBeforeItsReleaseIsReleasedAgain` now expects `status` to fail until the release.

**Cost.** A child whose backup or standby is from before the end of its split needs its parent, running or restored, before it serves. That holds for a drill too. If the parent is lost with no backup, the keys can only be exported.
Format 8 has no provisional children, and keeps the bug: `TestARestoredChildIsNotTakenForLostInFormat8`.

**What was wrong first.** An independent check of the mend found three things.

- The copy answered listings and counts from its old keys. It now refuses them, in the same test.
- A split that had ceded in format 8 kept the bug after `activate 9`. That is now refused until the split has ended. A child that is activated by its own addresses alone, or restored into format 9, still does not know that it is provisional.
- A backup of the whole store fails while a child is unreleased. That stays, and the test requires it: the copy may be of a child that has been replaced, and a schedule would then save old keys with no sign of it.

A later check showed that such a child still went on with a `SCAN` from an earlier cursor. It now refuses every page, and `TestARestoredChildServesNothingBesideItsSuccessor` sends one.
