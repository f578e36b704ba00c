package quota

import (
	"github.com/tallyhouse/tallyhouse/internal/command"
	"github.com/tallyhouse/tallyhouse/internal/table"
)

// A chunk is folded, sent and loaded whole, so the bounds hold only while each is a small part of the state.
// Chance does not come near these limits, nor does a client with all that SCAN shows. They are for one that
// has found some other way to tell chunks apart. In eighths of 32 times a chunk's even share:
const (
	// A chunk of crowdedAt takes nothing new from a tenant that has largePart in it. So one tenant cannot
	// fill it for the others, even with all that may be in flight, which is two eighths unless the bounds are small.
	crowdedAt, largePart = 5, 1
	// At fullAt it takes nothing new from anybody, and at renewalsEndAt not even a renewal.
	fullAt, renewalsEndAt = 8, 9
)

// crowds is derived, and affects only what a proposer admits.
type crowds struct {
	eighthBytes int64
	// parts is what each tenant has in a chunk, for the few chunks that have been found crowded.
	parts map[int]map[int]int64
}

// Confine limits the chunks by the least [Config.Room] of the replicas, since each must hold them.
func (m *Machine) Confine(room Footprint) {
	const timesItsShare, leastBytes = 32, 1 << 20
	c := m.config
	if c.Chunks <= timesItsShare || c.MaxMemoryBytes == 0 && c.MaxSnapshotBytes == 0 {
		return
	}
	all := min(room.MemoryBytes, room.SnapshotBytes)
	fullBytes := max(all/int64(c.Chunks)*timesItsShare, min(all/16, leastBytes)) // a few large values are no crowd
	m.crowds.eighthBytes = max(fullBytes/fullAt, 1)
	m.table.SetCrowdedBytes(crowdedAt * m.crowds.eighthBytes)
}

// orCrowded raises the need of a record, which counts for the tenant of that key or id, if its chunk has no room for it.
func (m *Machine) orCrowded(n need, record *table.Key, name []byte) need {
	if n > needNothing && m.table.AnyCrowded() && m.chunkRefuses(record.Chunk(), n, name) {
		return needCrowded
	}
	return n
}

func (m *Machine) chunkRefuses(chunk int, n need, name []byte) bool {
	switch eighths := m.table.ChunkBytes(chunk) / m.crowds.eighthBytes; {
	case n == needRenewal: // it needs a limit too, since another replica may have swept the record
		return eighths >= renewalsEndAt
	case eighths < crowdedAt || eighths >= fullAt || m.ledger.tenants == nil:
		return eighths >= fullAt
	}
	return m.partsOf(chunk)[m.ledger.tenantOf(name)] >= largePart*m.crowds.eighthBytes
}

func (m *Machine) needAmongCrowds(op *command.Op, key *table.Key, n need) need {
	if op.Kind == command.KindReserve && m.table.AnyCrowded() {
		holdKey := m.holdKey(op.Key, op.Hold)
		if n = m.orCrowded(n, &holdKey, op.Key); m.table.Get(key) != nil {
			return n
		}
	}
	return m.orCrowded(n, key, op.Key)
}

// partsOf walks through a chunk the first time. From then on countInCrowd follows it.
func (m *Machine) partsOf(chunk int) map[int]int64 {
	if parts, known := m.crowds.parts[chunk]; known {
		return parts
	}
	parts := map[int]int64{}
	visit := func(space table.Space, name, value []byte) {
		parts[m.ledger.tenantOfRecord(space, name)] += table.Weight(len(name), len(value))
	}
	for at := m.table.Walk(table.ChunkStart(chunk), visit); at != 0 && at.Chunk() == chunk; {
		at = m.table.Walk(at, visit)
	}
	if m.crowds.parts == nil {
		m.crowds.parts = map[int]map[int]int64{}
	}
	m.crowds.parts[chunk] = parts
	return parts
}

// countInCrowd forgets a chunk only far beneath the limit, so that each walk is paid for with many writes.
func (m *Machine) countInCrowd(space table.Space, chunk int, name []byte, weight int64) {
	parts, known := m.crowds.parts[chunk]
	switch {
	case !known:
	case m.table.ChunkBytes(chunk) < crowdedAt*m.crowds.eighthBytes/2:
		delete(m.crowds.parts, chunk)
	default:
		parts[m.ledger.tenantOfRecord(space, name)] += weight
	}
}
