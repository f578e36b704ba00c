package script

import (
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/eval"
)

// A script names its holds and ids only as it runs, and the draft then lacks them. It goes on as if
// they were absent, and so do the tasks behind it. What they do is thrown away, but each has found out what to read. The
// job is then read and run again at once. So a job takes two runs, however many tasks and names it has.
//
// Such a run may take a wrong turn, and name what a true one would not. Those guesses must not
// fail a script. So one that passes a limit starts afresh, and is then stopped at each name that is new.

// maxLateReads is how many holds and ids a script may use.
const maxLateReads = 16

// scouting is how a task stands in this.
type scouting struct {
	// lateReads counts the commands that have added to its reads.
	lateReads int
	// wary means that it guesses no more.
	wary bool
}

// noteReads adds what a script's command names to its task's reads, and reports whether the script may go on.
func (w *worker) noteReads(cmd command.Command) bool {
	t := w.task
	reads, grew := slices.Clip(t.reads).With(cmd)
	if !grew {
		return true
	}
	if t.lateReads == maxLateReads { // the name is not kept, so the next run is stopped by it too
		w.abortUnlessGuessing("ERR a script may use at most %d holds and ids, and must name the same ones each time that it runs", maxLateReads)
		return false
	}
	t.reads, t.lateReads = reads, t.lateReads+1
	if w.unread = true; t.wary {
		w.abort("ERR the script must run again")
	}
	return !t.wary
}

// abortUnlessGuessing is abort for a limit that the task's reads count against.
func (w *worker) abortUnlessGuessing(format string, args ...any) {
	if t := w.task; t.lateReads > 0 && !t.wary {
		t.reads, t.scouting, w.unread = eval.ReadsOf(t.command), scouting{wary: true}, true
	}
	w.abort(format, args...)
}
