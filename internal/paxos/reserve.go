package paxos

import "math/bits"

// reserving is a starting replica's search for an incarnation that is higher
// than all those of its earlier lives.
type reserving struct {
	// wanted is the incarnation being asked for, or zero between two attempts.
	wanted  Incarnation
	granted [MaxReplicas]signature
	// shown holds what each peer last had reserved for this replica.
	shown [MaxReplicas]holding
	// answered has a bit for each peer that has shown that.
	answered uint8
	// contested holds, for each replica, a count that two of its lives asked for.
	contested [MaxReplicas]uint32
	ask       backoff
}

// signature says which of a peer's lives gave an answer. by is the peer's own
// incarnation, which unless named it is still only asking for.
type signature struct {
	by    Incarnation
	named bool
}

type holding struct {
	count uint32
	signature
}

// reserve asks for an incarnation, and returns how many peers have granted it.
func (n *Node) reserve() (grants int) {
	j := &n.joining
	// Without room a checkpoint is under way, and a start that keeps failing
	// must not use up what the next one needs.
	if j.wanted == 0 && n.knowsItsPast() && n.mayCountOn() && n.host.Room() {
		n.wantIncarnation()
	}
	grants = n.countGrants()
	if grants < n.quorum.majority && n.durable.reserved[n.cfg.ID] >= j.wanted && j.ask.ready(n.now, n.patience()) {
		n.broadcast(n.request())
	}
	return grants
}

// request asks for wanted, or between attempts spreads the highest incarnation
// known. Peers believe a mark only once a restart could not undo it.
func (n *Node) request() *reserve {
	return &reserve{n.reserved[n.cfg.ID], n.joining.found.incarnation, n.durable.trusted}
}

// knowsItsPast is false while a disk in doubt may have forgotten a life. It could
// draw that life's name again, and would take the old grants for new ones.
func (n *Node) knowsItsPast() bool {
	return !n.inDoubt() || bits.OnesCount8(n.joining.answered) >= n.quorum.majority
}

// mayCountOn reports that the highest count known has reached so many peers
// that any successor must hear of it. A request that comes to nothing is then
// never higher than the successor's, which it would make look superseded.
func (n *Node) mayCountOn() bool {
	highest, holders := n.reserved[n.cfg.ID].Count(), 0
	for id, h := range n.joining.shown {
		if h.count >= highest && n.stands(id, h.signature) {
			holders++
		}
	}
	used := max(n.joined[n.cfg.ID], n.joining.found.incarnation)
	return highest <= used.Count() || holders >= n.quorum.majority-1
}

func (n *Node) wantIncarnation() {
	count := Incarnation(n.reserved[n.cfg.ID].Count()) + 1
	wanted := count<<32 | n.diskTag() | Incarnation(n.cfg.Rand.Uint32N(1<<randomBits))
	n.joining.wanted, n.reserved[n.cfg.ID] = wanted, wanted
	n.joining.ask.reset()
	n.log.stateChanged = true
}

func (n *Node) diskTag() Incarnation { return Incarnation(uint32(n.cfg.Disk) << randomBits) }

func (n *Node) giveUpWanted() {
	if j := &n.joining; n.incarnation == 0 {
		j.wanted, j.granted = 0, [MaxReplicas]signature{}
	}
}

func (n *Node) countGrants() (grants int) {
	for id, g := range n.joining.granted {
		if n.stands(id, g) {
			grants++
		}
	}
	return grants
}

// stands is false of an answer whose maker may have been succeeded: the
// successor may have lost the disk, and recovered from replicas that had not
// been asked yet. It can have won the very count that the maker was asking for.
func (n *Node) stands(id int, g signature) bool {
	outdone := !g.named && g.by.Count() == n.joining.contested[id]
	return g.by != 0 && g.by.Count() >= n.reserved[id].Count() && !outdone
}

func (n *Node) hearReserve(from int, m *reserve) {
	if !n.trusted {
		return // it may have forgotten a higher reservation
	}
	// An old machine that comes back while its replacement is joining could
	// otherwise outbid it, and vote from a disk that nothing supersedes.
	if m.incarnation.Count() > n.reserved[from].Count() && !n.reserved[from].displaces(m) {
		if !n.host.Room() {
			return // it asks again
		}
		n.reserved[from] = m.incarnation
		n.log.stateChanged = true
	}
	n.peers[from].awaitsReservations = true
}

// sendReservations answers with every reservation that is durable here. The
// asker learns whether it got its own, and gets back those it has forgotten.
func (n *Node) sendReservations() {
	for id := range n.peers {
		if p := &n.peers[id]; p.awaitsReservations && n.durable.reserved[id] == n.reserved[id] {
			p.awaitsReservations = false
			n.send(id, &reservations{n.durable.reserved, n.seen[id]})
		}
	}
}

func (n *Node) hearReservations(from int, incarnation Incarnation, m *reservations) {
	if n.member {
		return
	}
	j, theirs := &n.joining, m.reserved[n.cfg.ID]
	n.checkStale(m.yours)
	n.checkReplaced(theirs)
	n.mergeReservations(m.reserved)
	g := signature{m.reserved[from], incarnation == m.reserved[from]}
	j.shown[from], j.answered = holding{theirs.Count(), g}, j.answered|1<<from
	switch {
	case j.wanted == 0:
	case theirs == j.wanted && g.by.Count() >= j.granted[from].by.Count():
		j.granted[from] = g
	case theirs != j.wanted && theirs.Count() >= j.wanted.Count():
		n.giveUpWanted()
	}
}

// mergeReservations makes a count void once two lives have asked for it. Either
// may have won it, with the help of a grant that this replica has forgotten, so
// the other must neither get it here nor count on from it. A replica with a
// name keeps that, because its grants are signed with it.
func (n *Node) mergeReservations(heard incarnations) {
	for id, i := range heard {
		switch held := n.reserved[id]; {
		case id == n.cfg.ID && n.incarnation != 0:
		case i.Count() > held.Count():
			n.reserved[id], n.log.stateChanged = i, true
		case i.Count() == held.Count() && i != held && id != n.cfg.ID:
			n.joining.contested[id] = i.Count()
			n.reserved[id] = held.void()
			n.log.stateChanged = n.log.stateChanged || held != held.void()
		}
	}
}
