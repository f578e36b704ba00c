# 903. Deleted keys kept the bounds up

**How it showed.** After `FLUSHALL` of 180 MB in a quiet cluster, a replica with a lower `--max-memory` stopped at every start, for keys that were long gone. So it did if they had expired.
With a lower `--max-disk` it took minutes to start. Found by a tester, on real processes.

**The cause.** A start loads the saved state before it replays the log. That state was saved again only when enough log had been written, and to delete keys takes next to none.

**The mend.** The saved state follows the keys down (`replica/saved.go`). A delta is due when they have shrunk by a sixteenth since the last cut, which is less than a load may borrow. A checkpoint is due when they have halved.
A replay that would have to save more keys than all of `--max-disk` holds now stops at once, and says to raise that. It used to merge them all for each delta.

**The tests.** `replica.TestTheSavedStateFollowsTheKeysDown`, for keys that are deleted and for keys that end, and `TestAReplayDoesNotSaveKeysThatAreBeyondTheBound`, with planted bugs in `saving.patch`.

**The cost.** A store that shrinks writes some deltas sooner, and one more checkpoint for each halving. A replica that is stopped before it has saved the deletions still needs its old bounds for one start.
