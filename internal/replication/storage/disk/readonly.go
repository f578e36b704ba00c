package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// ReadOnly is a folder on a real file system that is never written to. It may be all
// that is left of a cluster, and a failing disk is often mounted so that it takes no writes.
type ReadOnly struct{ files OS }

// OpenReadOnly keeps whoever would use OpenOS out of a folder that has been opened so before.
func OpenReadOnly(dir string) (*ReadOnly, error) {
	lock, err := os.Open(filepath.Join(dir, lockName))
	if errors.Is(err, fs.ErrNotExist) {
		lock, err = os.Open(dir)
	}
	if err != nil {
		return nil, err
	}
	if lock, err = hold(dir, lock, unix.LOCK_SH); err != nil {
		return nil, err
	}
	return &ReadOnly{OS{path: dir, lock: lock}}, nil
}

// Close gives up the lock, as OS.Close does.
func (r *ReadOnly) Close() error { return release(r.files.lock) }

// Open implements Folder.
func (r *ReadOnly) Open(name string) (File, error) { return r.files.open(name, os.O_RDONLY) }

// List implements Folder.
func (r *ReadOnly) List() ([]string, error) { return r.files.List() }

// Sync implements Folder, and has nothing to do.
func (r *ReadOnly) Sync() error { return nil }

// Create implements Folder, and fails. A reader comes here only for a file that is missing.
func (r *ReadOnly) Create(name string) (File, error) {
	return nil, fmt.Errorf("%s has no file %s", r.files.path, name)
}

// Rename implements Folder, and fails.
func (r *ReadOnly) Rename(_, _ string) error { return errors.ErrUnsupported }

// Remove implements Folder, and fails.
func (r *ReadOnly) Remove(string) error { return errors.ErrUnsupported }
