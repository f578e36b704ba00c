# `split --undo` said that nothing had changed after the keys had left

**Who found it.** An independent check of the operator's tools.

**How it showed.** `split` was killed after the release. `--undo` exited with 0, in the words of a real undo. An operator who then gave the followers back lost 100 of 200 customers.

**The cause.** It refused only at the ceded stage, and took the settled one for "nothing has been changed".

**The mend.** It succeeds only if it has taken a step back, or if no split has ever given the group slots or taken any. Otherwise it fails, and says which slots went. It cannot know whether the last split, even a finished one, is the one that the operator means.

**What it costs.** In a group that has been in a split, a second `--undo` fails, and so does one after a run that had taken no step.

**The test.** `groups.TestUndoFailsOnceTheSlotsHaveLeft`.
