package frames

import (
	"github.com/tallyhouse/tallyhouse/internal/base/wire"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
)

// After a reboot a replica needs every peer's word: a grant, or that its disk is lost. It asks those that it
// cannot reach through all the others, who pass the frame on unchanged. Nothing else goes that way, so the
// coordinator of such a start must be in touch with everybody itself.

// Detour is a frame's body that goes from one replica to another through a third.
type Detour struct {
	From, To int
	Purpose  Purpose
	// Ticket was drawn by the asker since it started, and comes back with the answer. So a word
	// that has waited at the third since before then is never taken for news.
	Ticket uint64
	// Protocol is nil for PurposeLost.
	Protocol *paxos.Frame
	// Whole is the frame as it came.
	Whole []byte
}

type Purpose int

const (
	PurposeRequest Purpose = iota
	PurposeAnswer
	// PurposeLost is the answer of a replica whose disk is empty, damaged or old.
	PurposeLost
	purposes
)

func readDetour(r *wire.Reader, whole []byte, decoder *paxos.Decoder) (m *Detour, err error) {
	m = &Detour{From: r.Below(paxos.MaxReplicas), To: r.Below(paxos.MaxReplicas), Purpose: Purpose(r.Below(int(purposes))), Ticket: r.Uint(), Whole: whole}
	if m.Purpose != PurposeLost {
		m.Protocol, err = decoder.Frame(r.Take(len(r.Rest())))
	}
	return m, err
}
