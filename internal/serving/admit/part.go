package admit

import (
	"math"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Holding is what one user has in flight. With scripts, or very large commands, it
// may have all the credit for longer than others can wait.
type Holding struct {
	// User is its name. A source may have another by the time that a command is answered.
	User string
	// Cost is the user's part of what Fly was told, and Bytes of the owner's memory.
	Cost, Bytes int
	// Calls is for an edge, and so is ServedAt, when one of its commands last had an outcome.
	Calls    CallLimit
	ServedAt time.Duration
	// An edge also keeps here the bytes of its commands that may wait in a runner, and
	// its owner once it has been found to need more than a little.
	RunnerBytes int
	Guest       command.Owner
}

// Favour is for when the credit, or the most that the owner allows, is used up. It gives
// the turn to a user who holds less than an equal part of both, and reports whether
// there is one. That user's next command may leave, so nobody waits for what another holds.
func (q *Queue) Favour(most Holding) bool {
	most.Cost = min(q.credit.limit(), most.Cost)
	for range q.tenants.length {
		t := q.tenants.front
		if found := t.favour(len(q.known.tenants), &most); found {
			t.spent = 0
			return true
		}
		q.tenants.join(q.tenants.leave())
	}
	return false
}

// favour divides the part of one of so many tenants among its users.
func (t *tenant) favour(tenants int, most *Holding) bool {
	parts := tenants * len(t.members)
	if len(t.members) > 1 && parts > most.Cost {
		return false // with one command each, they would hold more than its part
	}
	for range t.users.length {
		u := t.users.front
		if u.queued > 0 && u.holding.Cost*parts < most.Cost && u.holding.Bytes*parts < most.Bytes {
			u.spent = 0
			return true
		}
		t.users.join(t.users.leave())
	}
	return false
}

// gentleTrip is the least round trip that a bulk load may cause beside other users.
const gentleTrip = 3 * time.Millisecond

// roomForPatient is the cost that a user's patient commands may add to what is in flight.
//
// Nothing overtakes what is in flight. So while another user has callers who cannot wait, a bulk load
// may only lengthen the path by a quarter. It keeps a quarter of that room, however busy they are.
func (q *Queue) roomForPatient(now time.Duration, u *user) int {
	if !q.hurried.anyBut(now, u) {
		return math.MaxInt32
	}
	c := &q.credit
	window := min(c.limit()/2, inTrip(c.rate, max(gentleTrip, c.path*5/4)))
	return max(window-c.inFlight-c.boarding, max(leastCredit, window/4)-min(u.holding.Cost, u.bulk.inFlight(c)))
}

// bulk tells a user's patient commands from its others, among those in flight. It takes them to be answered in order.
type bulk struct {
	// cost has been sent since none was in flight. All of it is answered when credit.served has reached answeredAt.
	cost       int
	answeredAt uint64
}

func (b *bulk) add(c *credit, cost int) {
	b.cost = b.inFlight(c) + cost
	b.answeredAt = c.served + uint64(c.inFlight+c.boarding+cost)
}

// inFlight may be too much, until the last of them is answered.
func (b *bulk) inFlight(c *credit) int {
	if c.served >= b.answeredAt {
		return 0
	}
	return b.cost
}

// hurried are the last two users who have sent commands that were not patient, the latest first.
type hurried [2]struct {
	user *user
	at   time.Duration
}

func (h *hurried) note(now time.Duration, u *user) {
	if h[0].user != u {
		h[1], h[0].user = h[0], u
	}
	h[0].at = now
}

func (h *hurried) anyBut(now time.Duration, u *user) bool {
	other := h[0]
	if other.user == u {
		other = h[1]
	}
	return other.user != nil && now-other.at < memory
}
