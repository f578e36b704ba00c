package paxos

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/replication/rejoin"
)

// health is how well this replica is keeping up, and with whom. Its heartbeats report that.
type health struct {
	*shared
	heartbeatAt time.Duration
	// roomAt is when the log last had room, and loggingAt when it last also had nothing to sync.
	roomAt, loggingAt time.Duration
	// The replica is trying to reach the base chasing, which its peers had at chasingSince. Its
	// own was then chasingFrom.
	caughtUp             bool
	chasing, chasingFrom uint64
	chasingSince         time.Duration
	// droppedAt is when a batch or an extension last came too early to be kept.
	droppedAt time.Duration
	// fetching means that it is so far behind that live traffic would be of no use.
	fetching bool
}

func (h *health) watchLog(now time.Duration, room, syncing bool) {
	if room {
		h.roomAt = now
	}
	if room && !syncing {
		h.loggingAt = now
	}
}

// watchLag decides whether the replica is caught up. Under load it is never quite level with
// its peers. So it notes their base, and counts as caught up for as long as it keeps reaching
// that within the allowed time.
func (h *health) watchLag(now time.Duration, base, target uint64, allowed time.Duration) {
	if h.caughtUp && base >= target && h.self.Member() && !h.HasMajority() {
		return // a minority cannot show that it keeps up
	}
	late := now-h.chasingSince > allowed
	if base >= min(h.chasing, target) {
		// A replica that was behind must have had some way to go, or being in time proves nothing.
		h.caughtUp = base >= target || !late && (h.caughtUp || h.chasing > h.chasingFrom)
		h.chasing, h.chasingFrom, h.chasingSince = target, base, now
	} else if late {
		h.caughtUp = false
	}
}

// stuck reports that the disk has taken nothing for so long that the others
// should stop counting on this replica.
func (h *health) stuck() bool { return h.timing.now-h.loggingAt > h.cfg.Timeouts.Stuck() }

// announce brings the next heartbeat forward.
func (h *health) announce() { h.heartbeatAt = 0 }

// Lost says that a peer's connections have closed. It counts as dead until it is
// heard again, without the usual wait. A false alarm starts no election, since
// that takes a majority.
func (h *health) Lost(id int) {
	h.peers.Lost(id)
	h.announce()
}

// Fetching says whether this replica is so far behind that batches, votes and
// extensions would be of no use to it. Peers then leave its link to the catch-up.
func (h *health) Fetching(on bool) {
	if on != h.fetching {
		h.fetching = on
		h.announce()
	}
}

// HasMajority reports whether this replica votes and is in touch with enough
// other voters to make a majority.
func (h *health) HasMajority() bool { return h.self.Voting() && h.majorityWith(anyStatus) }

// MajorityIsLed reports whether this replica makes a majority with voters that say they have a coordinator.
// That one then gets this replica's batches from them, if it cannot get them directly.
func (h *health) MajorityIsLed() bool { return h.self.Voting() && h.majorityWith(isLed) }

// Listened is a clock that leaves out this replica's own stalls.
func (h *health) Listened() time.Duration { return h.peers.Listened() }

// majorityWith reports whether this replica and the voters that pass a test make a majority.
func (h *health) majorityWith(test func(*status) bool) bool {
	count := h.peers.voters(test)
	count.Add(h.cfg.ID, h.self.Needs())
	return count.Reaches(h.cfg.quorum().majority)
}

// FurthestBase returns the highest base among this replica and its live peers.
func (h *health) FurthestBase() uint64 { return h.peers.furthestBase(h.base.length) }

// Dropping reports that some live traffic has lately come too early to be kept.
func (h *health) Dropping() bool {
	return h.droppedAt != 0 && h.timing.now-h.droppedAt < h.cfg.Timeouts.Heartbeat
}

// Absent returns the replicas that this one is not in touch with, unless they have said that they are lost.
func (h *health) Absent() (absent rejoin.Set) {
	for id := range h.cfg.Replicas {
		absent.Put(id, id != h.cfg.ID && !h.self.Lost().Has(id) && !h.peers.connected(id))
	}
	return absent
}

// HeardByAnyone reports whether this replica hears another, or any peer that it is in touch with does.
func (h *health) HeardByAnyone(id int) bool {
	return h.peers.Alive(id) || h.peers.voters(func(s *status) bool { return s.hears&(1<<id) != 0 }).Heads() > 0
}
