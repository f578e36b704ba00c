package store

import (
	"github.com/tallyhouse/tallyhouse/internal/state/quota/price"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
	"github.com/tallyhouse/tallyhouse/internal/state/tenant"
)

// A chunk is folded, sent and loaded whole, so the bounds hold only while each is a small part of the state.
// Chance does not come near these limits, nor does a client with all that SCAN shows. They are for one that
// has found some other way to tell chunks apart. In eighths of 24 times a chunk's even share:
const (
	// A chunk of crowdedAt takes nothing new from a tenant that has largePart in it. So one tenant cannot
	// fill it for the others, even with all that may be in flight, which is two eighths unless the bounds are small.
	crowdedAt, largePart = 5, 1
	// At FullAt it takes nothing new from anybody, and at renewalsEndAt not even a renewal.
	FullAt, renewalsEndAt = 8, 9
)

// Many tenants together can pass those limits, so two more eighths are kept: one is divided by
// the tenants' shares, and one evenly. What fits in a tenant's part of them is never refused.
func (cs *census) keptInChunk(i int) int64 {
	l, c := &cs.Ledger, &cs.Crowds
	all := max(c.roomBytes, l.Promised.MemoryBytes)
	share := all - l.Promised.MemoryBytes // of all who have none of their own
	if i != tenant.None {
		share = l.ShareBytes(i)
	}
	return int64(float64(c.EighthBytes)*float64(share)/float64(all)) + c.EighthBytes/int64(len(l.Used)+1)
}

// crowds is derived, and affects only what a proposer admits.
type crowds struct {
	EighthBytes, roomBytes int64
	Proposers              int64
	// parts is what each tenant has in a chunk, for the few chunks that have been found crowded.
	parts map[int]map[int]int64
	// granted is what this replica has let tenants add out of what is kept for them, in this era and in the
	// last. The parts do not show that until it is applied.
	granted, grantedBefore map[tenantsPart]int64
}

type tenantsPart struct{ chunk, tenant int }

func (c *crowds) BeginEra() { c.granted, c.grantedBefore = nil, c.granted }

// Confine limits the chunks by the least [Config.Room] of the replicas, since each must hold them.
func (cs *census) Confine(room price.Footprint) {
	const fewChunks, timesItsShare, leastBytes = 32, 24, 1 << 20
	c := cs.config
	if c.Chunks <= fewChunks || c.MaxMemoryBytes == 0 && c.MaxSnapshotBytes == 0 {
		return
	}
	all := min(room.MemoryBytes, room.SnapshotBytes)
	fullBytes := max(all/int64(c.Chunks)*timesItsShare, min(all/16, leastBytes)) // a few large values are no crowd
	cs.Crowds.EighthBytes, cs.Crowds.roomBytes = max(fullBytes/FullAt, 1), max(all, 1)
	cs.table.SetCrowdedBytes(crowdedAt * cs.Crowds.EighthBytes)
}

// OrCrowded raises the need of a record, which counts for the tenant of that key or id, if its chunk has no room for it.
func (cs *census) OrCrowded(n Need, record *table.Key, name []byte, valueBytes int) Need {
	if n > NeedNothing && cs.table.AnyCrowded() && cs.chunkRefuses(record.Chunk(), n, name) &&
		!cs.grant(record.Chunk(), name, table.Weight(len(record.Name), valueBytes)) {
		return needCrowded
	}
	return n
}

// grant reports whether a record fits in what is kept for its tenant, though every proposer took as much at once.
func (cs *census) grant(chunk int, name []byte, weight int64) bool {
	if cs.Ledger.Set == nil {
		return false
	}
	c, part := &cs.Crowds, tenantsPart{chunk, cs.Ledger.TenantOf(name)}
	left := cs.keptInChunk(part.tenant) - cs.partsOf(chunk)[part.tenant]
	if (c.granted[part]+c.grantedBefore[part]+weight)*max(c.Proposers, 1) > left {
		return false
	}
	if c.granted == nil {
		c.granted = map[tenantsPart]int64{}
	}
	c.granted[part] += weight
	return true
}

func (cs *census) chunkRefuses(chunk int, n Need, name []byte) bool {
	switch eighths := cs.table.ChunkBytes(chunk) / cs.Crowds.EighthBytes; {
	case n == NeedRenewal || n == NeedForHold: // it needs a limit too, since another replica may have swept the record
		return eighths >= renewalsEndAt
	case eighths < crowdedAt || eighths >= FullAt || cs.Ledger.Set == nil:
		return eighths >= FullAt
	}
	return cs.partsOf(chunk)[cs.Ledger.TenantOf(name)] >= largePart*cs.Crowds.EighthBytes
}

// partsOf walks through a chunk the first time. From then on countInCrowd follows it.
func (cs *census) partsOf(chunk int) map[int]int64 {
	if parts, known := cs.Crowds.parts[chunk]; known {
		return parts
	}
	parts := map[int]int64{}
	visit := func(space table.Space, name, value []byte) {
		parts[cs.Ledger.tenantOfRecord(space, name)] += table.Weight(len(name), len(value))
	}
	for _, t := range cs.tables {
		for at := t.Walker.Walk(table.ChunkStart(chunk), visit); at != 0 && at.Chunk() == chunk; {
			at = t.Walker.Walk(at, visit)
		}
	}
	if cs.Crowds.parts == nil {
		cs.Crowds.parts = map[int]map[int]int64{}
	}
	cs.Crowds.parts[chunk] = parts
	return parts
}

func (cs *census) followsPartsOf(chunk int) bool { return cs.Crowds.parts[chunk] != nil }

// countInCrowd forgets a chunk only far beneath the limit, so that each walk is paid for with many writes.
func (cs *census) countInCrowd(chunk, tenant int, weight int64) {
	parts, known := cs.Crowds.parts[chunk]
	switch {
	case !known:
	case cs.table.ChunkBytes(chunk) < crowdedAt*cs.Crowds.EighthBytes/2:
		delete(cs.Crowds.parts, chunk)
	default:
		parts[tenant] += weight
	}
}

// Need says how a command could make the records larger than they are now.
type Need uint8

const (
	// NeedNothing: at worst it brings back a record that is removed meanwhile.
	NeedNothing Need = iota
	// NeedRenewal: it brings back a record that has ended, which other replicas may
	// have swept and replaced. Or it repeats an id, and so runs only if that ends
	// before it is applied. A full store takes these up to a second limit, so that
	// it goes on serving what it has, and no timing can make it grow without end.
	NeedRenewal
	// NeedForHold: it raises or closes an open hold, and may make one of its keys again. It has the limit of a renewal.
	NeedForHold
	// NeedSmallGrowth and NeedLargeGrowth: it makes the value of a key that exists longer,
	// to at most Config.SmallValueBytes or beyond. Each has a limit between those two.
	NeedSmallGrowth
	NeedLargeGrowth
	NeedNew
	NeedEnd
	// needCrowded: it adds to a chunk that is crowded. No store has room for that.
	needCrowded
)
