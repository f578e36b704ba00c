package entry

import (
	"github.com/zeebo/xxh3"

	"github.com/tallyhouse/tallyhouse/internal/base/keyed"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

// MarkFormer must be called on each entry that comes from a backup of format 5 or less. Its
// fingerprint cannot be made anew, since the command is gone, and unmarked it would let that run again.
func (e *Entry) MarkFormer() {
	if e.Kind == record.KindOnce || e.Kind == record.KindOutcome {
		e.Fingerprint |= record.FormerBit
	}
}

// Digester makes the digest by which replicas compare their states. Every user is shown that. Unkeyed, it
// would let them test guesses at the keys of others, and choose entries whose differences cancel.
//
// With the zero Key it makes the digests of backups of format 5 or less.
type Digester struct{ Key keyed.Key }

// Entries sums the hashes of well-formed entries, so that their order does not matter.
func (d Digester) Entries(entries []byte) (sum uint64) {
	for len(entries) > 0 {
		_, _, rest := Cut(entries)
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
		return xxh3.HashSeed(record.Le.AppendUint64(nil, sum), uint64(clock))
	}
	return d.Key.Derive("whole").Sum(record.Le.AppendUint64(record.Le.AppendUint64(nil, sum), uint64(clock)))
}
