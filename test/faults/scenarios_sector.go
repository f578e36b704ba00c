package faults

import (
	"crypto/rand"
	byteorder "encoding/binary"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"

	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk"
)

// SectorScenarios have drives that garble the sector which they are writing as the power goes.
// That is no damage to what was durable, so every such disk must still vote.
func SectorScenarios() []Scenario {
	return []Scenario{
		{"every drive garbles a sector", func(r *round) { garbleAndReturn(r, allReplicas) }},
		{"the only holders garble a sector", func(r *round) {
			c := threeAlone(r)
			r.observe()
			garbleAndReturn(r, setOf(c[:majority]...))
		}},
	}
}

func garbleAndReturn(r *round, who set) {
	r.crash(allReplicas)
	r.fault("garbled sectors", who)
	for _, id := range who.ids() {
		r.must(garbleEndOfLog(r.processes[id].Dir))
	}
	r.heal()
	r.start(allReplicas)
	r.observe()
}

// garbleEndOfLog fills the sector in which the next group would begin with noise.
func garbleEndOfLog(dir string) error {
	tail, err := os.ReadFile(filepath.Join(dir, "log-tail"))
	if err != nil {
		return err
	}
	end := byteorder.LittleEndian.Uint64(tail)
	entries, err := os.ReadDir(dir)
	var name string
	var offset int64
	for _, entry := range entries {
		var start uint64
		if _, err := fmt.Sscanf(entry.Name(), "log-0%015x", &start); err == nil && start <= end {
			name, offset = entry.Name(), int64(end-start)
		}
	}
	if err != nil {
		return err
	}
	file, err := os.OpenFile(filepath.Join(dir, name), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	if inSlots := byteorder.LittleEndian.Uint32(tail[8:]) == math.MaxUint32; inSlots {
		if offset, err = endInSlots(file); err != nil {
			return errors.Join(err, file.Close())
		}
	}
	noise := make([]byte, disk.PhysicalSectorBytes)
	rand.Read(noise)
	_, err = file.WriteAt(noise, offset-offset%disk.PhysicalSectorBytes)
	return errors.Join(err, file.Sync(), file.Close())
}

// endInSlots returns where in a file the log ends, by the later of the two slots at the file's end.
func endInSlots(file *os.File) (offset int64, err error) {
	const slotBytes = 3 * disk.PhysicalSectorBytes
	info, err := file.Stat()
	for back := int64(slotBytes); err == nil && back <= 2*slotBytes; back += slotBytes {
		var end [4]byte
		_, err = file.ReadAt(end[:], info.Size()-back)
		offset = max(offset, int64(byteorder.LittleEndian.Uint32(end[:])))
	}
	return offset, err
}
