package quota

import (
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/state/claim"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
	"github.com/tallyhouse/tallyhouse/internal/state/tenant"
)

// ledger is the room that each tenant's records take. Like the machine's Footprint it is
// derived, includes what has ended and is not swept yet, and affects no command's result.
//
// A share is compared with the memory that records take, which is never less than
// what they take in a snapshot. So it stands for as many bytes of both bounds.
type ledger struct {
	tenants *tenant.Set
	used    []Footprint // by tenant
	// promised is the sum of the shares' ceilings, and unused the part of it that is not taken.
	promised, unused Footprint
}

// newLedger takes over used, which has an element for each tenant.
func newLedger(tenants *tenant.Set, used []Footprint) ledger {
	l := ledger{tenants: tenants, used: used}
	for i, t := range tenants.All() {
		l.promised = l.promised.plus(Footprint{1, 1}.times(claim.Ceiling(t.ShareBytes)))
		l.unused = l.unused.plus(l.unusedBy(i))
	}
	return l
}

func emptyLedger(tenants *tenant.Set) ledger {
	return newLedger(tenants, make([]Footprint, len(tenants.All())))
}

// Tenants implements claim.Ledger.
func (l *ledger) Tenants() *tenant.Set { return l.tenants }

// UsedBytes implements claim.Ledger.
func (l *ledger) UsedBytes(i int) int64 { return l.used[i].MemoryBytes }

func (l *ledger) shareBytes(i int) int64 { return l.tenants.All()[i].ShareBytes }

func (l *ledger) unusedBy(i int) Footprint {
	most := claim.Ceiling(l.shareBytes(i))
	return Footprint{most, most}.minus(l.used[i]).atLeast(Footprint{})
}

// tenantOf takes a key as it is stored, or an id.
func (l *ledger) tenantOf(key []byte) int {
	_, name := command.SplitKey(key)
	return l.tenants.Of(name)
}

// tenantOfRecord gives a hold to the tenant of its key.
func (l *ledger) tenantOfRecord(space table.Space, name []byte) int {
	if space == spaceHolds {
		name, _ = splitHoldName(name)
	}
	return l.tenantOf(name)
}

// count adds room to the tenant of a record.
func (l *ledger) count(space table.Space, name []byte, room Footprint) {
	if i := l.tenantOfRecord(space, name); i != tenant.None {
		l.add(i, room)
	}
}

// countStored counts a record as the table holds it.
func (l *ledger) countStored(space table.Space, name, b []byte) {
	if l.tenants == nil {
		return
	}
	room := recordFootprint(space, len(name), len(b))
	if space == spaceKeys && EntryKind(b[0]&tagKindMask).IsOpaque() {
		room = room.plus(opaqueFootprint(len(name), len(b)-plainValueBytes))
	}
	if space == spaceHolds && isPageName(name) {
		room = room.plus(pageFootprint(len(name), len(b)-holdBytes))
	}
	if space == spaceKeys && hasTurnover(b) {
		room = room.plus(turnoverFootprint)
	}
	if space == spaceKeys && isDatedBucket(b) {
		room = room.plus(sinceFootprint)
	}
	if space == spaceKeys && isSliding(b) {
		room = room.plus(slidingFootprint)
	}
	if space == spaceOnce {
		room = room.plus(budgetDrawFootprint.times(decodeRemembered(b).countBudgets()))
	}
	l.count(space, name, room)
}

func (l *ledger) add(i int, room Footprint) {
	before := l.unusedBy(i)
	l.used[i] = l.used[i].plus(room)
	l.unused = l.unused.plus(l.unusedBy(i)).minus(before)
}

// copyTo uses the memory that the other has.
func (l *ledger) copyTo(other *ledger) {
	used := append(other.used[:0], l.used...)
	*other = *l
	other.used = used
}

// isPressed reports whether any tenant is near the end of its share.
func (l *ledger) isPressed() bool {
	for i, t := range l.tenants.All() {
		if t.ShareBytes > 0 && l.used[i].MemoryBytes > t.ShareBytes/4*3 {
			return true
		}
	}
	return false
}

// recordFootprint is what a record counts for, apart from an opaque value or a Turnover. Holds that end
// at the same time share a node, but a tenant pays for one with each.
func recordFootprint(space table.Space, nameBytes, valueBytes int) Footprint {
	switch space {
	case spaceHolds:
		return named(holdMemoryBytes+deadlineMemoryBytes, holdEntryBytes, nameBytes)
	case spaceOnce:
		return named(onceMemoryBytes, onceEntryBytes, nameBytes+valueBytes-rememberedBytes)
	}
	return named(keyMemoryBytes, keyEntryBytes, nameBytes)
}

// census counts the room that a table's records take, by tenant and by chunk.
type census struct {
	config  Config
	table   *table.Table
	opaque  Footprint // what opaque values and pages take beyond what any key or hold does
	ledger  ledger
	recount *recount // nil unless the tenants have changed
	crowds  crowds

	turnovers    int64 // buckets that have one
	datedBuckets int64 // those that have a since
	slidings     int64 // sliding windows
	budgetDraws  int64 // in the records of joint holds
}

// recount makes the ledger of other tenants, by a walk through the table in short steps.
// What changes behind the walk is counted as it changes, and what lies ahead when the
// walk gets there. Until it is complete, the earlier tenants stay in force.
type recount struct {
	ledger
	position table.Position
}

// SetTenants says whose room to count. In an empty machine it takes effect at once, and so
// does a change of shares alone. Otherwise calls of Sweep count the records that are there.
func (cs *census) SetTenants(tenants *tenant.Set) {
	switch {
	case cs.recount != nil && cs.recount.tenants == tenants, cs.recount == nil && cs.ledger.tenants == tenants:
		return
	case slices.EqualFunc(tenants.All(), cs.ledger.tenants.All(), tenant.Tenant.HasSameNames):
		cs.ledger, cs.recount = newLedger(tenants, cs.ledger.used), nil
	case tenants == nil || cs.table.Records() == 0:
		cs.ledger, cs.recount = emptyLedger(tenants), nil
	default:
		cs.recount = &recount{ledger: emptyLedger(tenants)}
	}
	cs.crowds.parts = nil
	if cs.table.Watch(nil); tenants != nil {
		cs.table.Watch(cs.countRecord)
	}
}

func (cs *census) countRecord(space table.Space, at table.Position, name []byte, valueBytes int, sign int64) {
	cs.countForTenant(space, at, name, recordFootprint(space, len(name), valueBytes).times(sign))
	cs.countInCrowd(space, at.Chunk(), name, sign*table.Weight(len(name), valueBytes))
}

// countOpaque counts an opaque value that comes or goes.
func (cs *census) countOpaque(key *table.Key, dataBytes int, sign int64) {
	room := opaqueFootprint(len(key.Name), dataBytes).times(sign)
	cs.opaque = cs.opaque.plus(room)
	cs.countForTenant(spaceKeys, key.Position(), key.Name, room)
}

func (cs *census) countForTenant(space table.Space, at table.Position, name []byte, room Footprint) {
	cs.ledger.count(space, name, room)
	if r := cs.recount; r != nil && at < r.position {
		r.count(space, name, room)
	}
}

// recountSome goes on for about a tenth of a millisecond, and reports whether there is more to count.
func (cs *census) recountSome() (more bool) {
	const stepRecords, stepSegments = 2048, 128
	r, visited := cs.recount, 0
	visit := func(space table.Space, name, b []byte) {
		r.countStored(space, name, b)
		visited++
	}
	for segments := 0; segments < stepSegments && visited < stepRecords; segments++ {
		if r.position = cs.table.Walk(r.position, visit); r.position == 0 {
			cs.ledger, cs.recount, cs.crowds.parts = r.ledger, nil, nil
			return false
		}
	}
	return true
}
