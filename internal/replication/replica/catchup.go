package replica

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/replication/catchup"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/checkpoint"
)

// fetcher gets this replica what it has missed, by connecting package catchup to the
// peers, the protocol and the disk. It reads a peer's log if one reaches back far
// enough. Otherwise it transfers a newer state, which is in transfer.go.
type fetcher struct {
	*life
	paxos   *paxos.Node
	donors  donors
	sender  *sender
	log     *logWriter
	saved   *savedState
	room    *room
	learner historyLearner

	history *catchup.HistoryReader
	// transfer is nil unless the standing is fetching.
	transfer   *catchup.Transfer
	transferAt time.Duration
	// wholeAt is the last cut that the machine is known to have reached, or zero if it means nothing. used is set by an install: see reuse.go.
	wholeAt uint64
	used    *usedMachine
	// offers is by replica id.
	offers []catchup.Offer
	// receiver belongs to the StateWorker. That has a bundle while storing, and the transfer's last step while committing.
	receiver            *checkpoint.Reader
	storing, committing bool
}

// advance uses the history that has come, and begins to read a log or to transfer
// a state if the base has stalled. It reports whether it has more to do at once.
func (f *fetcher) advance() (more bool) {
	more = f.useHistory()
	base, situation := f.paxos.Base(), f.donors.situation(f.history.Donor())
	situation.Base, situation.Busy = base, !f.room.mayApply(false) || !f.room.forBatch() && f.saved.manager.Saving()
	f.history.Watch(f.now, situation, f.request)
	switch {
	case f.standing == fetching:
		f.advanceTransfer()
	case f.needsAState():
		f.beginTransfer()
	case f.history.Reading() || !f.history.Stalled(f.now, f.paxos.NextIsOnItsWay()) || !f.room.mayApply(false):
	case base == 0 && f.anyOffer() && f.donors.lacksChosen():
		f.beginTransfer() // it has no state to build on, and the whole log may be far longer than a state
	case f.room.forBatch():
		if started := f.history.Start(f.now, base, f.donors.isAhead, f.request); !started {
			f.beginTransfer()
		}
	case !f.log.syncing():
		f.beginTransfer() // only a newer state can free this log
	}
	f.paxos.Fetching(f.standing == fetching || f.history.Alone())
	return more
}

func (f *fetcher) request(donor int, m *catchup.Request) {
	if m.Want.Since != 0 {
		f.trace.Print("asked for the changes to a chunk")
	}
	f.sender.sendRequest(donor, m)
}

func (f *fetcher) hearPiece(from int, m *catchup.Piece) {
	var wanted bool
	switch {
	case m.IsHistory():
		wanted = f.history.Hear(f.now, from, m)
	case f.standing == fetching && !f.committing:
		f.Totals.fetchedBytes += uint64(len(m.Data))
		wanted = f.transfer.Hear(f.now, from, m)
	}
	if !wanted && !m.Last {
		f.request(from, m.Stop())
	}
}

// useHistory applies at most a piece, so that the loop still hears its peers.
// It reports whether another could follow at once.
func (f *fetcher) useHistory() (more bool) {
	if f.standing == fetching || f.paxos.Base() < f.Handover.haltedAt || !f.history.Waiting() {
		return false
	}
	f.trace.Print("read a peer's log")
	return f.history.Use(f.now, &f.learner, f.request)
}

// leastCut is the oldest cut that would do this replica any good.
func (f *fetcher) leastCut() uint64 {
	if f.saved.hollow() {
		return max(f.paxos.Base(), f.Handover.haltedAt)
	}
	return max(f.paxos.Base()+1, f.Handover.haltedAt)
}

// needsAState reports that no log can take this replica further.
func (f *fetcher) needsAState() bool {
	return f.standing == hollow || f.paxos.Base() < f.Handover.haltedAt
}

// offerOf returns a peer's offer, or none if that would be of no use.
func (f *fetcher) offerOf(peer int) catchup.Offer {
	offer := f.donors.offer(peer)
	if offer.Head < f.leastCut() {
		return catchup.Offer{}
	}
	return offer
}

func (f *fetcher) anyOffer() bool {
	for peer := range f.offers {
		if f.offerOf(peer).Head != 0 {
			return true
		}
	}
	return false
}

// awaitedCut is the least cut that some peer must offer before this replica can
// go on, or zero. Idle peers would otherwise have no reason to make one.
func (f *fetcher) awaitedCut() uint64 {
	switch {
	case f.standing == fetching:
		return f.transfer.Awaited()
	case f.needsAState():
		return f.leastCut()
	}
	return 0
}

func (f *fetcher) lost(peer int) {
	f.history.Lost(peer)
	if f.standing == fetching {
		f.transfer.Lost(peer)
	}
}

// active reports whether it is reading a peer's log or state.
func (f *fetcher) active() bool { return f.standing == fetching || f.history.Reading() }

// progress returns nil if there is neither a state nor history to fetch.
func (f *fetcher) progress(caughtUp bool, furthest uint64) *CatchUp {
	switch {
	case f.standing == fetching:
		done, total := f.chunks()
		return &CatchUp{Stage: "snapshot", Done: uint64(done), Total: uint64(total)}
	case f.standing == hollow:
		return &CatchUp{Stage: "snapshot"}
	case !caughtUp:
		return &CatchUp{Stage: "history", Done: f.paxos.Base(), Total: furthest}
	}
	return nil
}

// historyLearner is a catchup.Learner that applies each extension of a peer's log
// before it offers the protocol the next.
type historyLearner struct {
	*paxos.Node
	room    *room
	applier *applier
	// branched means that the rest of the excerpt in hand is of a history that this Node has left.
	branched bool
}

func (l *historyLearner) StepExcerpt(from int, h paxos.Excerpt) (rest paxos.Excerpt, useful bool) {
	for l.branched = false; ; {
		l.room.tellProtocol()
		rest, index := l.Node.StepExcerpt(from, h)
		if index == 0 {
			return rest, true
		}
		for l.applier.learnOrdered() && l.Base() < index {
		}
		if l.branched {
			return nil, false
		}
		if l.Base() < index { // that extension must be offered again
			l.room.tellProtocol()
			return h[len(h)-len(rest)-1:], l.GatherNext(from)
		}
		h = rest
	}
}
