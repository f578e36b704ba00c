# 3109. A paused child was taken for a lost one

**Who found it.** An independent check of groups.

**How it showed.** `split --child-lost` undid a debit that a paused child had acknowledged. That child woke, and served the same keys to its own clients.

**The cause.** The tool refused only while the child served, and nothing fenced the child afterwards.

**The mend.** The tool refuses while any of the child's replicas answers as such, or takes connections without answering.
A child that is cut off cannot be told from a dead one, which is why the flag exists. So the new child deposes the old one as promoted followers do, also after a restart.

**What stays.** Until it is reached, a child that was cut off serves the edges on its side of the cut.

**The tests.** `groups.TestAChildThatIsPausedIsNotLost`. `TestTheKeysOfAChildThatDiesGoToAnother` now requires the old child to stop, where it let that run on.

**The cost.** The new child's replicas keep calling the old addresses.
