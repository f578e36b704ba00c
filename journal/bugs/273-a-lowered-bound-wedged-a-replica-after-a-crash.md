# 273. A lowered bound wedged a replica after a crash

**How it showed.** A replica crashed with megabytes of unsettled batches, and was started with a `--max-disk` whose whole log was hardly larger. It stayed behind for good, and a majority that needed it never answered. [Entry 65](../65-a-lowered-bound-and-unseen-commands.md) foresaw this.

**The cause.** To free any log, a replica must first restate what is unsettled, and there was no room for that.

**The mend.** A start that finds its log beyond the bound, and a restatement of over a quarter of it, opens the folder again with a log of eight times that restatement. The old bound allowed more. Once it has joined and little is unsettled, it opens the folder with its own bound, and shrinks as usual. Each start works this out afresh, so another crash does no harm.

**The test.** `sim.TestABoundCanBeLoweredAfterACrashUnderLoad`.

**The cost.** Such a start loads its state three times, and refuses commands for a moment after it has joined. Not measured.

A lane also passed its cap by its last command, which [has an entry of its own](661-a-lane-passed-its-part-by-its-last-command.md).

**The attack.** Somebody else tried 24 such crashes, in clusters of one, three and five, with writes through every replica, and with up to three more crashes while the log was borrowed. None wedged a replica, but [starting only a bare majority did](663-a-peers-old-batches-filled-a-lowered-log.md).
And in eight the unsaved changes passed their new room, by up to 2 MiB: an extension that was chosen under the old bounds is applied whole, and no cut can fall inside one. [Entry 900](900-lowered-bounds-were-passed.md) mends that, and replaces the borrowing.
