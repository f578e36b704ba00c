package backup

import (
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/keyed"
	"github.com/tallyhouse/tallyhouse/internal/base/wire"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/checkpoint"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
)

// Checksums keep a fuzzer from getting this far by way of a whole file.
func FuzzFormat1Entries(f *testing.F) {
	f.Add([]byte{1, 1, 'k', 14, 4, 1, 'k', 1, 'h', 1, 2, 3, 4, 5, 6, 7, 8, 9})
	f.Fuzz(func(t *testing.T, data []byte) {
		var s restored
		for r := wire.NewReader(data); len(r.Rest()) > 0 && r.Err() == nil; {
			if e := readFormat1Entry(r); r.Err() == nil && e.Kind != format1ClockEntry {
				rowOf(&e)
				s.add(&e)
			}
		}
		_, _ = s.chunks(keyed.Secrets{}, entry.Shift{}, new(checkpoint.Cut))
	})
}
