package quota

import (
	"github.com/tallyhouse/tallyhouse/internal/state/command"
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
	// At fullAt it takes nothing new from anybody, and at renewalsEndAt not even a renewal.
	fullAt, renewalsEndAt = 8, 9
)

// Many tenants together can pass those limits, so two more eighths are kept: one is divided by
// the tenants' shares, and one evenly. What fits in a tenant's part of them is never refused.
func (cs *census) keptInChunk(i int) int64 {
	l, c := &cs.ledger, &cs.crowds
	all := max(c.roomBytes, l.promised.MemoryBytes)
	share := all - l.promised.MemoryBytes // of all who have none of their own
	if i != tenant.None {
		share = l.shareBytes(i)
	}
	return int64(float64(c.eighthBytes)*float64(share)/float64(all)) + c.eighthBytes/int64(len(l.used)+1)
}

// crowds is derived, and affects only what a proposer admits.
type crowds struct {
	eighthBytes, roomBytes int64
	proposers              int64
	// parts is what each tenant has in a chunk, for the few chunks that have been found crowded.
	parts map[int]map[int]int64
	// granted is what this replica has let tenants add out of what is kept for them, in this era and in the
	// last. The parts do not show that until it is applied.
	granted, grantedBefore map[tenantsPart]int64
}

type tenantsPart struct{ chunk, tenant int }

func (c *crowds) beginEra() { c.granted, c.grantedBefore = nil, c.granted }

// Confine limits the chunks by the least [Config.Room] of the replicas, since each must hold them.
func (cs *census) Confine(room Footprint) {
	const fewChunks, timesItsShare, leastBytes = 32, 24, 1 << 20
	c := cs.config
	if c.Chunks <= fewChunks || c.MaxMemoryBytes == 0 && c.MaxSnapshotBytes == 0 {
		return
	}
	all := min(room.MemoryBytes, room.SnapshotBytes)
	fullBytes := max(all/int64(c.Chunks)*timesItsShare, min(all/16, leastBytes)) // a few large values are no crowd
	cs.crowds.eighthBytes, cs.crowds.roomBytes = max(fullBytes/fullAt, 1), max(all, 1)
	cs.table.SetCrowdedBytes(crowdedAt * cs.crowds.eighthBytes)
}

// orCrowded raises the need of a record, which counts for the tenant of that key or id, if its chunk has no room for it.
func (cs *census) orCrowded(n need, record *table.Key, name []byte, valueBytes int) need {
	if n > needNothing && cs.table.AnyCrowded() && cs.chunkRefuses(record.Chunk(), n, name) &&
		!cs.grant(record.Chunk(), name, table.Weight(len(record.Name), valueBytes)) {
		return needCrowded
	}
	return n
}

// grant reports whether a record fits in what is kept for its tenant, though every proposer took as much at once.
func (cs *census) grant(chunk int, name []byte, weight int64) bool {
	if cs.ledger.tenants == nil {
		return false
	}
	c, part := &cs.crowds, tenantsPart{chunk, cs.ledger.tenantOf(name)}
	left := cs.keptInChunk(part.tenant) - cs.partsOf(chunk)[part.tenant]
	if (c.granted[part]+c.grantedBefore[part]+weight)*max(c.proposers, 1) > left {
		return false
	}
	if c.granted == nil {
		c.granted = map[tenantsPart]int64{}
	}
	c.granted[part] += weight
	return true
}

func (cs *census) chunkRefuses(chunk int, n need, name []byte) bool {
	switch eighths := cs.table.ChunkBytes(chunk) / cs.crowds.eighthBytes; {
	case n == needRenewal || n == needForHold: // it needs a limit too, since another replica may have swept the record
		return eighths >= renewalsEndAt
	case eighths < crowdedAt || eighths >= fullAt || cs.ledger.tenants == nil:
		return eighths >= fullAt
	}
	return cs.partsOf(chunk)[cs.ledger.tenantOf(name)] >= largePart*cs.crowds.eighthBytes
}

func (ks *finder) needAmongCrowds(op *command.Op, key *table.Key, n need) need {
	if op.Kind == command.KindReserve && ks.table.AnyCrowded() {
		holdKey := ks.holdKeyOf(op)
		if n = ks.orCrowded(n, holdKey, op.Key, holdBytes); ks.table.Get(key) != nil {
			return n
		}
	}
	return ks.orCrowded(n, key, op.Key, maxValueBytes+len(op.Hold)+slidingChangeBytes(op))
}

// partsOf walks through a chunk the first time. From then on countInCrowd follows it.
func (cs *census) partsOf(chunk int) map[int]int64 {
	if parts, known := cs.crowds.parts[chunk]; known {
		return parts
	}
	parts := map[int]int64{}
	visit := func(space table.Space, name, value []byte) {
		parts[cs.ledger.tenantOfRecord(space, name)] += table.Weight(len(name), len(value))
	}
	for at := cs.table.Walk(table.ChunkStart(chunk), visit); at != 0 && at.Chunk() == chunk; {
		at = cs.table.Walk(at, visit)
	}
	if cs.crowds.parts == nil {
		cs.crowds.parts = map[int]map[int]int64{}
	}
	cs.crowds.parts[chunk] = parts
	return parts
}

// countInCrowd forgets a chunk only far beneath the limit, so that each walk is paid for with many writes.
func (cs *census) countInCrowd(space table.Space, chunk int, name []byte, weight int64) {
	parts, known := cs.crowds.parts[chunk]
	switch {
	case !known:
	case cs.table.ChunkBytes(chunk) < crowdedAt*cs.crowds.eighthBytes/2:
		delete(cs.crowds.parts, chunk)
	default:
		parts[cs.ledger.tenantOfRecord(space, name)] += weight
	}
}
