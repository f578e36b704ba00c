package store

import (
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/tallyhouse/tallyhouse/internal/base/keyed"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// HashKeys has a key for each purpose, so that what a client sees of one hash tells it
// nothing of another. docs/internals/hashes.md says what each protects.
type HashKeys struct {
	Positions           [table.Spaces]keyed.Key
	Outcomes            keyed.Key
	Fingerprints, Facts keyed.Key
	State               keyed.Key
	formerSeed          uint64
}

func HashKeysOf(s keyed.Secrets) HashKeys {
	h := HashKeys{
		Outcomes:     s.Entries.Derive("outcomes"),
		Fingerprints: s.Commands.Derive("fingerprints"), Facts: s.Commands.Derive("facts"),
		State: s.Entries.Derive("state"), formerSeed: s.FormerSeed,
	}
	for space := range h.Positions {
		h.Positions[space] = s.Entries.Derive(fmt.Sprint("positions ", space))
	}
	return h
}

func (s *Store) SetHashKeys(h *HashKeys) {
	s.Table.SetHashKeys(h.Positions)
	s.HashKeys = *h
}

// Fingerprint tells commands apart. No client is shown one, and none can aim for a collision.
func (h *HashKeys) Fingerprint(cmd []byte) uint64 {
	return h.Fingerprints.Sum(cmd) &^ record.FormerBit
}

// IsFingerprintOf reports whether a TH.ONCE id's fingerprint is that command's. Whoever makes the former
// hash collide gets the id's first reply in place of an error, alike on every replica, and runs nothing.
func (h *HashKeys) IsFingerprintOf(fingerprint uint64, cmd []byte) bool {
	if fingerprint&record.FormerBit != 0 {
		return fingerprint == xxh3.HashSeed(cmd, h.formerSeed)|record.FormerBit
	}
	return fingerprint == h.Fingerprint(cmd)
}

// PositionKeys are those that the table has.
func (s *Store) PositionKeys() [table.Spaces]keyed.Key { return s.Table.HashKeys() }

// identity is what a session knows a command by, besides its number.
func (h *HashKeys) identity(cmd command.Command) uint64 {
	if cmd.Kind() == command.KindCommit {
		return record.Le.Uint64(cmd[1:])
	}
	return h.Fingerprint(cmd)
}

// IdentityOfCall is the same for every copy of a call.
func (h *HashKeys) IdentityOfCall(c command.Command) uint64 {
	c.Calls().Anonymize()
	return h.Fingerprint(c.Calls().WithoutPlanLists())
}

// IdentityUnder spares a chained command the hash, which is a fifth of a session's work on a long one. If a faulty
// client gives one number to two of them, they conflict, and the second gets the first one's reply on every replica.
func (h *HashKeys) IdentityUnder(n *command.Numbering, body command.Command) uint64 {
	if n.Chained {
		return 0
	}
	return h.identity(body)
}
