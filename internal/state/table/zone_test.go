package table

import (
	"encoding/binary"
	"testing"
)

// The worst case for zones is a few records of every size in each of them.
func TestFixedBytesCoverEveryStartedPage(t *testing.T) {
	config := Config{Chunks: 64, OffHeap: true, ExpectedBytes: 256 << 20}
	table := New(config)
	defer table.Close()
	var key Key
	var usedBytes int64
	for class := 4; class < classes; class++ {
		for i := range 32 {
			name := binary.LittleEndian.AppendUint64(nil, uint64(class<<8|i))
			table.Hash(&key, 0, name)
			valueBytes := classBytes(class) - headerBytes - len(name)
			for recordBytes(len(name), valueBytes) > classBytes(class) {
				valueBytes--
			}
			table.Put(&key, make([]byte, valueBytes))
			usedBytes += int64(classBytes(class))
		}
	}
	fixed := config.FixedBytes() - warmAheadBytes
	if spare := table.ResidentBytes() - usedBytes; config.zones() == 1 || spare > fixed {
		t.Fatalf("with %d zones, %d bytes hold no record, and the bound is %d", config.zones(), spare, fixed)
	}
}
