package paxos

import "slices"

// LearnAlone is LearnOrdered for a log that has been replayed, and whose Node will never start. A lone voter
// is every quorum, so what it has durably accepted or called clean is chosen, and may have been answered.
// Its log says so only with some later write. Any other log has no more to learn.
func (n *Node) LearnAlone() (learned Learned, ok bool) {
	if !n.hasOneVoter() {
		return learned, false
	}
	if tail := n.acceptor.tail; len(tail) > 0 && n.receiver.gatherLogged(tail[0]) {
		return n.settle(&chosen{n.acceptor.accepted, tail[0]}), true
	}
	e := &extension{index: n.base.length + 1, origin: n.base.origin, previous: n.base.origin}
	for _, l := range n.lanes.all {
		if picks := n.acceptor.cleanIn(l); picks != nil {
			e.parts = append(e.parts, part{lane: l.id, through: l.settled, picks: picks})
		}
	}
	if e.parts == nil {
		return learned, false
	}
	return n.settle(&chosen{n.base.chosenIn, e}), true
}

// hasOneVoter goes by the history, since a folder may have lost the label that says so.
func (n *Node) hasOneVoter() bool {
	if n.base.roster.Epoch > 0 {
		return len(n.base.roster.Members) == 1
	}
	return !slices.ContainsFunc(n.lanes.all, func(l *lane) bool { return l.id.Replica != 0 })
}

// cleanIn picks the lane's unsettled commands that it has called clean.
func (a *acceptor) cleanIn(l *lane) (picks []pick) {
	for _, v := range a.votes.cast {
		if commands := v.clean.without(v.slot.settled); v.lane == l.id && !v.slot.gone && !commands.empty() {
			picks = append(picks, pick{v.position, commands})
		}
	}
	return picks
}
