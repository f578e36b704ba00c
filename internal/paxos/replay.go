package paxos

import (
	"fmt"

	"github.com/tallyhouse/tallyhouse/internal/wire"
)

// Replay takes in the log's group at a position, and keeps slices of it. It
// calls restated at each restatement.
func (n *Node) Replay(at uint64, group []byte, restated func()) error {
	records, err := n.decoder.readMessages(wire.NewReader(group))
	if err != nil {
		return err
	}
	n.log.at = at
	for _, m := range records {
		if r, ok := m.(*restatement); ok {
			if r.base > n.base {
				return fmt.Errorf("the log resumes at extension %d, but what precedes it ends at %d", r.base, n.base)
			}
			n.log.restated = true
			n.discardStream()
			n.tail = nil
			restated()
		} else if n.log.restated { // what precedes the first restatement is in the snapshot
			if err := n.replay(m); err != nil {
				return err
			}
		}
	}
	return nil
}

func (n *Node) replay(m message) error {
	switch m := m.(type) {
	case *Batch:
		if l := n.lane(m.Lane); l != nil && m.Position == l.taken()+1 {
			n.take(l, m)
		} else if l != nil && l.slot(m.Position) != nil {
			l.slot(m.Position).loggedAt = n.log.at
		}
	case *vote:
		if l := n.lane(m.lane); l != nil && l.slot(m.position) != nil {
			n.window.admit(l.slot(m.position).batch)
			n.appendVote(*m, l.slot(m.position))
		}
	case *streamDiscarded:
		n.discardStream()
	case *extend:
		if m.ballot != n.accepted {
			n.accepted, n.tail = m.ballot, nil
		}
		n.tail = n.beyondBase(append(n.tail, m.extensions...))
		if last := len(m.extensions) - 1; last >= 0 {
			n.acceptedThrough = acceptance{m.ballot, m.extensions[last].index}
		}
	case *chosen:
		if m.index <= n.base {
			break
		}
		if !n.continuesBase(m.extension) || !n.holds(m.extension, n.cfg.ID) {
			return fmt.Errorf("the log lacks what precedes extension %d", m.index)
		}
		n.settle(m)
	case *acceptorState:
		n.trusted, n.seen = m.trusted, m.seen
		n.reserved.merge(m.reserved)
		n.raisePromise(m.promised)
	case *progress:
		n.log.progress = *m
	}
	return nil
}

// continuesBase reports whether an extension read from the log could come next.
func (n *Node) continuesBase(e *extension) bool {
	for _, p := range e.parts {
		if l := n.lane(p.lane); l == nil || len(p.first) > 0 && p.first[0].position <= l.settled {
			return false
		}
	}
	return e.index == n.base+1 && e.previous == n.baseOrigin
}
