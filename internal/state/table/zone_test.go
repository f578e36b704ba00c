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

func TestBranchBytesCoverEveryStartedPage(t *testing.T) {
	const branches, mostEntryBytes = 2, 1500
	config := Config{Chunks: 64, OffHeap: true, ExpectedBytes: 1 << 30}
	trunk := New(config)
	defer trunk.Close()
	var key Key
	var usedBytes int64
	for _, branch := range trunk.Branches.Add(config, branches) {
		for valueBytes := 0; valueBytes <= mostEntryBytes-8; valueBytes++ {
			name := binary.LittleEndian.AppendUint64(nil, uint64(valueBytes))
			branch.Hash(&key, 0, name)
			branch.Put(&key, make([]byte, valueBytes))
			usedBytes += int64(classBytes(classOf(recordBytes(len(name), valueBytes))))
		}
	}
	most := branches * config.BranchBytes(branches, mostEntryBytes)
	if spare := trunk.ResidentBytes() - usedBytes; spare > most || spare < most/4*3 {
		t.Fatalf("%d bytes hold no record, and the bound is %d", spare, most)
	}
}
