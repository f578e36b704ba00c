package paxos

import (
	"fmt"
	"iter"

	"github.com/tallyhouse/tallyhouse/internal/base/wire"
)

// Replayed is something in the log that the owner must act on.
type Replayed struct {
	Learned
	// Restatement means that the log from this group on says all that the Node must remember beyond its base.
	Restatement bool
}

// Replay takes in the log's group at a position, and keeps slices of it. An error
// ends the sequence, and means that the log makes no sense.
func (n *Node) Replay(at uint64, group []byte) iter.Seq2[Replayed, error] {
	return func(yield func(Replayed, error) bool) {
		records, err := n.proposer.currentDecoder().readMessages(wire.NewReader(group))
		n.log.at = at
		for i := 0; i < len(records) && err == nil; i++ {
			var r *Replayed
			if r, err = n.replay(records[i]); r != nil && !yield(*r, nil) {
				return
			}
		}
		if err != nil {
			yield(Replayed{}, err)
		}
	}
}

func (n *Node) replay(m message) (*Replayed, error) {
	if p, ok := m.(*progress); ok {
		n.log.lastVoted = p.Incarnation
	}
	if _, ok := m.(*restatement); !ok && !n.log.restated {
		return nil, nil // what precedes the first restatement is in the snapshot
	}
	switch m := m.(type) {
	case *restatement:
		if m.base > n.base.length {
			return nil, fmt.Errorf("the log resumes at extension %d, but what precedes it ends at %d", m.base, n.base.length)
		}
		if m.epoch < n.base.roster.Epoch {
			return nil, nil // the snapshot is beyond a Stop, and what was promised before that means nothing now
		}
		n.log.restated, n.acceptor.tail = true, nil
		n.acceptor.discardVotes()
		return &Replayed{Restatement: true}, nil
	case *chosen:
		if m.index <= n.base.length {
			break
		}
		if ready := n.receiver.gatherLogged(m.extension); !ready {
			return nil, fmt.Errorf("the log lacks what precedes extension %d", m.index)
		}
		return &Replayed{Learned: n.settle(m)}, nil
	case *Batch:
		if l := n.lanes.open(m.Lane); l != nil && m.Position == l.taken()+1 {
			n.receiver.take(l, m)
		} else if l != nil && l.slot(m.Position) != nil {
			l.slot(m.Position).loggedAt = n.log.at
		}
	case *vote:
		if l := n.lanes.open(m.lane); l != nil && l.slot(m.position) != nil {
			n.acceptor.restoreVote(*m, l.slot(m.position))
		}
	case *votesDiscarded:
		n.acceptor.discardVotes()
	case *extend:
		n.acceptor.restoreAcceptance(m)
	case *acceptorState:
		n.self.Restore(m.Record)
		n.election.promise(m.promised)
	case *progress:
		n.log.progress = m.Progress
	}
	return nil, nil
}

func (a *acceptor) restoreVote(v vote, s *slot) {
	if s.isPending {
		a.restoreAffirmation(v, s)
		return
	}
	a.pending.admit(s.batch)
	a.appendVote(v, s)
}

func (a *acceptor) restoreAcceptance(m *extend) {
	a.accepted, a.tail = m.ballot, a.base.beyond(append(a.tailIn(m.ballot), m.extensions...))
	if last := len(m.extensions) - 1; last >= 0 {
		a.through = acceptance{m.ballot, m.extensions[last].index}
	}
}
