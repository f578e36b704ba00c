// Package tracelog writes the lines of --log-level trace, which tell each step that a
// replica takes: what it applies, where it cuts its state, and every unusual turn of events.
//
// The simulator judges a replica by reading these same lines. So a replica needs no
// callbacks for tests, and the code that is simulated is exactly the code that is released.
package tracelog

import (
	"context"
	"log/slog"
)

// Level is below debug, since a busy replica writes thousands of these lines a second.
const Level = slog.LevelDebug - 4

// These messages come with attributes, which are listed in their order.
// Any other message has none, and tells of a path that is seldom taken.
const (
	// Resumed says that the state is now that of a cut: base.
	Resumed = "loaded the saved state"
	// Founded (cluster): at the barrier that it has just passed, the replica has become a voter of the child of that name.
	Founded = "founded a child"
	// Proposed says that this replica has proposed a batch of commands: batch.
	Proposed = "proposed a batch"
	// Guessed says that a coordinator keeps a late stamp, since nobody can say whether it was answered: batch.
	Guessed = "kept a late stamp for a proposer that is gone"
	// Applying says that chosen commands go to the executor: commands, fast.
	Applying = "applying chosen commands"
	// Applied says that the executor has applied some, and how large the state now is: size.
	Applied = "applied commands"
	// AtBarrier says that the executor has applied a barrier. The reader may use the machine until it returns: machine.
	AtBarrier = "applied a barrier"
	// Passed says that a barrier goes to the executor: base, barrier.
	Passed = "passed a barrier"
	// Cutting says that the state is being saved, perhaps between barriers: base.
	Cutting = "cutting the state"
	// Merged says that a checkpoint is complete: base, digest.
	Merged = "merged a checkpoint"
	// Drafted says that a runner has run a call, and will propose its commit: call, commit.
	Drafted = "drafted a commit"
	// Probed says that a proposer reads the names of a command for which it may lack room: read.
	Probed = "probed a command's names"
	// Late says that a founder has found its cluster founded without it, and doubts its disk.
	Late = "came late to the founding"
	// NewGeneration says that the hypervisor has resumed the machine from a snapshot.
	NewGeneration = "was told of a snapshot"
	// Panicked has the panic of the state machine.
	Panicked = "had its machine panic"
)

// Log writes lines at Level. The zero Log writes nothing.
type Log struct{ logger *slog.Logger }

// New returns a Log that writes to a logger if that takes Level. It asks only once, so
// that a line which nobody wants costs a single comparison.
func New(logger *slog.Logger) Log {
	if !logger.Enabled(context.Background(), Level) {
		return Log{}
	}
	return Log{logger}
}

// On reports whether lines are written. Ask it before making an attribute that allocates.
func (l Log) On() bool { return l.logger != nil }

// Print writes a line.
func (l Log) Print(message string, attrs ...slog.Attr) {
	if l.On() {
		l.logger.LogAttrs(context.Background(), Level, message, attrs...)
	}
}

// NameLevel is a ReplaceAttr for slog's handlers, which would otherwise call the level "DEBUG-4".
func NameLevel(_ []string, a slog.Attr) slog.Attr {
	if a.Key == slog.LevelKey && a.Value.Any() == Level {
		return slog.String(slog.LevelKey, "TRACE")
	}
	return a
}
