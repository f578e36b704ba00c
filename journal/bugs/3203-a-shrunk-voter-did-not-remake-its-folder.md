# 3203. A shrunk voter did not make its folder again

**Who found it.** An independent check of changes of members.

**How it showed.** Three voters were shrunk to one, and its folder was deleted. It exited, and every key was gone. After one restart it would have written them again.

**The cause.** The folder was told once, as it was opened, whether it was the only copy.

**The mend.** It asks each time. See [3230](../3230-what-follows-from-a-seat.md).

**The test.** `standby.TestAVoterThatIsLeftAloneOutlivesTheDeletionOfItsFolder`.

**The cost.** None: it asks only once the folder has gone.
