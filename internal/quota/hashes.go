package quota

import (
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/tallyhouse/tallyhouse/internal/keyed"
	"github.com/tallyhouse/tallyhouse/internal/table"
)

// hashKeys has a key for each purpose, so that what a client sees of one hash tells it
// nothing of another. docs/internals/hashes.md says what each protects.
type hashKeys struct {
	positions           [table.Spaces]keyed.Key
	outcomes, deadlines keyed.Key
	fingerprints, facts keyed.Key
	formerSeed          uint64
}

// SetSecrets must precede any Apply or Load. Only Commands may be given later, before any Apply.
func (m *Machine) SetSecrets(s keyed.Secrets) {
	h := hashKeys{
		outcomes: s.Entries.Derive("outcomes"), deadlines: s.Entries.Derive("deadlines"),
		fingerprints: s.Commands.Derive("fingerprints"), facts: s.Commands.Derive("facts"),
		formerSeed: s.FormerSeed,
	}
	for space := range h.positions {
		h.positions[space] = s.Entries.Derive(fmt.Sprint("positions ", space))
	}
	m.setHashKeys(&h)
}

func (m *Machine) setHashKeys(h *hashKeys) {
	m.table.SetHashKeys(h.positions)
	m.hashKeys, m.deadlines.key = *h, h.deadlines
}

// formerBit marks a fingerprint that was made before format 6, with the former hash.
const formerBit = 1

// fingerprint tells commands apart. No client is shown one, and none can aim for a collision.
func (m *Machine) fingerprint(cmd []byte) uint64 {
	return m.hashKeys.fingerprints.Sum(cmd) &^ formerBit
}

// isFingerprintOf reports whether a TH.ONCE id's fingerprint is that command's. Whoever makes the former
// hash collide gets the id's first reply in place of an error, alike on every replica, and runs nothing.
func (m *Machine) isFingerprintOf(fingerprint uint64, cmd []byte) bool {
	if fingerprint&formerBit != 0 {
		return fingerprint == xxh3.HashSeed(cmd, m.hashKeys.formerSeed)|formerBit
	}
	return fingerprint == m.fingerprint(cmd)
}

// MarkFormer must be called on each entry that comes from a backup of format 5 or less. Its
// fingerprint cannot be made anew, since the command is gone, and unmarked it would let that run again.
func (e *Entry) MarkFormer() {
	if e.Kind == EntryOnce || e.Kind == EntryOutcome {
		e.Fingerprint |= formerBit
	}
}
