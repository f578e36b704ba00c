package quota

import (
	"github.com/tallyhouse/tallyhouse/internal/state/claim"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/tenant"
)

// How format 7 keeps tenants inside their shares, where format 8 has claims. Each proposer takes an
// equal part of what it thinks is left, and beacons say who wants more (format7_bids.go) and
// who may have commands held up (format7_unseen.go). A proposer that is not heard can pass a share.

const (
	// hasteSpan is how long another proposer's commands are allowed to stay unseen.
	hasteSpan = 250 * command.Millisecond
	// A tenant that grows fast has one in so many of its usual bytes in flight.
	hastyPart = 8
)

// biddingRule is the shareRule of format 7.
type biddingRule struct {
	*tenantShares
	proposers int64
	// For each of these tenants: the bytes that this proposer's commands may add, and
	// when those last passed the safe part.
	tenants   *tenant.Set
	inFlight  []int64
	boldSince []command.Time
	// earlier is what each used between one and two hasteSpans ago, and later what it did at notedAt.
	earlier, later []int64
	notedAt        command.Time

	bidding

	now, agreed command.Time
}

// biddingAllotment is the part of an Allotment that only format 7 has.
type biddingAllotment struct {
	shares     []shareCharge
	tenders    []*Tender
	perishable bool
}

// Perishable reports that the batch must be proposed so, since it takes room that the others keep for it only for a while.
func (c *biddingAllotment) Perishable() bool { return c.perishable }

// shareCharge points into the inFlight of its time, so it outlives a change of the tenants.
type shareCharge struct {
	inFlight *int64
	bytes    int64
}

func (s *biddingRule) release(c *biddingAllotment) {
	for _, share := range c.shares {
		*share.inFlight -= share.bytes
	}
	for _, t := range c.tenders {
		t.landed, s.untold = true, true
	}
	*c = biddingAllotment{shares: c.shares[:0]}
}

func (s *biddingRule) begin(summary *Summary, stamp command.Time) {
	if s.now, s.agreed = stamp, summary.Clock; s.tenants != s.ledger.tenants {
		count := len(s.ledger.used)
		s.tenants, s.inFlight, s.boldSince, s.notedAt = s.ledger.tenants, make([]int64, count), make([]command.Time, count), 0
	}
	if stamp >= s.notedAt+hasteSpan {
		s.noteUse(stamp)
	}
}

func (s *biddingRule) noteUse(stamp command.Time) {
	s.earlier, s.later = s.later, s.earlier[:0]
	for _, used := range s.ledger.used {
		s.later = append(s.later, used.MemoryBytes)
	}
	if stamp >= s.notedAt+2*hasteSpan {
		s.earlier = append(s.earlier[:0], s.later...)
	}
	s.notedAt = stamp
}

// allowance is the most that this proposer may have in flight for a tenant.
//
// Every other proposer may be admitting as much, unseen, so each has an equal part of what is left.
// But they do not keep step: what one has seen land, each of the others may be about to add as
// well. Until that is known, it sends little at a time. Its part of the margin is always safe.
func (s *biddingRule) allowance(i int) int64 {
	share, used := s.ledger.shareBytes(i), s.spokenFor(i)
	left, margin := share-used, claim.Ceiling(share)-max(share, used)
	return max(left-(s.proposers-1)*s.grownBytes(i), left/hastyPart, margin) / s.proposers
}

// grownBytes is what a tenant has lately grown by.
func (s *biddingRule) grownBytes(i int) int64 {
	return max(s.ledger.used[i].MemoryBytes-s.earlier[i], 0)
}

func (s *biddingRule) judge(c command.Parts, f Finding) (d Decision) {
	s.gather(c, f)
	for _, each := range s.demands {
		if s.inHand == nil && s.isLarge(each) {
			s.takeSpare(each)
		}
		refusal := s.refusal(each)
		if refusal == nil {
			if d.Refusal == nil && each.tenant != tenant.None && s.outrunsNews(each) && !s.hasWon(each) {
				d = Decision{Refusal: command.TenantHurried, NeedsNews: true}
			}
			continue
		}
		if refusal.IsHurried() && s.isLarge(each) && s.inHand == nil {
			d = Decision{Refusal: refusal, NeedsBid: true}
			continue // another share may have no room at all
		}
		if each.tenant != tenant.None {
			s.countRefusal(each.tenant)
		}
		return Decision{Refusal: refusal}
	}
	return d
}

// ample takes only half of what refusal allows. The rest is for commands that are known to make records.
func (s *biddingRule) ample(c command.Parts) bool {
	s.gather(c, nil)
	for _, d := range s.demands {
		if d.tenant == tenant.None {
			return false // it is listed only if the common room is full
		}
		share, used := s.ledger.shareBytes(d.tenant), s.ledger.used[d.tenant].MemoryBytes
		if used+d.bytes > share || 2*(s.inFlight[d.tenant]+d.bytes) > s.allowance(d.tenant) || s.takesKeptRoom(d) || s.outrunsNews(d) {
			return false
		}
	}
	return true
}

func (s *biddingRule) refusal(d demand) command.Reply {
	if d.tenant == tenant.None {
		return s.commonRefusal(d)
	}
	share, used := s.ledger.shareBytes(d.tenant), s.ledger.used[d.tenant].MemoryBytes
	inFlight, unseen := s.inFlight[d.tenant], (s.proposers-1)*s.grownBytes(d.tenant)
	// A command that goes alone may count on the margin too, so that large ones get nearer to the end of a share.
	fitsAlone := inFlight == 0 && s.spokenFor(d.tenant)+unseen+s.proposers*d.bytes <= claim.Ceiling(share)
	switch {
	case used+d.bytes > tenantLimit(share, d.need):
		return s.fullReplies[d.tenant]
	case s.hasWon(d):
		return nil
	case !fitsAlone && inFlight+d.bytes > s.allowance(d.tenant), s.takesKeptRoom(d):
		return command.TenantHurried
	}
	return nil
}

// tenantLimit is how far commands with that need may take a tenant.
func tenantLimit(shareBytes int64, n need) int64 {
	switch n {
	case needNew:
		return shareBytes
	case needLargeGrowth:
		return (shareBytes + claim.Ceiling(shareBytes)) / 2
	}
	return claim.Ceiling(shareBytes)
}

func (s *biddingRule) charge(batch *Allotment, c command.Command) command.Command {
	if s.inHand != nil {
		*s.inHand = Tender{bids: s.inHand.bids, admitted: true}
		batch.tenders, batch.perishable = append(batch.tenders, s.inHand), true
	}
	for _, d := range s.demands {
		if d.tenant != tenant.None && s.bidCovering(d) == nil {
			if !s.isBold(d.tenant) {
				s.boldSince[d.tenant] = s.now
			}
			s.inFlight[d.tenant] += d.bytes
			batch.perishable = batch.perishable || s.isBold(d.tenant)
			batch.shares = append(batch.shares, shareCharge{&s.inFlight[d.tenant], d.bytes})
		}
	}
	return c
}

// bequest is what binds a proposer for some seconds after format 8 has come into force: the room
// that it would have kept for commands which its peers admitted before. It returns nil once none can land.
func (s *biddingRule) bequest(summary *Summary, stamp command.Time) (takesKeptRoom func(demand) bool) {
	s.agreed = summary.Clock
	for range s.livePeers {
		s.begin(summary, stamp)
		return s.takesKeptRoom
	}
	return nil
}
