package paxos

import "github.com/tallyhouse/tallyhouse/internal/wire"

// History is a stretch of a peer's log.
type History []message

// HistoryStart returns a log position from which the log holds every batch and
// extension that comes after the present base.
func (n *Node) HistoryStart() uint64 {
	at := n.log.at
	for _, l := range n.lanes {
		if len(l.slots) > 0 {
			at = min(at, l.slots[0].loggedAt)
		}
	}
	return at
}

// AppendHistory appends to a frame's body the records of a log group that help
// a replica whose base is the given one: batches, and later chosen extensions.
// It stops when the body has reached limit bytes, and returns the records left.
func AppendHistory(body, group []byte, base uint64, limit int) (longer, left []byte) {
	r := wire.NewReader(group)
	for len(r.Rest()) > 0 && len(body) < limit {
		whole := r.Rest()
		k, content := readEnvelope(r)
		if k == kindBatch || k == kindChosen && wire.NewReader(content).Uint() > base {
			body = append(body, whole[:len(whole)-len(r.Rest())]...)
		}
	}
	return body, r.Rest()
}

// History parses what AppendHistory gathered, and keeps slices of it.
func (d *Decoder) History(body []byte) (History, error) {
	return d.readMessages(wire.NewReader(body))
}

// StepHistory takes in a peer's history and learns from it. It reports false
// if it could not use all of it, for want of room or of what went before.
func (n *Node) StepHistory(from int, h History) (complete bool) {
	for _, m := range h {
		switch m := m.(type) {
		case *Batch:
			n.receive(from, m, true)
		case *chosen:
			n.hearChosen(m)
			for n.learnClassic() && n.base < m.index {
			}
			if n.base < m.index {
				return false
			}
		}
	}
	return true
}
