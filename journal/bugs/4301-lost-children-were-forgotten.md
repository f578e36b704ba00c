# 4301. Lost children were forgotten

**Who found it.** The first case [was known](3708-a-restored-parent-took-its-child-for-lost.md). An independent check of the operator's tools found the others.

**How it showed.**

- After a parent was restored, `split --child-lost` stopped nobody. The old child came back, and granted budgets that its successor had granted too.
- So did the first child after a second `--child-lost`.
- A parent that was restored from before a `--child-lost`, beside the living child, could never end its split.

**The cause.** A parent knew of one child for its frozen slots. A replacement overwrote that, and a restore erased it, so that a drill could not stop the real one.

**The mend.** In format 9 the ownership lists the former children until the release, and each new child fences them all. A restore moves the child to that list, which no edge is told of. Such a fence has only the cluster's half of the name, since a backup lacks the other.
Nothing tells a drill from a real restore but the operator. So a restored parent replaces its child only if `--child-http` names the addresses in the backup, and its refusal says what that will do.
`restore --beside` now takes from the child's backup which child has the slots, and whether it has been released.

**What stays.** A child that is itself restored or promoted in an unfinished split has a name that its parent never learns.

**The tests.** `groups.TestARestoredParentStopsItsLostChild`, `TestEveryLostChildIsStopped`, `TestAParentIsRestoredBesideTheSuccessorOfItsChild`.

**The cost.** A drill can no longer replace a child. It must restore that too.
