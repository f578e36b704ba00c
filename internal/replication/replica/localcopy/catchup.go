package localcopy

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/replication/catchup"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/frames"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/shared"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/checkpoint"
)

// Fetcher gets this replica what it has missed, by connecting package catchup to the
// peers, the protocol and the disk. It reads a peer's log if one reaches back far
// enough. Otherwise it transfers a newer state, which is in transfer.go.
type Fetcher struct {
	shared  *shared.State
	paxos   *paxos.Node
	donors  donors
	sender  *frames.Sender
	log     *Log
	saved   *Saved
	room    *Room
	learner historyLearner

	history *catchup.HistoryReader
	// transfer is nil unless the standing is fetching.
	transfer   *catchup.Transfer
	transferAt time.Duration
	// wholeAt is the last cut that the machine is known to have reached, or zero if it means nothing. used is set by an install: see reuse.go.
	wholeAt uint64
	used    *shared.UsedMachine
	// loadAt is when a Node with an unloaded state stops waiting for a transfer to begin, or zero.
	loadAt time.Duration
	// offers is by replica id.
	offers []catchup.Offer
	// receiver belongs to the StateWorker. That has a bundle while storing, and the transfer's last step while committing.
	receiver            *checkpoint.Reader
	storing, committing bool
}

// Advance uses the history that has come, and begins to read a log or to transfer
// a state if the base has stalled. It reports whether it has more to do at once.
func (f *Fetcher) Advance() (more bool) {
	more = f.useHistory()
	base, situation := f.paxos.Base(), f.donors.situation(f.history.Donor())
	situation.Base, situation.Busy = base, !f.room.mayApply(false) || !f.room.ForBatch() && f.saved.Manager.Saving()
	f.history.Watch(f.shared.Now, situation, f.request)
	switch {
	case f.shared.Standing == shared.Fetching:
		f.advanceTransfer()
	case f.mayYetLoad():
		f.fetchOrLoad()
	case f.needsAState():
		f.beginTransfer()
	case f.history.Reading() || !f.history.Stalled(f.shared.Now, f.paxos.NextIsOnItsWay()) || !f.room.mayApply(false):
	case base == 0 && f.anyOffer() && f.donors.lacksChosen():
		f.beginTransfer() // it has no state to build on, and the whole log may be far longer than a state
	case f.room.ForBatch():
		if started := f.history.Start(f.shared.Now, base, f.donors.isAhead, f.request); !started {
			f.beginTransfer()
		}
	case !f.log.Syncing():
		f.beginTransfer() // only a newer state can free this log
	}
	f.paxos.Fetching(f.shared.Standing == shared.Fetching || f.history.Alone())
	return more
}

func (f *Fetcher) request(donor int, m *catchup.Request) {
	if m.Want.Since != 0 {
		f.shared.Trace.Print("asked for the changes to a chunk")
	}
	f.sender.SendRequest(donor, m)
}

func (f *Fetcher) HearPiece(from int, m *catchup.Piece) {
	var wanted bool
	switch {
	case m.IsHistory():
		wanted = f.history.Hear(f.shared.Now, from, m)
	case f.shared.Standing == shared.Fetching && !f.committing:
		f.shared.Totals.FetchedBytes += uint64(len(m.Data))
		wanted = f.transfer.Hear(f.shared.Now, from, m)
	}
	if !wanted && !m.Last {
		f.request(from, m.Stop())
	}
}

// useHistory applies at most a piece, so that the loop still hears its peers.
// It reports whether another could follow at once.
func (f *Fetcher) useHistory() (more bool) {
	if f.mayYetLoad() {
		return false
	}
	if f.shared.Standing == shared.Fetching || f.paxos.Base() < f.shared.Handover.HaltedAt || !f.history.Waiting() {
		return false
	}
	f.shared.Trace.Print("read a peer's log")
	return f.history.Use(f.shared.Now, &f.learner, f.request)
}

// leastCut is the oldest cut that would do this replica any good.
func (f *Fetcher) leastCut() uint64 {
	if f.saved.givenUp() {
		return max(f.paxos.Base(), f.shared.Handover.HaltedAt)
	}
	return max(f.paxos.Base()+1, f.shared.Handover.HaltedAt)
}

// needsAState reports that no log can take this replica further.
func (f *Fetcher) needsAState() bool {
	return f.shared.Standing == shared.Hollow || f.paxos.Base() < f.shared.Handover.HaltedAt
}

// offerOf leaves out a peer whose state differs from an earlier donor's. Chunks from both would make a state that no replica ever had.
func (f *Fetcher) offerOf(peer int) catchup.Offer {
	offer := f.usefulOffer(peer)
	if offer.Head == 0 {
		return offer
	}
	for earlier := range peer {
		if f.usefulOffer(earlier).Head != 0 && f.donors.differ(earlier, peer) {
			return catchup.Offer{}
		}
	}
	return offer
}

// usefulOffer returns a peer's offer, or none if that would be of no use.
func (f *Fetcher) usefulOffer(peer int) catchup.Offer {
	offer := f.donors.offer(peer)
	if offer.Head < f.leastCut() {
		return catchup.Offer{}
	}
	return offer
}

func (f *Fetcher) anyOffer() bool {
	for peer := range f.offers {
		if f.offerOf(peer).Head != 0 {
			return true
		}
	}
	return false
}

// AwaitedCut is the least cut that some peer must offer before this replica can
// go on, or zero. Idle peers would otherwise have no reason to make one.
func (f *Fetcher) AwaitedCut() uint64 {
	switch {
	case f.shared.Standing == shared.Fetching:
		return f.transfer.Awaited()
	case f.needsAState():
		return f.leastCut()
	}
	return 0
}

func (f *Fetcher) Lost(peer int) {
	f.history.Lost(peer)
	if f.shared.Standing == shared.Fetching {
		f.transfer.Lost(peer)
	}
}

// Active reports whether it is reading a peer's log or state.
func (f *Fetcher) Active() bool { return f.shared.Standing == shared.Fetching || f.history.Reading() }

// Progress returns nil if there is neither a state nor history to fetch.
func (f *Fetcher) Progress(caughtUp bool, furthest uint64) *CatchUp {
	switch {
	case f.shared.Standing == shared.Fetching:
		done, total := f.chunks()
		return &CatchUp{Stage: "snapshot", Done: uint64(done), Total: uint64(total)}
	case f.shared.Standing == shared.Hollow:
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
	room    *Room
	applier *applier
	// branched means that the rest of the excerpt in hand is of a history that this Node has left.
	branched bool
}

func (l *historyLearner) StepExcerpt(from int, h paxos.Excerpt) (rest paxos.Excerpt, useful bool) {
	for l.branched = false; ; {
		l.room.TellProtocol()
		rest, index := l.Node.StepExcerpt(from, h)
		if index == 0 {
			return rest, true
		}
		for l.applier.LearnOrdered() && l.Base() < index {
		}
		if l.branched {
			return nil, false
		}
		if l.Base() < index { // that extension must be offered again
			l.room.TellProtocol()
			return h[len(h)-len(rest)-1:], l.GatherNext(from)
		}
		h = rest
	}
}

// CatchUp is the progress of a replica that is not yet a voter.
type CatchUp struct {
	// Stage is "loading", "snapshot", "history" or "joining".
	Stage string `json:"stage"`
	// Done and Total count chunks for a snapshot and extensions for history.
	Done  uint64 `json:"done"`
	Total uint64 `json:"total"`
	// SecondsLeft is for this stage. It is zero at first, and while the replica is NotGaining on the others.
	SecondsLeft float64 `json:"seconds_left"`
	NotGaining  bool    `json:"not_gaining,omitempty"`
}
