package checkpoint

import (
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk/disktest"
)

// A drive that loses its power while it writes a sector may garble all of it.
func TestNoTwoSegmentsShareAPhysicalSector(t *testing.T) {
	const leastStateBytes = 10 << 20 // a little less than the least --max-disk gives
	s, err := Open(disktest.NewMemory(), Options{Chunks: 2, Bytes: leastStateBytes})
	check(t, err)
	writers := map[int64]int{} // by sector
	for segment := range 20 {
		w := s.newWriter(span{})
		w.add(0, make([]byte, 50*segment+1))
		finished, err := w.finish()
		check(t, err)
		for _, e := range finished.extents {
			for sector := e.offset / 4096; sector*4096 < e.end(); sector++ {
				if other, taken := writers[sector]; taken {
					t.Fatalf("segments %d and %d both lie in sector %d", other, segment, sector)
				}
				writers[sector] = segment
			}
		}
	}
}
