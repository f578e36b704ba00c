package replica

import (
	"fmt"
	"io"
	"math/rand/v2"

	"github.com/tallyhouse/tallyhouse/internal/checkpoint"
	"github.com/tallyhouse/tallyhouse/internal/disk"
	"github.com/tallyhouse/tallyhouse/internal/paxos"
)

// Init formats a founding replica's folder. It refuses one that is in use.
func Init(dir string, id, replicas int) error {
	return found(dir, id, replicas, func(disk.Folder) error { return nil })
}

// Restore formats a founding replica's folder with the state in a backup. Run
// for every replica with the same backup, it founds a new cluster.
func Restore(dir string, id, replicas int, backup io.Reader) error {
	return found(dir, id, replicas, func(folder disk.Folder) error {
		err := unpackBackup(folder, backup)
		if err != nil {
			_ = checkpoint.Erase(folder) // so that the next attempt finds it empty
		}
		return err
	})
}

func found(dir string, id, replicas int, fill func(disk.Folder) error) error {
	if err := checkMembership(id, replicas); err != nil {
		return err
	}
	folder, err := disk.OpenOS(dir)
	if err != nil {
		return err
	}
	defer folder.Close()
	names, err := folder.List()
	if err != nil {
		return err
	}
	for _, name := range names {
		if name != "lost+found" {
			return fmt.Errorf("%s is in use: it holds %q, and only an empty folder can be formatted", dir, name)
		}
	}
	if err := fill(folder); err != nil {
		return err
	}
	return Found(folder, id, replicas, rand.Uint64(), 64*kib)
}

func unpackBackup(folder disk.Folder, backup io.Reader) error {
	store, err := checkpoint.Open(folder)
	if err != nil {
		return err
	}
	defer store.Close()
	var manifest checkpoint.Manifest
	var writer *checkpoint.Writer
	err = checkpoint.ReadStream(backup, func(m checkpoint.Manifest) error {
		cover, err := paxos.ParseCover(m.Cover)
		if err != nil || len(m.Digests) != chunks {
			return fmt.Errorf("the backup is not in format %d", formatVersion)
		}
		manifest, manifest.Cover = m, cover.Refounded().Encode()
		writer, err = store.Begin(m.ID)
		return err
	}, func(index int, chunk []byte) error {
		if err := verifyChunk(manifest, index, chunk); err != nil {
			return err
		}
		return writer.Add(index, manifest.Digests[index], chunk)
	})
	if err != nil {
		return err
	}
	_, err = writer.Commit(manifest, 0)
	return err
}
