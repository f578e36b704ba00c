package replica

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/call"
	"github.com/tallyhouse/tallyhouse/internal/paxos"
	"github.com/tallyhouse/tallyhouse/internal/quota"
)

// maxUnlanded limits the commands in batches of which nothing is learned yet.
// More would only queue inside the protocol, where nothing can be shed. The
// conflicting commands of a batch that has begun to land are not counted, or
// they would hold up commuting ones whenever there is no coordinator.
const maxUnlanded = 16384

// flight is a proposed batch whose clients are waiting.
type flight struct {
	batch      *paxos.Batch
	waiters    []waiter // by command; the port is nil once it is answered
	unanswered int
	landing    bool
	proposedAt time.Duration
	// growthBytes is the most that its commands can add to the keys.
	growthBytes int
}

type waiter struct {
	port      *Port
	tag       uint64
	arrivedAt time.Duration
}

type flights struct {
	// inFlight is by position in this replica's lane, of which oldest is the
	// first that may be present and newest the last.
	inFlight                   map[uint64]*flight
	ownLane                    paxos.LaneID
	oldestFlight, newestFlight uint64
	unlanded, growthBytes      int
	spareFlights               []*flight
	indexes                    []int
}

func (n *Node) mayFly() bool {
	return n.unlanded < maxUnlanded && n.growthBytes < n.Bounds.growthBytes(n.Protocol.Replicas)
}

// Waiting reports whether any proposed command is unanswered.
func (n *Node) Waiting() bool { return len(n.inFlight) > 0 }

func (n *Node) newFlight() *flight {
	last := len(n.spareFlights) - 1
	if last < 0 {
		return &flight{}
	}
	f := n.spareFlights[last]
	n.spareFlights = n.spareFlights[:last]
	return f
}

func (n *Node) launch(f *flight, b *paxos.Batch) {
	f.batch, f.unanswered, f.proposedAt = b, b.Len(), n.now
	n.ownLane, n.newestFlight = b.Lane, b.Position
	n.inFlight[b.Position] = f
	n.unlanded += b.Len()
	n.growthBytes += f.growthBytes
}

func (n *Node) flightOf(b *paxos.Batch) *flight {
	if b.Lane != n.ownLane {
		return nil
	}
	return n.inFlight[b.Position]
}

// land applies commands of this replica's own, which are in n.commands, and
// answers them.
func (n *Node) land(f *flight, commands paxos.Bits, fast bool) {
	n.indexes = n.indexes[:0]
	for i := range commands.All() {
		n.indexes = append(n.indexes, i)
	}
	n.machine.Apply(n.commands, f.batch.Stamp, func(i int, r quota.Reply) {
		w := &f.waiters[n.indexes[i]]
		if r.IsAgain() {
			n.reached("sent a command again as a write")
			n.enqueue(w.port, call.Pack(nil).Append(w.tag, n.commands[i].Strict()), arrival{at: w.arrivedAt, deadline: n.now + n.Patience})
		} else {
			n.reply(w.port, w.tag, r)
			n.Totals.observe(n.now - w.arrivedAt)
		}
		w.port = nil
	})
	if fast {
		n.Totals.fast += uint64(len(n.commands))
	} else {
		n.Totals.classic += uint64(len(n.commands))
	}
	if !f.landing {
		f.landing = true
		n.unlanded -= len(f.waiters)
	}
	if f.unanswered -= len(n.commands); f.unanswered == 0 {
		n.release(f)
	}
}

func (n *Node) release(f *flight) {
	if !f.landing {
		n.unlanded -= len(f.waiters)
	}
	n.growthBytes -= f.growthBytes
	delete(n.inFlight, f.batch.Position)
	if *f = (flight{waiters: f.waiters[:0]}); len(n.spareFlights) < 256 {
		n.spareFlights = append(n.spareFlights, f)
	}
}

func (n *Node) expireFlights() { n.giveUpBefore(n.now - n.GiveUp) }

func (n *Node) abandonFlights() { n.giveUpBefore(n.now + 1) }

func (n *Node) giveUpBefore(limit time.Duration) {
	for ; n.oldestFlight <= n.newestFlight; n.oldestFlight++ {
		f := n.inFlight[n.oldestFlight]
		if f == nil {
			continue
		}
		if f.proposedAt >= limit {
			return
		}
		for _, w := range f.waiters {
			if w.port != nil {
				n.Totals.unknown++
				n.reply(w.port, w.tag, replyUnknown)
			}
		}
		n.release(f)
	}
}
