# 3103. An edge went back to a replaced child

**Who found it.** An independent check of the leads in the core.

**How it showed.** An edge had the right list, and did not hear a promoted group for 0.4 s. It dialled the child's first addresses by itself, and served from the old group, or from a drill's copy there.

**The cause.** A parent names those addresses for good. The edge took a silent group of its list for no child, and anything with the right birth for the child.

**The mend.** It does not dial them while a silent group of its list may be that child. One that is needed to fill a gap in the slots cannot be.
At those addresses it takes only the cluster that the split founded. It takes a restored copy only if it has met the child there before, as it would for a listed group.

**The first case** waits for the new edge to be ready with one group of two. Since [3110](3110-a-starting-edge-charged-another-store.md) that takes `--cluster`.

**The tests.** `route.TestAChildsFirstAddressesAreNotUsedWhileItsSuccessorMayBeInTheList`, `TestACopyAtAChildsAddressesServesOnlyThoseWhoHaveMetTheChildThere`.

**The cost.** A restored child must be in the list of an edge that starts later. An edge that starts while two listed groups are down does not find unlisted children until one is back.
