package replica

import (
	"fmt"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/replication/clock"
	"github.com/tallyhouse/tallyhouse/internal/replication/label"
	"github.com/tallyhouse/tallyhouse/internal/replication/lineage"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/checkpoint"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/wal"
)

// requireOnlyOurFiles is for a folder without a label. One that holds anything which
// a replica would not have left there is the wrong folder, and not an empty one.
func requireOnlyOurFiles(folder disk.Folder) error {
	names, err := folder.List()
	for _, name := range names {
		small := slices.ContainsFunc([]string{label.File, evidenceFile, forkFile, standbyFile, fencesFile, deposedFile}, func(file string) bool { return disk.IsChecked(name, file) })
		if !wal.Owns(name) && !checkpoint.Owns(name) && !small {
			return fmt.Errorf("the folder is not a replica's, and is not empty: it holds %q. Check --data and what is mounted there, or move that file away", name)
		}
	}
	return err
}

// holdsALog tells a damaged label from somebody else's file of that name.
func holdsALog(folder disk.Folder) bool {
	names, err := folder.List()
	return err != nil || slices.ContainsFunc(names, wal.Owns)
}

// reformat leaves a folder with an empty log, which counts as untrusted.
func reformat(folder disk.Folder, l label.Label) error {
	if err := erase(folder); err != nil {
		return err
	}
	l.Lag = clock.UnknownLag
	return l.Write(folder)
}

func erase(folder disk.Folder) error {
	for _, step := range []func(disk.Folder) error{label.Remove, wal.Erase, checkpoint.Erase} {
		if err := step(folder); err != nil {
			return err
		}
	}
	return nil
}

// Found formats an empty folder for one of a cluster's first replicas. f is the format
// of the state that it has been given, or else the oldest that is supported: the first Join decides the cluster's.
func Found(folder disk.Folder, id, replicas int, f format.Number, salt uint64, logFileBytes int64) error {
	if err := foundLog(folder, salt, logFileBytes); err != nil {
		return err
	}
	return label.Label{Format: f, ID: id, Replicas: replicas, Salt: salt, Name: lineage.Founded(replicas, nil)}.Write(folder)
}

func foundLog(folder disk.Folder, salt uint64, logFileBytes int64) error {
	log, err := wal.Open(folder, wal.Options{FileBytes: logFileBytes, MaxBytes: 4 * logFileBytes, Salt: salt})
	if err != nil {
		return err
	}
	defer log.Close()
	if _, err := log.Replay(0, func(wal.Position, []byte) error { return nil }); err != nil {
		return err
	}
	return log.Write(0, paxos.Founding())
}

func checkMembership(id, replicas int) error {
	if err := roster.CheckSize(replicas); err != nil {
		return err
	}
	if id < 0 || id >= replicas {
		return fmt.Errorf("the id must be from 0 to %d, not %d", replicas-1, id)
	}
	return nil
}
