package checkpoint

import (
	"encoding/binary"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/tallyhouse/tallyhouse/internal/disk"
)

const (
	catalogName   = namePrefix + "catalog"
	formatVersion = 1
	catalogBytes  = 2 + slotCount*(1+4*8)
)

type slotState uint8

const (
	slotEmpty slotState = iota
	slotWriting
	slotCommitted
)

// The catalog is the only authority on what the slots hold. Its fields are
// exported for encoding/binary.
type catalog struct {
	Version uint8
	Next    uint8 // the slot to write; the other holds the newest snapshot, if any
	Slots   [slotCount]slotEntry
}

type slotEntry struct {
	State slotState
	ID    uint64
	// Salt goes into every record's checksum, so that what earlier snapshots left
	// in the slot does not pass for a part of this one.
	Salt  uint64
	Index extent // once committed
}

// An extent is where a record lies in its slot.
type extent struct{ Offset, Bytes int64 }

func (c *catalog) nextSlot() int   { return int(c.Next) }
func (c *catalog) newestSlot() int { return 1 - int(c.Next) }

// freshSalt differs from the slot's earlier salts, since it depends on the last.
func (c *catalog) freshSalt(id uint64) uint64 { return xxh3.HashSeed(c.encode(), id) }

func (c *catalog) encode() []byte {
	data, err := binary.Append(make([]byte, 0, catalogBytes), binary.LittleEndian, c)
	if err != nil {
		panic(err)
	}
	return data
}

func (c *catalog) write(f disk.Folder) error {
	c.Version = formatVersion
	return disk.WriteAtomic(f, catalogName, c.encode())
}

func readCatalog(f disk.Folder) (c catalog, err error) {
	data, err := disk.ReadChecked(f, catalogName)
	if err != nil {
		return c, err
	}
	if len(data) == 0 || data[0] != formatVersion {
		return c, fmt.Errorf("%s: %w", catalogName, disk.ErrVersion)
	}
	if n, err := binary.Decode(data, binary.LittleEndian, &c); err != nil || n != len(data) || c.Next >= slotCount {
		return c, fmt.Errorf("%s is malformed: %w", catalogName, ErrDamaged)
	}
	return c, nil
}
