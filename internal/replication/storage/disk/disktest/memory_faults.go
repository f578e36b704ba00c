package disktest

import (
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk"
)

// FailAfter makes the ops-th mutating operation from now, counting from 1, and
// all later ones fail with ErrCrashed and do nothing, until Crash or Kill.
// Syncs count as mutating.
func (m *Memory) FailAfter(ops int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.fuse = max(ops, 1)
}

// AbandonOnFailedSync makes a file's Sync that fails do what it may on Linux: the
// unsynced writes stay readable, and no later Sync makes them durable. Without it,
// a failure is as if the process had died just before the call.
func (m *Memory) AbandonOnFailedSync() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.abandons = true
}

// GarbleOnCrash makes Crash do what some drives do: a sector that was being written may be
// left full of noise, the bytes beside the write included. sectorBytes gives a sector's size for each file.
func (m *Memory) GarbleOnCrash(sectorBytes func(name string) int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.garbles = sectorBytes
}

// Failed reports whether an operation has failed because of FailAfter.
func (m *Memory) Failed() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.failed
}

func (m *Memory) mutate() error {
	if m.fuse > 0 {
		m.fuse--
		m.failed = m.failed || m.fuse == 0
	}
	if m.failed {
		return ErrCrashed
	}
	return nil
}

// Kill is the death of the process. Its handles die. What it did not sync stays
// visible, and a later Crash can still take it away.
func (m *Memory) Kill() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.kill()
}

func (m *Memory) kill() {
	m.life++
	m.fuse, m.failed = 0, false
}

// Crash is a power cut. Handles die, and each unsynced sector, truncation and
// folder operation survives or not, regardless of their order.
func (m *Memory) Crash(rng *rand.Rand) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.kill()
	// Even odds alone would hardly ever leave a long write whole, or nearly so.
	odds := [...]float64{0, 0.5, 0.5, 0.9, 1}[rng.IntN(5)]
	survives := func() bool { return rng.Float64() < odds }
	for _, mv := range m.moves {
		if survives() {
			mv.apply(m.durable)
		}
	}
	m.moves = nil
	m.visible = maps.Clone(m.durable)
	for _, name := range m.names() {
		if node := m.visible[name]; m.garbles != nil && rng.IntN(2) == 0 {
			node.crashAndGarble(survives, m.garbles(name), rng)
		} else {
			node.crash(survives)
		}
	}
	m.measure()
}

func (n *inode) crash(survives func() bool) {
	n.settle(survives, func(c change, p []byte) {
		offset := c.offset
		if survives() { // A new size can reach the disk without the data.
			n.persist(nil, offset+len(p))
		}
		for len(p) > 0 {
			length := min(len(p), disk.SectorBytes-offset%disk.SectorBytes)
			if survives() {
				n.persist(p[:length], offset)
			}
			p, offset = p[length:], offset+length
		}
	})
	n.visible = append(n.visible[:0], n.durable...)
}

// crashAndGarble favours the first sector that is being written, since that may hold older data.
func (n *inode) crashAndGarble(survives func() bool, sectorBytes int, rng *rand.Rand) {
	var inFlight []int
	for _, c := range n.changes {
		for at := c.offset - c.offset%sectorBytes; at < c.offset+c.length && !c.abandoned && !c.truncate; at += sectorBytes {
			inFlight = append(inFlight, at)
		}
	}
	n.crash(survives)
	for i, offset := range inFlight {
		if rng.IntN(len(inFlight)) == 0 || i == 0 && rng.IntN(2) == 0 {
			for at := offset; at < min(offset+sectorBytes, len(n.durable)); at++ {
				n.durable[at] = byte(rng.Uint32())
			}
		}
	}
	copy(n.visible, n.durable)
}

// Corrupt flips one bit, any as likely as another. It reports false if the
// folder holds none.
func (m *Memory) Corrupt(rng *rand.Rand) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.bytes == 0 {
		return false
	}
	offset, bit := int(rng.Int64N(m.bytes)), byte(1)<<rng.IntN(8)
	for _, name := range m.names() {
		node := m.visible[name]
		if offset < len(node.visible) {
			node.visible[offset] ^= bit
			if offset < len(node.durable) {
				node.durable[offset] ^= bit
			}
			break
		}
		offset -= len(node.visible)
	}
	return true
}

// FailReads makes every read of a file fail with err, until the file is emptied or
// removed. A nil err ends that.
func (m *Memory) FailReads(name string, err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.visible[name].readError = err
}

// Clone returns an independent copy, in which the same things are unsynced.
func (m *Memory) Clone() *Memory {
	m.mu.Lock()
	defer m.mu.Unlock()
	copies := map[*inode]*inode{}
	copyOf := func(n *inode) *inode {
		if copies[n] == nil {
			copies[n] = &inode{
				visible: slices.Clone(n.visible), durable: slices.Clone(n.durable),
				changes: slices.Clone(n.changes), written: slices.Clone(n.written), readError: n.readError,
			}
		}
		return copies[n]
	}
	clone := NewMemory()
	clone.bytes, clone.peakBytes, clone.abandons, clone.garbles = m.bytes, m.peakBytes, m.abandons, m.garbles
	for name, node := range m.visible {
		clone.visible[name] = copyOf(node)
	}
	for name, node := range m.durable {
		clone.durable[name] = copyOf(node)
	}
	for _, mv := range m.moves {
		clone.moves = append(clone.moves, move{copyOf(mv.node), mv.name})
	}
	return clone
}
