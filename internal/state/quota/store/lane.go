package store

import (
	"github.com/tallyhouse/tallyhouse/internal/state/quota/price"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
	"github.com/tallyhouse/tallyhouse/internal/state/tenant"
)

// lane ties one of the Lanes to the whole store. While it is apart it writes nothing outside itself, so it can run beside
// the others, if nobody uses the whole.
type lane struct {
	whole  *Store
	number int // among the census's tables
	apart  bool
	// What it has yet to tell the whole, while it is apart.
	grown   price.Footprint
	rooms   []tenantsRoom
	weights []chunksWeight
}

type tenantsRoom struct {
	ledger *Ledger
	tenant int
	more   price.Footprint
}

// chunksWeight has a tenant only if the parts of its chunk are followed.
type chunksWeight struct {
	chunk  uint16
	tenant int16
	more   int32
}

const _ = int16(tenant.MaxTenants)

// countRoom is for a record whose price has changed.
func (l *lane) countRoom(at table.Position, name []byte, more price.Footprint) {
	if l.apart {
		l.grown = l.grown.Plus(more)
	} else {
		l.whole.Accounts.Footprint = l.whole.Accounts.Footprint.Plus(more)
	}
	cs := &l.whole.Census
	if cs.Ledger.Set != nil {
		l.countIn(&cs.Ledger, name, more)
	}
	if cs.Recount != nil && cs.Recount.hasPassed(l.number, at) {
		l.countIn(&cs.Recount.Ledger, name, more)
	}
}

func (l *lane) countIn(ledger *Ledger, name []byte, more price.Footprint) {
	switch i := ledger.TenantOf(name); {
	case i == tenant.None:
	case l.apart:
		l.rooms = append(l.rooms, tenantsRoom{ledger, i, more})
	default:
		ledger.add(i, more)
	}
}

// countRecord watches the lane's table.
func (l *lane) countRecord(_ table.Space, at table.Position, name []byte, valueBytes int, sign int64) {
	w := chunksWeight{chunk: uint16(at.Chunk()), more: int32(sign * table.Weight(len(name), valueBytes))}
	if cs := &l.whole.Census; cs.followsPartsOf(at.Chunk()) {
		w.tenant = int16(cs.Ledger.TenantOf(name))
	}
	if l.apart {
		l.weights = append(l.weights, w)
	} else {
		l.whole.Lanes.addWeight(w)
	}
}

// loaded is for the records of a chunk. The loader counts their tenants and their weight.
func (l *lane) loaded(more price.Footprint) {
	l.whole.Accounts.Footprint = l.whole.Accounts.Footprint.Plus(more)
	l.whole.Lanes.used = l.whole.Lanes.used || more != price.Footprint{}
}

// rejoin tells the whole store what has happened while the lane was apart.
func (l *lane) rejoin() {
	l.whole.Accounts.Footprint = l.whole.Accounts.Footprint.Plus(l.grown)
	for _, r := range l.rooms {
		r.ledger.add(r.tenant, r.more)
	}
	for _, w := range l.weights {
		l.whole.Lanes.addWeight(w)
	}
	l.apart, l.grown = false, price.Footprint{}
	l.rooms, l.weights = emptied(l.rooms), emptied(l.weights)
}

// emptied keeps the memory of a list, unless much garbage has swollen it.
func emptied[T any](list []T) []T {
	const mostKept = 4096
	if cap(list) > mostKept {
		return nil
	}
	return list[:0]
}
