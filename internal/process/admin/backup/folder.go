package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/base/durable"
)

// The backup of a store with several groups is a folder, with the backup of each group in it.
//
// Several files cannot be replaced in one step. So the new ones are written to a folder of drafts inside it, and one
// rename makes that the folder of incoming files. From then on each of those counts in place of the old file of its
// name, until it has been moved there. A crash at any step leaves all of the old backup, or all of the new.
const (
	groupSuffix  = ".backup"
	incomingName = "groups.incoming"
	lockName     = "groups.lock"
	// Beside an incoming file, one with this ending says which backup it was to replace.
	replacesSuffix = ".replaces"
)

// folder takes the backup of a store.
type folder struct{ path, drafts string }

func openFolder(path string) (folder, error) {
	if err := durable.MkdirAll(path, 0o700); err != nil {
		return folder{}, err
	}
	drafts, err := os.MkdirTemp(path, "groups.partial-*")
	return folder{path, drafts}, err
}

func (f folder) close() { os.RemoveAll(f.drafts) }

// draftPath is where to write a file before the groups' numbers are known.
func (f folder) draftPath(i int) string { return filepath.Join(f.drafts, fmt.Sprint("draft-", i)) }

// publish takes durable drafts in the order of their groups' numbers, and gives each part its final Path.
func (f folder) publish(ctx context.Context, parts []Part) error {
	var names []string
	for number := range parts {
		name := fmt.Sprint("group-", number, groupSuffix)
		if err := durable.Rename(parts[number].Path, filepath.Join(f.drafts, name)); err != nil {
			return err
		}
		parts[number].Path, names = filepath.Join(f.path, name), append(names, name)
	}
	endTurn, err := takeTurn(ctx, filepath.Join(f.path, lockName))
	if err != nil {
		return err
	}
	defer endTurn()
	if err := f.moveIncoming(); err != nil { // of a backup that was interrupted
		return err
	}
	old, err := backupNamesIn(f.path)
	if err != nil {
		return err
	}
	for _, name := range old {
		if !slices.Contains(names, name) {
			return fmt.Errorf("%s holds %s, which a backup of this store would not replace; name another folder. Nothing has been changed", f.path, name)
		}
		if err := durable.WriteFile(filepath.Join(f.drafts, name+replacesSuffix), []byte(checkpointIn(filepath.Join(f.path, name))), 0o600); err != nil {
			return err
		}
	}
	for _, part := range parts {
		if err := refuseIfNewer(part.Path, part.Summary); err != nil {
			return err
		}
	}
	for _, part := range parts {
		if err := keepIfOfAnother(part.Path, part.Cluster); err != nil {
			return err
		}
	}
	if err := durable.Rename(f.drafts, filepath.Join(f.path, incomingName)); err != nil {
		return err
	}
	return f.moveIncoming()
}

func (f folder) moveIncoming() error {
	incoming := filepath.Join(f.path, incomingName)
	names, err := incomingNames(f.path)
	if err != nil {
		return err
	}
	for _, name := range names {
		if err := durable.Rename(filepath.Join(incoming, name), filepath.Join(f.path, name)); err != nil {
			return err
		}
	}
	return os.RemoveAll(incoming)
}

// incomingNames leaves out those that a later backup has overtaken. Version 0.2 writes the files themselves, and knows of no others.
func incomingNames(path string) ([]string, error) {
	names, err := backupNamesIn(filepath.Join(path, incomingName))
	return slices.DeleteFunc(names, func(name string) bool {
		replaced, _ := os.ReadFile(filepath.Join(path, incomingName, name+replacesSuffix))
		present := checkpointIn(filepath.Join(path, name))
		return present != "" && present != string(replaced)
	}), err
}

// checkpointIn tells a backup from any other. It is empty for one that cannot be read.
func checkpointIn(path string) string {
	cover, err := coverIn(path)
	if err != nil {
		return ""
	}
	return fmt.Sprintf("%016x %d\n", cover.Identity.Cluster, cover.Base)
}

// filesInFolder returns the paths of the backups that count.
func filesInFolder(path string) (files []string, err error) {
	incoming, err := incomingNames(path)
	if err != nil {
		return nil, err
	}
	for _, name := range incoming {
		files = append(files, filepath.Join(path, incomingName, name))
	}
	settled, err := backupNamesIn(path)
	for _, name := range settled {
		if !slices.Contains(incoming, name) {
			files = append(files, filepath.Join(path, name))
		}
	}
	return files, err
}

// backupNamesIn finds none in a folder that does not exist.
func backupNamesIn(path string) (names []string, err error) {
	entries, err := os.ReadDir(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) == groupSuffix {
			names = append(names, entry.Name())
		}
	}
	return names, err
}
