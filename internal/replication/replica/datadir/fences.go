package datadir

import (
	"github.com/tallyhouse/tallyhouse/internal/base/wire"
	"github.com/tallyhouse/tallyhouse/internal/replication/follow"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk"
)

// Each voter keeps calling the clusters that its own has replaced, so that they stop. Every later voter
// is a follower first, and learns of those clusters then. The rest, which were restored beside a promoted one
// or have lost their folders, learn of them in an exchange at the start of a process.

// fencesFile holds the Handover's fences.
const fencesFile = "fences"

func WriteFences(folder disk.Folder, fences []follow.Fence) error {
	var w wire.Writer
	follow.WriteFences(&w, fences)
	return disk.WriteAtomic(folder, fencesFile, w)
}

func ReadFences(folder disk.Folder) ([]follow.Fence, error) {
	data, err := disk.ReadChecked(folder, fencesFile)
	if err != nil {
		return nil, err
	}
	r := wire.NewReader(data)
	fences := follow.ReadFences(r)
	return fences, r.End()
}
