package backup

import (
	"bytes"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// timedDisk notes how much each sync found, and takes the next of its times for it.
type timedDisk struct {
	bytes.Buffer
	times  []time.Duration
	synced int
	pieces []int
}

func (d *timedDisk) Sync() error {
	time.Sleep(d.times[min(len(d.pieces), len(d.times)-1)])
	d.pieces, d.synced = append(d.pieces, d.Len()-d.synced), d.Len()
	return nil
}

func TestBackupIsSyncedInPieces(t *testing.T) {
	const quick, slow = time.Millisecond, time.Second / 64
	for name, c := range map[string]struct {
		times   []time.Duration
		largest int
	}{
		"a quick disk":            {[]time.Duration{quick}, leastPieceBytes},
		"one that has grown busy": {[]time.Duration{quick, slow}, leastPieceBytes},
		"a slow one":              {[]time.Duration{slow}, leastBytesPerSecond / 64},
	} {
		synctest.Test(t, func(t *testing.T) {
			disk, data := &timedDisk{times: c.times}, bytes.Repeat([]byte("0123456789"), 1<<19)
			f := &steadyFile{file: disk, sync: disk.Sync}
			for part := range slices.Chunk(data, 700_001) {
				if n, err := f.Write(part); n != len(part) || err != nil {
					t.Fatal(n, err)
				}
			}
			if !bytes.Equal(disk.Bytes(), data) || slices.Max(disk.pieces) != c.largest {
				t.Errorf("%s got %d of %d bytes, in pieces of %v", name, disk.Len(), len(data), disk.pieces)
			}
		})
	}
}
