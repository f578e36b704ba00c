package quota

import (
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/tenant"
)

// How tenants share the room for keys, holds and ids.
//
// A share is a limit: a tenant gets nothing new beyond it. It is also a promise: what a
// tenant has not used is kept from the common room, in which all other records live. If
// the shares add up to more than there is, they are only limits. The bounds never depend on
// any of this, since an Admission checks every command against them as well.
//
// Nothing here makes a command wait in line, because other tenants' commands would wait behind it.
// One that needs much of what is left steps aside, and bids for it: see bids.go.

const (
	// hasteSpan is how long another proposer's commands are allowed to stay unseen.
	hasteSpan = 250 * command.Millisecond
	// A tenant that grows fast has one in so many of its usual bytes in flight.
	hastyPart = 8
)

// tenantShares is the part of an Admission that keeps tenants inside their shares.
type tenantShares struct {
	proposers int64
	// For each of these tenants: the bytes that this proposer's commands may add, and how many it has refused.
	tenants  *tenant.Set
	inFlight []int64
	refusals []uint64
	// boldSince is when its bytes in flight last passed the safe part.
	boldSince []command.Time
	// earlier is what each used between one and two hasteSpans ago, and later what it did at notedAt.
	earlier, later []int64
	notedAt        command.Time
	// fullReplies are made once, since a tenant at its limit may be refused a million times a second.
	fullReplies []command.Reply

	bidding

	// Of the batch being filled.
	ledger        *ledger
	now, agreed   command.Time
	commonRefuses need // the least that the common room has no room for

	// demands are those of the command in hand, one for each tenant.
	demands []demand
}

// demand is what a command may add to a tenant's share, or with tenant.None to the common room.
type demand struct {
	tenant int
	need   need
	bytes  int64
}

// shareClaim points into the inFlight of its time, so it outlives a change of the tenants.
type shareClaim struct {
	inFlight *int64
	bytes    int64
}

// hasRoomFor reports whether the limits can keep the promise of all shares.
func (l *limits) hasRoomFor(shares *ledger, fixed Footprint) bool {
	return shares.promised.plus(fixed).plus(l.inFlight).within(l.records)
}

// SharesFit reports whether there is room for all tenants' shares at once.
func (a *Admission) SharesFit(summary *Summary) bool {
	return summary.ledger.promised == Footprint{} || a.limits.hasRoomFor(&summary.ledger, a.fixed)
}

// RoomForShares is the most that the tenants' shares may add up to.
func (a *Admission) RoomForShares() int64 {
	room := a.limits.records.minus(a.fixed).minus(a.limits.inFlight)
	return max(min(room.MemoryBytes, room.SnapshotBytes), 0) / (marginPart + 1) * marginPart
}

// TenantUse is what a tenant has of its share, and how many commands this proposer has refused for it.
type TenantUse struct {
	tenant.Tenant
	UsedBytes int64
	Refusals  uint64
}

// Tenants describes those that are in force.
func (a *Admission) Tenants(summary *Summary) (uses []TenantUse) {
	for i, t := range summary.ledger.tenants.All() {
		use := TenantUse{Tenant: t, UsedBytes: summary.ledger.used[i].MemoryBytes}
		if a.shares.tenants == summary.ledger.tenants {
			use.Refusals = a.shares.refusals[i]
		}
		uses = append(uses, use)
	}
	return uses
}

// keptForTenants is what the common room must leave free: the unused shares, the nodes that
// holds have paid for and do without, and what the common room's own commands can pass it by.
func (a *Admission) keptForTenants(summary *Summary) Footprint {
	if summary.ledger.promised == (Footprint{}) || !a.SharesFit(summary) {
		return Footprint{}
	}
	return summary.ledger.unused.plus(Footprint{MemoryBytes: summary.sparedNodeBytes}).plus(a.limits.inFlight)
}

func (s *tenantShares) begin(l *ledger, commonRefuses need, stamp command.Time) {
	if s.ledger, s.commonRefuses = l, commonRefuses; s.tenants != l.tenants {
		s.tenants, s.inFlight, s.refusals = l.tenants, make([]int64, len(l.used)), make([]uint64, len(l.used))
		s.fullReplies, s.notedAt, s.boldSince = nil, 0, make([]command.Time, len(l.used))
		for _, t := range l.tenants.All() {
			s.fullReplies = append(s.fullReplies, command.TenantFull(t.Name))
		}
	}
	if stamp >= s.notedAt+hasteSpan {
		s.noteUse(stamp)
	}
}

func (s *tenantShares) noteUse(stamp command.Time) {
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
func (s *tenantShares) allowance(i int) int64 {
	share, used := s.ledger.shareBytes(i), s.spokenFor(i)
	left, margin := share-used, ceiling(share)-max(share, used)
	return max(left-(s.proposers-1)*s.grownBytes(i), left/hastyPart, margin) / s.proposers
}

// grownBytes is what a tenant has lately grown by.
func (s *tenantShares) grownBytes(i int) int64 {
	return max(s.ledger.used[i].MemoryBytes-s.earlier[i], 0)
}

// any reports whether any tenant has a share.
func (s *tenantShares) any() bool { return s.ledger.promised.MemoryBytes > 0 }

// judge decides on a command without a number, for which the room is not ample.
func (s *tenantShares) judge(c command.Command, f Finding) (d Decision) {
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
			s.refusals[each.tenant]++
		}
		return Decision{Refusal: refusal}
	}
	return d
}

// ample reports whether a command without a number fits even if all its records are new. Most
// are not, so they may claim only half of what refusal allows: the rest is for those that are.
func (s *tenantShares) ample(c command.Command) bool {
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

func (s *tenantShares) refusal(d demand) command.Reply {
	if d.tenant == tenant.None {
		if d.need >= s.commonRefuses {
			return replyFull
		}
		return nil
	}
	share, used := s.ledger.shareBytes(d.tenant), s.ledger.used[d.tenant].MemoryBytes
	inFlight, unseen := s.inFlight[d.tenant], (s.proposers-1)*s.grownBytes(d.tenant)
	// A command that goes alone may count on the margin too, so that large ones get nearer to the end of a share.
	fitsAlone := inFlight == 0 && s.spokenFor(d.tenant)+unseen+s.proposers*d.bytes <= ceiling(share)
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
		return (shareBytes + ceiling(shareBytes)) / 2
	}
	return ceiling(shareBytes)
}

// claim sets aside the demands of the command that was judged last.
func (s *tenantShares) claim(claim *Claim) {
	if s.inHand != nil {
		*s.inHand = Tender{bids: s.inHand.bids, admitted: true}
		claim.tenders, claim.perishable = append(claim.tenders, s.inHand), true
	}
	for _, d := range s.demands {
		if d.tenant != tenant.None && s.bidCovering(d) == nil {
			if !s.isBold(d.tenant) {
				s.boldSince[d.tenant] = s.now
			}
			s.inFlight[d.tenant] += d.bytes
			claim.perishable = claim.perishable || s.isBold(d.tenant)
			claim.shares = append(claim.shares, shareClaim{&s.inFlight[d.tenant], d.bytes})
		}
	}
}

// gather lists the demands of a command. Without a Finding it takes every record to be new.
func (s *tenantShares) gather(c command.Command, f Finding) {
	s.demands = s.demands[:0]
	for r := command.NewReader(c); !r.Done(); {
		switch kind := r.Kind(); {
		case kind == command.KindOnce:
			id, _ := r.Once()
			need := f.next().need
			if i, limited := s.roomOf(id); limited && need == needNew {
				s.add(demand{i, need, onceGrowth(id, r).MemoryBytes})
			}
		case kind.IsGroup():
			r.Group()
		default:
			var op command.Op
			if r.Op(&op); mayCreate(&op) {
				s.gatherOp(&op, f.next())
			}
		}
	}
}

func (s *tenantShares) gatherOp(op *command.Op, f found) {
	if f.need == needNothing {
		return
	}
	if i, limited := s.roomOf(op.Key); limited {
		s.add(demand{i, f.need, opGrowth(op).MemoryBytes - int64(f.paidBytes)})
	}
}

// roomOf returns the tenant in whose share a key or an id lives, or tenant.None for
// the common room. That limits nothing until it is full.
func (s *tenantShares) roomOf(name []byte) (i int, limited bool) {
	if i = s.ledger.tenantOf(name); i != tenant.None && s.ledger.shareBytes(i) > 0 {
		return i, true
	}
	return tenant.None, s.commonRefuses != needEnd
}

func (s *tenantShares) add(d demand) {
	for i := range s.demands {
		if earlier := &s.demands[i]; earlier.tenant == d.tenant {
			earlier.need, earlier.bytes = max(earlier.need, d.need), earlier.bytes+d.bytes
			return
		}
	}
	s.demands = append(s.demands, d)
}
