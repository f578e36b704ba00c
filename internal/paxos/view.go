package paxos

// maxUnreadVotes limits the votes that wait for their batches, for each stream.
const maxUnreadVotes = 4 * maxLaneBatches

// view is what this replica has heard of one acceptor's stream: always a
// gapless prefix, apart from votes on batches that are settled.
type view struct {
	id      streamID
	doubted bool
	// next numbers the next vote to arrive, and durable the first not yet synced.
	next, durable uint64
	// skippedAt is a base that holds the batches of all the votes left out.
	skippedAt uint64
	// unread are the last votes to arrive. The first waits for its batch.
	unread []vote
	// unsynced are the votes read whose durability is still to be announced.
	unsynced []numberedSlot
	resend   backoff
}

type numberedSlot struct {
	number uint64
	slot   *slot
}

// heardVote is a vote as its batch's slot keeps it.
type heardVote struct {
	base    uint64
	clean   Bits
	durable bool
}

func (n *Node) hearVotes(by sender, m *votes) {
	from, v := by.id, &n.peers[by.id].view
	id := streamID{by.incarnation, m.member}
	if !n.voting || id.less(v.id) {
		return
	}
	if v.id != id {
		n.forgetVotesOf(from)
		*v = view{id: id, doubted: by.doubted}
	}
	if m.first > v.next && m.first == m.start {
		v.next, v.skippedAt, v.unread = m.start, m.base, nil
	}
	v.durable = max(v.durable, m.durable)
	switch known := v.next - m.first; {
	case len(v.unread) >= maxUnreadVotes && from != n.cfg.ID:
		// Dropped, and asked for again when the queue has drained.
	case m.first > v.next:
		if v.resend.ready(n.now, n.patience()) {
			n.reached("asked for a stream again")
			n.send(from, &resendVotes{v.next})
		}
	case known <= uint64(len(m.votes)):
		v.unread = append(v.unread, m.votes[known:]...)
		v.next = m.first + uint64(len(m.votes))
		v.resend.reset()
	}
}

func (n *Node) forgetVotesOf(voter int) {
	for _, l := range n.lanes {
		l.voted[voter] = 0
		for _, s := range l.slots {
			s.votes[voter] = heardVote{}
		}
	}
}

// readVotes moves votes from the streams into their batches' slots.
func (n *Node) readVotes() {
	for voter := range n.peers {
		v := &n.peers[voter].view
		read := 0
		for read < len(v.unread) && n.readVote(voter, v.next-uint64(len(v.unread)-read), &v.unread[read]) {
			read++
		}
		v.unread = dropFront(v.unread, read)

		synced := 0
		for ; synced < len(v.unsynced) && v.unsynced[synced].number < v.durable; synced++ {
			s := v.unsynced[synced].slot
			s.votes[voter].durable = true
			n.ripen(s)
		}
		v.unsynced = dropFront(v.unsynced, synced)
	}
}

// readVote reports false if the vote's batch is not here. The stream then
// waits: a command placed on the strength of that vote might exist nowhere but
// on a voter that dies, and then nobody could ever accept the extension.
func (n *Node) readVote(voter int, number uint64, v *vote) bool {
	l := n.lane(v.lane)
	if l == nil {
		return true
	}
	if v.position > l.taken() {
		l.hear(v.position, voter)
		if n.lead != nil && !n.behind() {
			l.named = max(l.named, v.position)
		}
		return false
	}
	l.voted[voter] = max(l.voted[voter], v.position)
	if s := l.slot(v.position); s != nil {
		s.votes[voter] = heardVote{base: v.base, clean: v.clean.and(firstBits(s.batch.Len()))}
		view := &n.peers[voter].view
		view.unsynced = append(view.unsynced, numberedSlot{number, s})
	}
	return true
}

// dropFront removes a queue's first items, reusing its memory when it empties.
func dropFront[T any](queue []T, n int) []T {
	clear(queue[:n])
	if n == len(queue) {
		return queue[:0]
	}
	return queue[n:]
}
