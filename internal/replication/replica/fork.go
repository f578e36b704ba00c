package replica

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk"
)

// forkFile keeps a replica that has met a fork from starting. A supervisor would otherwise restart it
// until the others' logs had moved on, and it would then replace its state with theirs. That state may be
// the only one with some acknowledged commands, so an operator must choose.
const forkFile = "forked"

const forkAdvice = "This folder is kept as it is. Stop all replicas, and see \"The replicas hold different histories\" in the runbook"

// followProtocol ends the Node if the protocol has ended.
func (n *Node) followProtocol() {
	switch err := n.paxos.Err(); {
	case errors.Is(err, paxos.ErrSuperseded):
		n.retire()
	case errors.Is(err, paxos.ErrForked):
		n.stopAtFork(err)
	case errors.Is(err, paxos.ErrRewound):
		n.Log.Error("this replica seems to have been resumed from a snapshot; it stops answering and rebuilds", "cause", err)
		n.stop(ErrReopen)
		// Distrust would not do: its log may hold other batches than its peers have at the same positions.
		n.background(StateWorker, n.label.Remove, nil)
	}
}

func (n *Node) stopAtFork(err error) {
	n.stop(fmt.Errorf("%w. %s", err, forkAdvice))
	n.background(StateWorker, func() error { return disk.WriteAtomic(n.Folder, forkFile, []byte(err.Error())) }, nil)
}

// checkNotForked refuses a folder whose replica has met a fork.
func checkNotForked(folder disk.Folder) error {
	if marked, err := holdsFile(folder, forkFile); err != nil || !marked {
		return err
	}
	return fmt.Errorf("%w, as the file %q records. %s", paxos.ErrForked, forkFile, forkAdvice)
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
