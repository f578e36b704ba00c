// Package durable writes the files of the operator's tools, so that a crash or a power cut leaves
// either the old file or the whole new one. A replica's own files go through package disk.
package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// File is written under a temporary name, beside the one that it will get.
type File struct {
	*os.File
	path string
}

// Create begins a file that only its owner may read. The caller must Discard it in the end.
func Create(path string) (File, error) {
	partial, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".partial-*")
	return File{partial, path}, err
}

// Publish gives the file its name, and returns once both are on the disk.
func (f File) Publish() error {
	if err := f.Sync(); err != nil {
		return err
	}
	return Rename(f.Name(), f.path)
}

// Rename is os.Rename, and returns once the new name is on the disk.
func Rename(from, to string) error {
	if err := os.Rename(from, to); err != nil {
		return err
	}
	return syncFolder(filepath.Dir(to))
}

// Discard closes the file, and removes it unless it has been published.
func (f File) Discard() {
	f.Close()
	os.Remove(f.Name())
}

// WriteFile is Create, Write and Publish.
func WriteFile(path string, contents []byte, mode fs.FileMode) error {
	f, err := Create(path)
	if err != nil {
		return err
	}
	defer f.Discard()
	_, err = f.Write(contents)
	if err = errors.Join(err, f.Chmod(mode)); err != nil {
		return err
	}
	return f.Publish()
}

// MkdirAll is os.MkdirAll, and returns once each new folder's name is on the disk.
func MkdirAll(path string, mode fs.FileMode) error {
	parent := filepath.Dir(filepath.Clean(path))
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) || parent == path {
		return os.MkdirAll(path, mode)
	}
	if err := MkdirAll(parent, mode); err != nil {
		return err
	}
	if err := os.MkdirAll(path, mode); err != nil {
		return err
	}
	return syncFolder(parent)
}

func syncFolder(path string) error {
	folder, err := os.Open(path)
	if err != nil {
		return err
	}
	defer folder.Close()
	return folder.Sync()
}
