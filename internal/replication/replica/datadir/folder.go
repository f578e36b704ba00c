package datadir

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
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/marker"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/wal"
)

// RequireOnlyOurFiles is for a folder without a label. One that holds anything which
// a replica would not have left there is the wrong folder, and not an empty one.
func RequireOnlyOurFiles(folder disk.Folder) error {
	names, err := folder.List()
	for _, name := range names {
		small := slices.ContainsFunc([]string{label.File, EvidenceFile, ForkFile, standbyFile, fencesFile, DeposedFile}, func(file string) bool { return disk.IsChecked(name, file) })
		if !wal.Owns(name) && !checkpoint.Owns(name) && !small {
			return fmt.Errorf("the folder is not a replica's, and is not empty: it holds %q. Check --data and what is mounted there, or move that file away", name)
		}
	}
	return err
}

// HoldsALog tells a damaged label from somebody else's file of that name.
func HoldsALog(folder disk.Folder) bool {
	names, err := folder.List()
	return err != nil || slices.ContainsFunc(names, wal.Owns)
}

// Reformat leaves a folder with an empty log, which counts as untrusted.
func Reformat(folder disk.Folder, l label.Label) error {
	if err := Erase(folder); err != nil {
		return err
	}
	l.Lag = clock.UnknownLag
	return l.Write(folder)
}

func Erase(folder disk.Folder) error {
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
	if err := FoundLog(folder, salt, logFileBytes); err != nil {
		return err
	}
	return label.Label{Format: f, ID: id, Replicas: replicas, Salt: salt, Name: lineage.Founded(replicas, nil)}.Write(folder)
}

func FoundLog(folder disk.Folder, salt uint64, logFileBytes int64) error {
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

func CheckMembership(id, replicas int) error {
	if err := roster.CheckSize(replicas); err != nil {
		return err
	}
	if id < 0 || id >= replicas {
		return fmt.Errorf("the id must be from 0 to %d, not %d", replicas-1, id)
	}
	return nil
}

// GiveUpFounding precedes any use of a folder, which must then no longer pass for one that has never served.
func GiveUpFounding(folder disk.Folder) error {
	names, err := folder.List()
	isDraft := func(name string) bool { return disk.IsChecked(name, label.DraftFile) }
	if !slices.ContainsFunc(names, isDraft) {
		return err
	}
	return disk.RemoveAll(folder, isDraft)
}

// MarkFounded gives a folder that has just been founded its first marker, so that a bare
// majority of such folders can start.
func MarkFounded(folder disk.Folder, m marker.Marker) error {
	l, err := label.Read(folder, format.Supported)
	if err != nil {
		return fmt.Errorf("reading the label: %w", err)
	}
	return m.Set(marker.Mark{Folder: l.Salt, LogEnd: wal.After(0, len(paxos.Founding()))})
}
