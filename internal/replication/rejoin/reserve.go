package rejoin

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/replication/liveness"
)

// Request asks a peer to reserve an incarnation.
type Request struct {
	// Incarnation is the one to reserve, and Voted the one in which the asker's disk last voted.
	Incarnation, Voted Incarnation
	// Trusted means that the asker might vote from its disk.
	Trusted bool
}

// Answer holds every reservation that is durable at its sender. The asker learns
// whether it got its own, and gets back those of others that it has forgotten.
type Answer struct {
	Reserved Incarnations
	// Yours is the asker's progress, as the sender remembers it.
	Yours Progress
	// Needs is not empty if the sender may have forgotten reservations.
	Needs Set
}

// search is a starting replica's search for an incarnation that is higher than all its earlier
// ones.
type search struct {
	// wanted is the incarnation being asked for, or zero between two attempts.
	wanted Incarnation
	// granted holds the signature of each peer that has reserved it.
	granted [MaxReplicas]signature
	// shown holds what each peer last had reserved for this replica.
	shown [MaxReplicas]holding
	// answered are the peers that have answered at all.
	answered Set
	// contested holds, for each replica, a count that two of its incarnations asked for.
	contested [MaxReplicas]uint32
	ask       liveness.Backoff
}

// signature says which incarnation of a peer gave an answer. The peer may be starting too. So
// by is either an incarnation that it has won, and then named is set, or one that it is still
// asking for.
type signature struct {
	by    Incarnation
	named bool
	needs Set
}

// holding is the count that a peer has reserved for this replica, and who said so.
type holding struct {
	count uint32
	signature
}

// reserve draws an incarnation if it may, and returns a request if one is due.
func (r *Replica) reserve(now time.Duration, c Cluster) *Request {
	s := &r.search
	// A new incarnation has to be logged. If the log is short of room, what is left is needed to
	// finish a checkpoint, and a replica that restarts again and again must not use it up.
	if s.wanted == 0 && r.knowsItsPast() && r.mayRaiseCount(c.Joined[r.cfg.ID]) && c.Room {
		r.drawIncarnation()
	}
	if r.sufficeAlone(r.countGrants()) || r.durable.Reserved[r.cfg.ID] < s.wanted || !s.ask.Attempt(now, r.cfg.Timeouts.Missing()) {
		return nil
	}
	return r.request()
}

// request asks for the wanted incarnation. Between two attempts it asks for the highest one
// known instead, so that peers hear of it (see mayRaiseCount). It calls the disk untrusted only
// once that is durable: peers then let it outbid a replacement, so a restart must not bring the
// trust back.
func (r *Replica) request() *Request {
	return &Request{r.reserved[r.cfg.ID], r.found.Incarnation, r.durable.Trusted}
}

// knowsItsPast makes a strict start hear from a quorum before it draws an incarnation. A disk
// that was rolled back could otherwise draw a forgotten one again, and take its old grants for
// new ones. A disk that is trusted is one of that quorum.
func (r *Replica) knowsItsPast() bool {
	var heard Headcount
	for id, h := range r.search.shown {
		if r.search.answered.Has(id) {
			heard.Add(id, h.needs)
		}
	}
	return !r.cfg.Strict || r.sufficeAlone(heard) || r.sufficeWithOwnDisk(heard)
}

// mayRaiseCount reports whether this replica may ask for the count after the highest that it
// knows. It may if that count has been used, or has reached so many peers that any successor
// must hear of it.
//
// Otherwise a replica that kept restarting while only one peer heard it could leave a high
// count there. Its successor, on an empty disk, might win a lower one, and would then look
// superseded to that peer.
func (r *Replica) mayRaiseCount(joined Incarnation) bool {
	highest, holders := r.reserved[r.cfg.ID].Count(), 0
	for id, h := range r.search.shown {
		if h.count >= highest && r.stillCounts(id, h.signature) {
			holders++
		}
	}
	used := max(joined, r.found.Incarnation)
	return highest <= used.Count() || holders >= r.cfg.majority()-1
}

func (r *Replica) drawIncarnation() {
	count := Incarnation(r.reserved[r.cfg.ID].Count()) + 1
	wanted := count<<32 | r.diskTag() | Incarnation(r.cfg.Rand.Uint32N(1<<randomBits))
	r.search.wanted, r.reserved[r.cfg.ID] = wanted, wanted
	r.search.ask.Reset()
	r.unlogged = AtOnce
}

func (r *Replica) diskTag() Incarnation { return Incarnation(uint32(r.cfg.Disk) << randomBits) }

func (r *Replica) giveUpWanted() {
	if s := &r.search; r.incarnation == 0 {
		s.wanted, s.granted = 0, [MaxReplicas]signature{}
	}
}

func (r *Replica) countGrants() (grants Headcount) {
	for id, g := range r.search.granted {
		if r.stillCounts(id, g) {
			grants.Add(id, g.needs)
		}
	}
	return grants
}

// sufficeAlone reports whether some peers are a quorum for this replica's reservation. They need not wait
// for its own disk: either that is one of the bad minority, or it remembers every count that it has had.
func (r *Replica) sufficeAlone(peers Headcount) bool {
	return peers.without(r.cfg.ID).Reaches(r.cfg.majority())
}

func (r *Replica) sufficeWithOwnDisk(peers Headcount) bool {
	peers.Add(r.cfg.ID, r.Needs())
	return r.trusted() && peers.Reaches(r.cfg.majority())
}

// stillCounts reports whether a peer's answer can be relied on. It cannot if the peer may have
// had a later incarnation since. That one may have lost the disk, and rebuilt its reservations
// from replicas that we had not asked yet, so that it knows nothing of the grant. If the peer
// was itself still asking for a count when it answered, and that count is contested, its
// successor may have the very same count.
func (r *Replica) stillCounts(id int, g signature) bool {
	outdone := !g.named && g.by.Count() == r.search.contested[id]
	return g.by != 0 && g.by.Count() >= r.reserved[id].Count() && !outdone
}

// HearRequest reserves what a peer asks for, if it may. room says whether the log can take that.
func (r *Replica) HearRequest(from int, m *Request, room bool) {
	if !r.trusted() {
		return // it may have forgotten a higher reservation
	}
	// An old machine that comes back while its replacement is joining could
	// otherwise outbid it, and vote from a disk that nothing supersedes.
	if m.Incarnation.Count() > r.reserved[from].Count() && !r.reserved[from].displaces(m) {
		if !room {
			return // it asks again
		}
		r.reserved[from], r.unlogged = m.Incarnation, AtOnce
	}
	r.owesAnswer[from] = true
}

// TakeAnswer returns the answer that a peer is owed, once its reservation is durable, or nil.
func (r *Replica) TakeAnswer(to int) *Answer {
	if !r.owesAnswer[to] || r.durable.Reserved[to] != r.reserved[to] {
		return nil
	}
	r.owesAnswer[to] = false
	return &Answer{r.durable.Reserved, r.seen[to], r.Needs()}
}

// HearAnswer takes in the answer of a peer's given incarnation.
func (r *Replica) HearAnswer(from int, incarnation Incarnation, m *Answer) {
	if r.Member() {
		return
	}
	s, theirs := &r.search, m.Reserved[r.cfg.ID]
	r.CheckStale(m.Yours)
	r.checkReplaced(theirs)
	r.checkVerified(theirs)
	r.mergeReservations(m.Reserved)
	g := signature{m.Reserved[from], incarnation == m.Reserved[from], m.Needs}
	s.shown[from], s.answered = holding{theirs.Count(), g}, s.answered|1<<from
	switch {
	case s.wanted == 0:
	case theirs == s.wanted && g.by.Count() >= s.granted[from].by.Count():
		s.granted[from] = g
	case theirs != s.wanted && theirs.Count() >= s.wanted.Count():
		r.giveUpWanted()
	}
}

// mergeReservations takes in a peer's reservations, which is how a replica gets back those that
// it has lost.
//
// If two incarnations of a replica have asked for one count, it becomes void here. Either may
// have won it, with the help of a grant that this replica has forgotten, so neither may get it
// from here now. Once this replica has its own incarnation it keeps that entry, because its
// answers are signed with it.
func (r *Replica) mergeReservations(heard Incarnations) {
	for id, i := range heard {
		held := r.reserved[id]
		switch {
		case id == r.cfg.ID && r.incarnation != 0:
		case i.Count() > held.Count():
			r.reserved[id] = i
		case i.Count() == held.Count() && i != held && id != r.cfg.ID:
			r.search.contested[id] = i.Count()
			r.reserved[id] = held.void()
		}
		if r.reserved[id] != held {
			r.unlogged = AtOnce
		}
	}
}
