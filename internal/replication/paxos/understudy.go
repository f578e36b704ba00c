package paxos

import (
	"slices"
	"time"
)

// A majority is enough to choose commands, so an overload would run at the pace of the quickest three, and leave
// the other two ever further behind. If one of the three then failed, service would stop until one had caught up.
// So proposers keep to the pace of the understudy, the quickest replica beyond a majority, once that is losing ground.
//
// They wait only for one that is working, and only while yet another is in touch and no quicker.
// So one sick machine slows nobody, and nor does one that is stalled, distant, or catching up by itself.

const (
	// The understudy is waited for once it has been behind at so many looks, without gaining.
	looksBehind = 3
	// One part in so many of what it then applies goes to make up its backlog.
	repaidShare = 2
	// One that lacks more extensions than this is catching up, and is left to do so.
	mostExtensionsBehind = 4 * maxAhead
)

// odometer counts the bytes of the batches that this replica has settled. Extensions would be
// no measure of work, since they grow when proposers have had to wait.
type odometer struct {
	// readings are after each of the base's last extensions.
	readings []int64
	total    int64
}

func (o *odometer) add(settled []*slot) {
	for _, s := range settled {
		o.total += int64(len(s.batch.encoded))
	}
	o.readings = append(o.readings[max(0, len(o.readings)-mostExtensionsBehind):], o.total)
}

// before returns the reading of so many extensions ago.
func (o *odometer) before(extensions uint64) (reading int64, known bool) {
	if extensions >= uint64(len(o.readings)) {
		return 0, false
	}
	return o.readings[len(o.readings)-1-int(extensions)], true
}

// understudy is a proposer's view of that replica, by the odometer.
type understudy struct {
	// reached is how far it has got, and backlog how much further a majority has.
	reached, backlog int64
	// silent means that some replica may just have failed.
	silent bool

	// At the last look it had reached so far, with that backlog. It has been behind at so many in a row, without gaining.
	lookedAt                     time.Duration
	lookedReached, lookedBacklog int64
	looks                        int
	// harmless is the backlog that nobody would notice, if another replica failed.
	harmless int64
	// While it is kept, the backlog may be what was allowed at the last look, less what has been repaid since.
	kept, waited bool
	allowed      int64
}

// isAwaited reports that nothing more should be proposed just now.
func (s *understudy) isAwaited() bool {
	return s.kept && !s.silent && s.backlog > max(s.harmless, s.allowed-s.applied()/repaidShare)
}

func (s *understudy) applied() int64 { return max(0, s.reached-s.lookedReached) }

// watchUnderstudy runs in every turn.
func (h *health) watchUnderstudy(now time.Duration) {
	s := &h.understudy
	if found := h.findUnderstudy(); !found {
		*s = understudy{lookedAt: now}
		return
	}
	s.waited = s.waited || s.isAwaited()
	span := now - s.lookedAt
	if span < h.cfg.Timeouts.Behind() {
		return
	}
	// An acceptor votes at once, as long as its backlog leaves room in the lanes.
	lag := h.cfg.Timeouts.UnderstudyLag() + h.timing.farthest
	s.harmless = max(int64(h.cfg.LaneBytes/backlogShare/2), int64(float64(s.applied())*float64(lag)/float64(span)))
	if began := s.look(); began {
		h.cfg.Trace.Print("slowed down for the understudy")
	}
	s.lookedAt, s.lookedReached, s.lookedBacklog, s.waited = now, s.reached, s.backlog, false
}

// findUnderstudy goes by the peers' bases, as far as this replica has got itself.
func (h *health) findUnderstudy() (found bool) {
	s, majority, own := &h.understudy, h.cfg.quorum().majority, h.base.length
	lags := append(make([]uint64, 0, MaxReplicas), 0)
	s.silent = false
	for id := range h.peers.list {
		if h.peers.connected(id) {
			lags, s.silent = append(lags, own-min(own, h.peers.list[id].base)), s.silent || !h.peers.Punctual(id)
		}
	}
	if len(lags) < majority+2 {
		return false
	}
	slices.Sort(lags)
	ahead, _ := h.odometer.before(lags[majority-1])
	s.reached, found = h.odometer.before(lags[majority])
	s.backlog = ahead - s.reached
	return found
}

// look judges the time since the last, and reports whether that begins the waiting.
func (s *understudy) look() (began bool) {
	switch {
	case s.lookedReached == 0 || s.backlog <= s.harmless && !s.waited:
		s.kept, s.looks = false, 0
	case s.applied() == 0:
		s.kept, s.looks = false, 0
	case s.kept:
		s.allowed = min(s.allowed-s.applied()/repaidShare, s.backlog+s.harmless)
	case s.looks == 0 || s.backlog < s.lookedBacklog:
		s.looks = 1
	default:
		s.looks++
		s.kept, s.allowed = s.looks >= looksBehind, s.backlog
		return s.kept
	}
	return false
}
