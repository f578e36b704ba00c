package leftover

import (
	"cmp"
	"encoding/gob"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// Save replaces the copy that outlasts a reboot, and syncs it and Count. The items come oldest first.
func (f *Files[T]) Save(items []T) error {
	var err error
	if len(items) > 0 {
		err = writeSynced(f.path+".saving", items)
		if err == nil {
			err = os.Rename(f.path+".saving", f.path+".saved")
		}
	} else if err = os.Remove(f.path + ".saved"); errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	if err != nil {
		os.Remove(f.path + ".saving")
	}
	return cmp.Or(err, f.counted.Sync(), syncFolderOf(f.path))
}

// MarkUnsaved notes on the disk that until Close there may be work which neither Save nor Count has brought there.
func (f *Files[T]) MarkUnsaved() error {
	if f.isMarked {
		return nil
	}
	err := cmp.Or(writeSynced(f.path+".unsaved", true), f.counted.Sync(), syncFolderOf(f.path))
	f.isMarked = err == nil
	return err
}

func writeSynced(path string, value any) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	return cmp.Or(gob.NewEncoder(file).Encode(value), file.Sync())
}

func syncFolderOf(path string) error {
	folder, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer folder.Close()
	return folder.Sync()
}

// readSaved returns no item of a file that is missing or damaged. The count then tells of them.
func readSaved[T any](path string) (oldestFirst []T) {
	file, err := os.Open(path)
	if err != nil {
		return nil
	}
	defer file.Close()
	if gob.NewDecoder(file).Decode(&oldestFirst) != nil {
		return nil
	}
	return oldestFirst
}
