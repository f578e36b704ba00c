package datadir

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk"
)

// EvidenceFile describes a checkpoint that differed from the others'.
const EvidenceFile = "diverged"

// ForkFile keeps a replica that has met a fork from starting. A supervisor would otherwise restart it
// until the others' logs had moved on, and it would then replace its state with theirs. That state may be
// the only one with some acknowledged commands, so an operator must choose.
const ForkFile = "forked"

const ForkAdvice = "This folder is kept as it is. Stop all replicas, and see \"The replicas hold different histories\" in the runbook"

// CheckNotForked refuses a folder whose replica has met a fork.
func CheckNotForked(folder disk.Folder) error {
	if marked, err := holdsFile(folder, ForkFile); err != nil || !marked {
		return err
	}
	return fmt.Errorf("%w, as the file %q records. %s", paxos.ErrForked, ForkFile, ForkAdvice)
}

func holdsFile(folder disk.Folder, name string) (bool, error) {
	file, err := folder.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	file.Close()
	return true, nil
}

// These are for a cluster that is gone, and whose followers take its place.
const (
	// standbyFile holds a Standby.
	standbyFile = "standby"
	// DeposedFile keeps a replica whose cluster has a successor from starting.
	DeposedFile = "deposed"
)

// ErrDeposed ends such a replica.
var ErrDeposed = errors.New("this cluster's followers have been promoted, and have taken its place, or 'split --child-lost' has given its slots to others. " +
	"The folder is kept as it is: see \"The region is gone\" in the runbook")

func CheckNotDeposed(folder disk.Folder) error {
	if marked, err := holdsFile(folder, DeposedFile); err != nil || !marked {
		return err
	}
	return ErrDeposed
}
