package paxos

import (
	"errors"

	"github.com/tallyhouse/tallyhouse/internal/replication/rejoin"
)

// sentry checks what peers say against this replica's own past, and stops it for good if the two cannot
// both be true. It looks for copies (witness.go), resumed snapshots (rewound.go) and forks (fork.go).
type sentry struct {
	*shared
	learner *learner

	err error
	// joinedAt is the base that ended in this replica's Join.
	joinedAt  uint64
	testimony testimony
}

// ErrSuperseded ends a replica whose id another process has taken over.
var ErrSuperseded = errors.New("another process has joined the cluster with this replica's id")

// Err returns the reason why this Node has stopped, if it has.
func (g *sentry) Err() error { return g.err }

// admits acts on a frame's header, and reports whether the rest may be used.
func (g *sentry) admits(from int, f *Frame) bool {
	g.testimony.bases[from] = f.witness.Base
	if g.err != nil || !g.Believes(f.witness) || g.stopIfRewound(g.hasForgotten(from, f)) {
		return false
	}
	return true
}

// stopIfSuperseded stops this replica if the extension holds its successor's Join, and reports
// whether it has stopped. It must neither accept nor apply that: the successor would not know
// what it had gone on to do.
func (g *sentry) stopIfSuperseded(e *extension) (stopped bool) {
	var joined rejoin.Incarnations
	e.noteJoins(&joined)
	if own := g.self.Incarnation(); g.err == nil && own != 0 && joined[g.cfg.ID] > own {
		g.cfg.Trace.Print("saw itself superseded")
		g.err = ErrSuperseded
	}
	return g.err != nil
}
