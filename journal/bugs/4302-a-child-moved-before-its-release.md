# 4302. A child moved or split before its release

**Who found it.** An independent check of the operator's tools.

**How it showed.** `split` was killed after the cede. The child's voters were changed, and `--child-lost` then replaced it while it served: a balance of 40 was 100 again. Or the child was split and then lost, and its successor got the living grandchild's slots.

**The cause.** A parent knows its child's first members and first slots. Only the parent was kept from changing during a split.

**The mend.** In format 9 a child begins as provisional, and refuses to split or to change its voters. After the parent's release, `split` lifts that by a step in the child's log. If a restore has left only the child waiting, `split --child-http` takes that step alone.
A check in the tools would not do, since a spare changes the voters with none.

**The tests.** `groups.TestAChildNeitherMovesNorSplitsUntilItIsReleased`, `TestAChildThatIsRestoredFromBeforeItsReleaseIsReleasedAgain`. The simulator's splits take the new step.

**The cost.** No spare heals a child until its split has ended, and `split` needs the child once more at its end. Format 8 keeps the bug.

**What was wrong first.** An independent check of the mend found two holes. A restored child was provisional with no sign of it: `status` now says so, and a restore beside its parent lifts it. And a parent that was restored beside a grandchild still gave that one's slots away: `slot.TestARestoredParentGivesNoSlotOfAGrandchildAgain`.
