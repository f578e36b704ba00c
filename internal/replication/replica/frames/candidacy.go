package frames

import (
	"github.com/tallyhouse/tallyhouse/internal/base/health"
	"github.com/tallyhouse/tallyhouse/internal/base/wire"
	"github.com/tallyhouse/tallyhouse/internal/replication/rejoin"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
)

// This file has the frames that prepare a change of members.

// Invitation asks a process whether it could vote in a plan. Until all have answered once, that has only their addresses.
type Invitation struct{ Plan roster.Roster }

// Candidacy is the answer.
type Candidacy struct {
	roster.Member
	NotReady health.Reason
	// Barred means that its certificate is a follower's.
	Barred bool
	// Key is that of the plan for which it has opened links, and Unreached are the voters there to whom it has none yet.
	Key       uint64
	Unreached rejoin.Set
}

func (m *Candidacy) Write(w *wire.Writer) {
	m.Member.Write(w)
	w.Bytes([]byte(m.NotReady))
	w.Bool(m.Barred)
	w.Fixed(m.Key)
	m.Unreached.Write(w)
}

func readCandidacy(r *wire.Reader) *Candidacy {
	return &Candidacy{roster.ReadMember(r), health.Reason(roster.ReadWord(r)), r.Bool(), r.Fixed(), rejoin.ReadSet(r)}
}
