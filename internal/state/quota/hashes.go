package quota

import (
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/tallyhouse/tallyhouse/internal/base/keyed"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// hashKeys has a key for each purpose, so that what a client sees of one hash tells it
// nothing of another. docs/internals/hashes.md says what each protects.
type hashKeys struct {
	positions           [table.Spaces]keyed.Key
	outcomes, deadlines keyed.Key
	fingerprints, facts keyed.Key
	state               keyed.Key
	formerSeed          uint64
}

// SetSecrets must precede any Apply or Load. Only Commands may be given later, before any Apply.
func (m *Machine) SetSecrets(s keyed.Secrets) {
	h := hashKeysOf(s)
	m.setHashKeys(&h)
	m.spareVitals.hashKeys, m.spareVitals.tableKeys = h, h.positions
}

func hashKeysOf(s keyed.Secrets) hashKeys {
	h := hashKeys{
		outcomes: s.Entries.Derive("outcomes"), deadlines: s.Entries.Derive("deadlines"),
		fingerprints: s.Commands.Derive("fingerprints"), facts: s.Commands.Derive("facts"),
		state: s.Entries.Derive("state"), formerSeed: s.FormerSeed,
	}
	for space := range h.positions {
		h.positions[space] = s.Entries.Derive(fmt.Sprint("positions ", space))
	}
	return h
}

func (m *keyspace) setHashKeys(h *hashKeys) {
	m.table.SetHashKeys(h.positions)
	m.hashKeys, m.deadlines.key = *h, h.deadlines
}

// formerBit marks a fingerprint that was made before format 6, with the former hash.
const formerBit = 1

// fingerprint tells commands apart. No client is shown one, and none can aim for a collision.
func (ks *keyspace) fingerprint(cmd []byte) uint64 {
	return ks.hashKeys.fingerprints.Sum(cmd) &^ formerBit
}

// isFingerprintOf reports whether a TH.ONCE id's fingerprint is that command's. Whoever makes the former
// hash collide gets the id's first reply in place of an error, alike on every replica, and runs nothing.
func (ks *keyspace) isFingerprintOf(fingerprint uint64, cmd []byte) bool {
	if fingerprint&formerBit != 0 {
		return fingerprint == xxh3.HashSeed(cmd, ks.hashKeys.formerSeed)|formerBit
	}
	return fingerprint == ks.fingerprint(cmd)
}

// MarkFormer must be called on each entry that comes from a backup of format 5 or less. Its
// fingerprint cannot be made anew, since the command is gone, and unmarked it would let that run again.
func (e *Entry) MarkFormer() {
	if e.Kind == EntryOnce || e.Kind == EntryOutcome {
		e.Fingerprint |= formerBit
	}
}

// Digester makes the digest by which replicas compare their states. Every user is shown that. Unkeyed, it
// would let them test guesses at the keys of others, and choose entries whose differences cancel.
//
// With the zero Key it makes the digests of backups of format 5 or less.
type Digester struct{ Key keyed.Key }

// Digester is the same on every replica, and in a cluster that is restored from their backup.
func (m *Machine) Digester() Digester { return Digester{m.hashKeys.state} }

// Entries sums the hashes of well-formed entries, so that their order does not matter.
func (d Digester) Entries(entries []byte) (sum uint64) {
	for len(entries) > 0 {
		_, _, rest := CutEntry(entries)
		if entry := entries[:len(entries)-len(rest)]; d == (Digester{}) {
			sum += xxh3.Hash(entry)
		} else {
			sum += d.Key.Sum(entry)
		}
		entries = rest
	}
	return sum
}

// State stands for a whole state, given the sum of all its entries. It leaves
// the cover out, so it is the same in a cluster that was restored from it.
func (d Digester) State(sum uint64, clock command.Time) uint64 {
	if d == (Digester{}) {
		return xxh3.HashSeed(le.AppendUint64(nil, sum), uint64(clock))
	}
	return d.Key.Derive("whole").Sum(le.AppendUint64(le.AppendUint64(nil, sum), uint64(clock)))
}

// positionKeys are those that the table has.
func (ks *keyspace) positionKeys() [table.Spaces]keyed.Key { return ks.table.HashKeys() }
