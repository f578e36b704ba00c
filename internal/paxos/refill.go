package paxos

// refillBytes limits one answer to a fetch.
const refillBytes = 1 << 20

// refill asks for the batches that this replica has heard of and lacks. So a
// batch that reached one live acceptor reaches all, even if its proposer died.
func (n *Node) refill() {
	for _, l := range n.lanes {
		from := l.taken() + 1
		if l.heard < from || l.early[from] != nil {
			l.refill.reset()
			continue
		}
		if !l.refill.ready(n.now, n.patience()) {
			continue
		}
		// The witness first, then everybody in turn.
		donor := (l.witness + l.refill.attempts - 2) % n.cfg.Replicas
		for i := 0; i < n.cfg.Replicas && !n.alive(donor); i++ {
			donor = (donor + 1) % n.cfg.Replicas
		}
		if n.alive(donor) {
			n.send(donor, &fetchBatches{l.id, from, l.heard})
		}
	}
}

// serveBatches answers from memory. A replica that lacks settled batches is
// behind, and its owner asks for history instead.
func (n *Node) serveBatches(to int, m *fetchBatches) {
	l := n.lane(m.lane)
	if l == nil {
		return
	}
	for p, sent := m.from, 0; p <= m.to && l.slot(p) != nil && sent < refillBytes; p++ {
		n.reached("filled a gap in a lane")
		b := l.slot(p).batch
		n.send(to, b)
		sent += len(b.encoded)
	}
}
