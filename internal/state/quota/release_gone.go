package quota

import (
	"bytes"
	"fmt"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// A draw has only a digest of a long key. Once that counter is gone nobody can name it, yet the draw pins its record.
// A command cannot look for itself, since it is not ordered with those on the key.
//
// So a listing, which has seen the counter gone by the agreed clock, gives the draw a stand-in for its key, and TH.PURGE
// releases it by that. No counter can own the draw again. A stand-in ends with a secret hash, so nobody can make one up.

// standInFor is for a draw whose key is gone. It is nil if the draw must stay.
func (ks *keyspace) standInFor(b budgetDraw) []byte {
	if ks.format < format.Nine || b.advanced() > 0 { // an advance outlasts its counter
		return nil
	}
	const tagsForEverySlot = 1 << 17
	for n := range tagsForEverySlot {
		if tag := fmt.Appendf(nil, "{%d}", n); ks.serves(tag) { // so that the release comes to this group
			return ks.appendProofOfLoss(tag, b)
		}
	}
	return nil
}

func (ks *keyspace) appendProofOfLoss(dst []byte, b budgetDraw) []byte {
	// No command starts so, nor any list of limits, and so none has this fingerprint.
	return fmt.Appendf(dst, "%016x", ks.fingerprint(append([]byte{0, 0}, b...)))
}

// releaseGone reports whether a key was a stand-in. The draw keeps its amount, which the counter has paid, so a close charges as it would have.
func (e *checker) releaseGone(name *table.Key, key []byte) (found bool) {
	record := decodeRemembered(bytes.Clone(e.table.Get(name)))
	if e.format < format.Nine || !record.pins(max(e.stamp, e.clock)) {
		return false
	}
	for b := range record.openBudgets {
		if b.spelledKey() == nil && bytes.HasSuffix(key, e.appendProofOfLoss(nil, b)) {
			b.set(draw{amount: b.draw().amount})
			e.putRemembered(name, record)
			e.changedOnce(name, record)
			return true
		}
	}
	return false
}
