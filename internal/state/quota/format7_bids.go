package quota

import (
	"cmp"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/state/claim"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/tenant"
)

// How, in format 7, a command gets more of a share than its proposer's equal part of what is left.
//
// The proposer bids for the room: it tells the others, who from then on admit as if the room were
// taken. Once what they admitted before has had time to land, the command goes if it still fits beside
// all earlier bids. Of two bidders the later has heard of the earlier by then, so they cannot both take one room.
//
// Like all else about shares this is advice among proposers, and no command's result depends on it.

const (
	// BidSpan is how long a bid must have stood.
	BidSpan = hasteSpan
	// MaxBids keeps a proposer's list short enough to send, and one tenant from filling it.
	MaxBids, maxTenantsBids = 64, 4
)

// Bid is a proposer's notice that it means to add so much to a tenant's share.
type Bid struct {
	Tenant   string
	Bytes    int64
	MadeAt   command.Time
	Proposer int
	// Landed means that its command has been applied there, and soon will be everywhere.
	Landed bool
}

func (b *Bid) precedes(other *Bid) bool {
	return cmp.Or(cmp.Compare(b.MadeAt, other.MadeAt), cmp.Compare(b.Proposer, other.Proposer)) < 0
}

// Tender is the bids of one command, one for each share that it needs much of.
type Tender struct {
	bids []ownBid
	// A tender that has been admitted stands until endsAt, which is set once its command has landed.
	admitted, landed bool
	endsAt           command.Time
	// spare means that its commit went stale while it waited. It stands until endsAt for the script's next run.
	spare bool
}

type ownBid struct {
	Bid
	need need
	// usedBefore is what the tenant had when the bid was made.
	usedBefore int64
}

// bidding is the part of a biddingRule that knows the bids.
type bidding struct {
	// tenders are oldest first.
	tenders []*Tender
	// peers is by proposer.
	peers []peerNews
	// untold means that a command which had a bid has landed since Bids was called.
	untold bool
	// inHand is that of the command being judged, if it has one.
	inHand *Tender
}

// Bids lists those that the other proposers must know of.
func (a *Admission) Bids(now command.Time) []Bid {
	a.bids.untold = false
	return a.bids.appendNotices(a.standingBids(now), now)
}

// HasLanded reports that the others should be told at once, since they count a command both as bid for and as used.
func (a *Admission) HasLanded() bool { return a.bids.untold }

func (a *Admission) standingBids(now command.Time) (bids []Bid) {
	s := &a.bids
	s.tenders = slices.DeleteFunc(s.tenders, func(t *Tender) bool {
		if t.landed && t.endsAt == 0 {
			t.endsAt = now + hasteSpan // until the others have seen it land
		}
		return t.endsAt != 0 && now >= t.endsAt
	})
	for _, t := range s.tenders {
		for _, b := range t.bids {
			b.Landed = t.landed
			bids = append(bids, b.Bid)
		}
	}
	return bids
}

// Bid is for the command that has just got a Decision with NeedsBid. It returns nil if there are too
// many already. The tender must be withdrawn in the end, whatever becomes of its command.
func (a *Admission) Bid(proposer int) *Tender {
	s, t := &a.bids, new(Tender)
	standing := a.standingBids(a.stamp)
	for _, d := range s.demands {
		if !s.isLarge(d) {
			continue
		}
		bid := Bid{Tenant: s.ledger.tenants.All()[d.tenant].Name, Bytes: d.bytes, MadeAt: a.stamp, Proposer: proposer}
		if standing = append(standing, bid); len(standing) > MaxBids || countBids(standing, bid.Tenant) > maxTenantsBids {
			return nil
		}
		t.bids = append(t.bids, ownBid{bid, d.need, s.ledger.used[d.tenant].MemoryBytes})
	}
	s.tenders = append(s.tenders, t)
	return t
}

func countBids(bids []Bid, tenant string) (count int) {
	for _, b := range bids {
		if b.Tenant == tenant {
			count++
		}
	}
	return count
}

// withdraw ends a tender, unless its command has been admitted or will come again. It takes nil for none.
func (s *bidding) withdraw(t *Tender) {
	if t != nil && !t.admitted && !t.spare {
		s.tenders = slices.DeleteFunc(s.tenders, func(other *Tender) bool { return other == t })
	}
}

// IsContested reports whether a tender would fit but for earlier bids, or for commands in flight. It then does well to wait.
func (a *Admission) IsContested(t *Tender, now command.Time, summary *Summary) bool {
	s, l := &a.bids, &summary.ledger
	s.now, s.agreed = now, summary.Clock
	for i, tenant := range l.tenants.All() {
		b := t.bidFor(tenant.Name)
		if b == nil || l.tenants != s.tenants {
			continue
		}
		free := tenantLimit(tenant.ShareBytes, b.need) - l.used[i].MemoryBytes - b.Bytes
		if free >= 0 && s.inFlight[i]+s.bytesAhead(t, b, i) > free {
			return true
		}
	}
	return false
}

func (t *Tender) bidFor(tenant string) *ownBid {
	if t == nil {
		return nil
	}
	if i := slices.IndexFunc(t.bids, func(b ownBid) bool { return b.Tenant == tenant }); i >= 0 {
		return &t.bids[i]
	}
	return nil
}

// isLarge reports whether a demand would not fit if every proposer had one like it.
func (s *biddingRule) isLarge(d demand) bool {
	return d.tenant != tenant.None && s.ledger.used[d.tenant].MemoryBytes+s.proposers*d.bytes > claim.Ceiling(s.ledger.shareBytes(d.tenant))
}

// keepForNextRun is for a commit that is too late.
func (s *bidding) keepForNextRun(now command.Time) {
	if s.inHand != nil {
		s.inHand.spare, s.inHand.endsAt = true, now+hasteSpan
	}
}

// takeSpare gives the command in hand a tender that is left over, if that wins it the room for a demand.
func (s *biddingRule) takeSpare(d demand) {
	for _, t := range s.tenders {
		if s.inHand = t; t.spare && s.hasWon(d) {
			return
		}
	}
	s.inHand = nil
}

// bidCovering returns the bid of the command in hand for a demand, or nil.
func (s *biddingRule) bidCovering(d demand) *ownBid {
	if b := s.inHand.bidFor(s.ledger.tenants.All()[d.tenant].Name); b != nil && b.Bytes >= d.bytes {
		return b
	}
	return nil
}

// hasWon reports whether the command in hand has a bid that gives it the room for a demand.
func (s *biddingRule) hasWon(d demand) bool {
	b := s.bidCovering(d)
	if b == nil {
		return false
	}
	share, used := s.ledger.shareBytes(d.tenant), s.ledger.used[d.tenant].MemoryBytes
	after := used + s.inFlight[d.tenant] + s.bytesAhead(s.inHand, b, d.tenant) + d.bytes
	// A tenant that has grown all the same may go on doing so at the others, unseen.
	unseen := (s.proposers - 1) * min(max(used-b.usedBefore, 0), (claim.Ceiling(share)-share)/s.proposers)
	return after <= tenantLimit(share, d.need) && after+unseen <= claim.Ceiling(share)
}

// bytesAhead sums what comes before one of this proposer's bids for tenant i. A silent peer may not have heard it.
func (s *biddingRule) bytesAhead(t *Tender, b *ownBid, i int) (bytes int64) {
	for p := range s.livePeers {
		if s.isSilent(p) {
			bytes += s.keptFor(p, i)
			continue
		}
		for _, other := range p.bids {
			if other.Tenant == b.Tenant && other.precedes(&b.Bid) {
				bytes += other.Bytes
			}
		}
	}
	for _, earlier := range s.tenders[:max(slices.Index(s.tenders, t), 0)] {
		if other := earlier.bidFor(b.Tenant); other != nil && !earlier.admitted {
			bytes += other.Bytes
		}
	}
	return bytes + s.wonBytes(b.Tenant)
}

// wonBytes sums this proposer's bids whose commands are in flight. They are no part of its allowance.
func (s *bidding) wonBytes(tenant string) (bytes int64) {
	for _, t := range s.tenders {
		if b := t.bidFor(tenant); b != nil && t.admitted && !t.landed {
			bytes += b.Bytes
		}
	}
	return bytes
}

// spokenFor is what a tenant uses, and what has been bid for. The bids that win fit in the share together.
func (s *biddingRule) spokenFor(i int) int64 {
	name := s.ledger.tenants.All()[i].Name
	used, bid := s.ledger.used[i].MemoryBytes, s.wonBytes(name)
	for p := range s.livePeers {
		for _, b := range p.bids {
			if b.Tenant == name && b.MadeAt != noticeTime {
				bid += b.Bytes
			}
		}
	}
	return max(used, min(used+bid, s.ledger.shareBytes(i)))
}
