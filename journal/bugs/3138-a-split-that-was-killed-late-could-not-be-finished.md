# 3138. A split that was killed late could not be finished

**Who found it.** An independent check of the operator's tools.

**How it showed.** `split` was killed while the parent freed the room. The same command then failed, and one without `--to` made a second split, onto the standby.

**The cause.** After the release nothing in the state said that the command had not ended.

**The mend.** The release keeps the child's first members, and a last step clears them once the lists have been printed. A run that finds them only finishes that split.
To go by whether the parent is still freeing would miss a run that comes later, and mistake one that comes just after a restart.

**The first case** runs `split` twice more, and so still ends with a second split. Either run alone finishes the first.

**The tests.** `groups.TestASplitThatIsKilledAfterItsReleaseIsOnlyFinished`.

**The cost.** One more barrier. A voter of 0.2 clears the members at the release, as before.
