package room

import (
	"github.com/tallyhouse/tallyhouse/internal/state/claim"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/price"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/store"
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
// One that needs more than its proposer has claimed steps aside until it has: see package claim.

// tenantShares is the part of an Admission that works out what a command asks of each tenant's share.
type tenantShares struct {
	// For each of these tenants: how many commands this proposer has refused.
	refusing *tenant.Set
	refusals []uint64
	// lastRefused is the tenant that was counted last.
	lastRefused int
	// fullReplies are made once, since a tenant at its limit may be refused a million times a second.
	fullReplies []command.Reply

	// Of the batch being filled.
	ledger        *store.Ledger
	commonRefuses store.Need // the least that the common room has no room for

	// Of the command in hand: a demand for each tenant, and the records that it counts on finding.
	demands    []demand
	conditions claim.Conditions
	records    int
	name       [command.TenantNameBytes]byte
}

// demand is what a command may add to a tenant's share, or with tenant.None to the common room.
type demand struct {
	tenant int
	need   store.Need
	bytes  int64
}

// SharesFit reports whether there is room for all tenants' shares at once.
func (a *Admission) SharesFit(summary *Summary) bool {
	return summary.ledger.Promised == price.Footprint{} || store.HasRoomFor(&a.limits, &summary.ledger, a.fixed)
}

// RoomForShares is the most that the tenants' shares may add up to.
func (a *Admission) RoomForShares() int64 {
	room := a.limits.Records.Minus(a.fixed).Minus(a.limits.InFlight)
	return claim.SharesWithin(max(min(room.MemoryBytes, room.SnapshotBytes), 0))
}

// TenantUse is what a tenant has of its share, and how many commands this proposer has refused for it.
type TenantUse struct {
	tenant.Tenant
	UsedBytes int64
	Refusals  uint64
}

// Tenants describes those that are in force, without their refusals.
func (s *Summary) Tenants() (uses []TenantUse) {
	for i, t := range s.ledger.Set.All() {
		uses = append(uses, TenantUse{Tenant: t, UsedBytes: s.ledger.UsedBytes(i)})
	}
	return uses
}

// Tenants is the summary's, with this proposer's refusals.
func (a *Admission) Tenants(summary *Summary) []TenantUse {
	uses := summary.Tenants()
	if a.shares.refusing == summary.ledger.Set {
		for i := range uses {
			uses[i].Refusals = a.shares.refusals[i]
		}
	}
	return uses
}

// keptForTenants is what the common room must leave free: the unused shares, the nodes that
// holds have paid for and do without, and what the common room's own commands can pass it by.
func (a *Admission) keptForTenants(summary *Summary) price.Footprint {
	if summary.ledger.Promised == (price.Footprint{}) || !a.SharesFit(summary) {
		return price.Footprint{}
	}
	return summary.ledger.Unused.Plus(price.Footprint{MemoryBytes: summary.sparedNodeBytes}).Plus(a.limits.InFlight)
}

func (s *tenantShares) begin(l *store.Ledger, commonRefuses store.Need) {
	if s.ledger, s.commonRefuses = l, commonRefuses; s.refusing != l.Set {
		s.refusing, s.refusals, s.fullReplies = l.Set, make([]uint64, len(l.Used)), nil
		for _, t := range l.Set.All() {
			s.fullReplies = append(s.fullReplies, command.TenantFull(t.Name))
		}
	}
}

func (s *tenantShares) countRefusal(i int) {
	s.refusals[i]++
	s.lastRefused = i
}

// Retract is for the last Decision, if its Refusal is not passed on.
func (a *Admission) Retract(d Decision) {
	if d.Refusal.IsForShare() {
		a.shares.refusals[a.shares.lastRefused]--
	}
}

// any reports whether any tenant has a share.
func (s *tenantShares) any() bool { return s.ledger.Promised.MemoryBytes > 0 }

// commonRefusal judges a demand on the common room.
func (s *tenantShares) commonRefusal(d demand) command.Reply {
	if d.need >= s.commonRefuses {
		return ReplyFull
	}
	return nil
}

// gather lists the demands of a command. Without a Finding it takes every record to be new.
func (s *tenantShares) gather(c command.Parts, f Finding) {
	s.demands, s.records = s.demands[:0], 0
	s.conditions.Reset()
	for i := range c {
		if growth := price.PartGrowth(c, i); growth != (price.Footprint{}) {
			s.gatherRecord(c[i].TenantName(s.name[:]), f.next(), growth)
		}
	}
}

func (s *tenantShares) gatherRecord(name []byte, f Found, growth price.Footprint) {
	i, limited := s.roomOf(name)
	if i != tenant.None && f.PaidBytes > 0 {
		s.conditions.Rely(s.records, int64(f.PaidBytes))
	}
	if bytes := growth.MemoryBytes - int64(f.PaidBytes+f.PrepaidBytes); limited && bytes > 0 {
		s.add(demand{i, f.need, bytes})
	}
	if !f.Unnumbered {
		s.records++
	}
}

// roomOf returns the tenant in whose share a key or an id lives, or tenant.None for
// the common room. That limits nothing until it is full.
func (s *tenantShares) roomOf(name []byte) (i int, limited bool) {
	if i = s.ledger.TenantOf(name); i != tenant.None && s.ledger.ShareBytes(i) > 0 {
		return i, true
	}
	return tenant.None, s.commonRefuses != store.NeedEnd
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
