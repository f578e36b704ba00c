package paxos

import (
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/base/wire"
	"github.com/tallyhouse/tallyhouse/internal/replication/liveness"
	"github.com/tallyhouse/tallyhouse/internal/replication/rejoin"
)

// peers is what the other replicas last said of themselves, and what is waiting to be sent to them.
type peers struct {
	*liveness.Detector
	cfg *Config
	// list is by id. This replica's own entry stays empty.
	list []peer
	// scratchVotes is reused for each message of votes.
	scratchVotes votes
}

type peer struct {
	status status
	// base is as of its last frame, and so may be beyond that in its status.
	base   uint64
	needs  rejoin.Set
	echo   echo
	outbox wire.Writer
	// refilled has the lanes for which the outbox holds an answer to a fetch.
	refilled []LaneID
}

func newPeers(cfg *Config) *peers {
	return &peers{Detector: liveness.NewDetector(cfg.Replicas, cfg.Timeouts), cfg: cfg, list: make([]peer, cfg.Replicas)}
}

// connected reports whether a peer and this replica hear each other.
func (ps *peers) connected(id int) bool {
	return ps.Alive(id) && ps.list[id].status.hears&(1<<ps.cfg.ID) != 0
}

// nextAlive goes round the ids from the given one, and returns the first that is alive, or nobody.
func (ps *peers) nextAlive(from int) int {
	for i := range ps.list {
		if id := (from + i) % len(ps.list); ps.Alive(id) {
			return id
		}
	}
	return nobody
}

// voters counts the other connected replicas that vote, and whose status passes a test.
func (ps *peers) voters(test func(*status) bool) (count rejoin.Headcount) {
	for id := range ps.list {
		if p := &ps.list[id]; p.status.voting && ps.connected(id) && test(&p.status) {
			count.Add(id, p.needs)
		}
	}
	return count
}

func anyStatus(*status) bool       { return true }
func hasRoom(s *status) bool       { return s.room }
func isLed(s *status) bool         { return s.follows }
func wantsElection(s *status) bool { return !s.follows || s.impatient }

// furthestBase returns the highest base among the given one and those of connected peers.
func (ps *peers) furthestBase(own uint64) uint64 {
	for id := range ps.list {
		if ps.connected(id) {
			own = max(own, ps.list[id].status.base)
		}
	}
	return own
}

// quorumBase returns the least base at which this replica could work with some
// majority. One peer that is further on and cannot serve must not hold it back.
func (ps *peers) quorumBase(own uint64) uint64 {
	bases := append(make([]uint64, 0, MaxReplicas), own)
	for id := range ps.list {
		if s := &ps.list[id].status; s.voting && ps.connected(id) {
			bases = append(bases, s.base)
		}
	}
	slices.Sort(bases)
	return bases[min(ps.cfg.quorum().majority, len(bases))-1]
}

// send queues a message. A peer that is fetching gets no live traffic, so that its catch-up has
// the whole link.
func (ps *peers) send(to int, m message) {
	if p := &ps.list[to]; to != ps.cfg.ID && !(p.status.fetching && isLiveTraffic(m)) {
		appendMessage(&p.outbox, m)
	}
}

// mayRefill reports whether a fetch of a lane's batches is to be answered, and notes that it is. A link that
// was stalled brings many repeats of one fetch at once, and their answers would make a frame of any size.
func (p *peer) mayRefill(id LaneID) bool {
	if slices.Contains(p.refilled, id) {
		return len(p.outbox) < refillBytes/4
	}
	p.refilled = append(p.refilled, id)
	return true
}

// isLiveTraffic reports the messages whose number follows the load.
func isLiveTraffic(m message) bool {
	k := m.kind()
	return k == kindBatch || k == kindDescribedBatch || k == kindVotes || k == kindExtend || k == kindAcceptance
}

func (ps *peers) broadcast(m message) {
	for id := range ps.list {
		ps.send(id, m)
	}
}
