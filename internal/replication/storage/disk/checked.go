package disk

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/zeebo/xxh3"
)

var (
	// ErrDamaged means that something once durable is missing or altered.
	ErrDamaged = errors.New("damaged data")
	// ErrVersion means that data is intact, but in a format that this program
	// does not know. It must not be repaired as if it were damage.
	ErrVersion = errors.New("unknown format version: run the release that wrote it")
)

// A checked file is a checksum of the rest, a version byte, and the data.
const (
	checkedVersion  = 1
	maxCheckedBytes = 16 << 20
	newSuffix       = ".new"
	// CheckedOverhead is what WriteAtomic adds to its data, in bytes.
	CheckedOverhead = 8 + 1
)

// WriteAtomic durably replaces a small file. A crash leaves the old contents or
// the new, and perhaps a file name+".new" that the next call reuses.
func WriteAtomic(f Folder, name string, data []byte) error {
	if len(data) > maxCheckedBytes-CheckedOverhead {
		return fmt.Errorf("%s: %d bytes are too many for a checked file", name, len(data))
	}
	contents := make([]byte, 8, CheckedOverhead+len(data))
	contents = append(append(contents, checkedVersion), data...)
	binary.LittleEndian.PutUint64(contents, xxh3.Hash(contents[8:]))
	temporary := name + newSuffix
	err := writeAndRename(f, temporary, name, contents)
	if errors.Is(err, fs.ErrNotExist) { // somebody has just emptied the folder; a failure would end the process, which can repair that
		err = writeAndRename(f, temporary, name, contents)
	}
	if err != nil {
		return err
	}
	return f.Sync()
}

func writeAndRename(f Folder, temporary, name string, contents []byte) error {
	if err := writeSynced(f, temporary, contents); err != nil {
		return err
	}
	return f.Rename(temporary, name)
}

func writeSynced(f Folder, name string, contents []byte) error {
	file, err := f.Create(name)
	if err != nil {
		return err
	}
	defer file.Close()
	if _, err := file.WriteAt(contents, 0); err != nil {
		return err
	}
	return file.Sync()
}

// ReadChecked returns what WriteAtomic wrote. The error for a missing file
// matches fs.ErrNotExist.
func ReadChecked(f Folder, name string) ([]byte, error) {
	file, err := f.Open(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	size, err := file.Size()
	if err != nil {
		return nil, err
	}
	if size < CheckedOverhead || size > maxCheckedBytes {
		return nil, fmt.Errorf("%s has %d bytes: %w", name, size, ErrDamaged)
	}
	contents := make([]byte, size)
	if err := ReadFull(file, contents, 0); err != nil {
		return nil, err
	}
	if binary.LittleEndian.Uint64(contents) != xxh3.Hash(contents[8:]) {
		return nil, fmt.Errorf("%s fails its checksum: %w", name, ErrDamaged)
	}
	if contents[8] != checkedVersion {
		return nil, fmt.Errorf("%s has format %d: %w", name, contents[8], ErrVersion)
	}
	return contents[CheckedOverhead:], nil
}

// ReadFull reads bytes that are known to have been written, so a file that ends
// before them is damaged. So is one in which the device or the file system has found
// the damage first. An error that says nothing about the data, such as a lack of
// memory, is returned as it is.
func ReadFull(file File, p []byte, offset int64) error {
	n, err := file.ReadAt(p, offset)
	switch {
	case n == len(p):
		return nil
	case errors.Is(err, io.EOF):
		return fmt.Errorf("a file ends before byte %d: %w", offset+int64(len(p)), ErrDamaged)
	case isUnreadable(err):
		return fmt.Errorf("%w: %w", err, ErrDamaged)
	}
	return err
}

// IsChecked reports whether found is the checked file with the given name, or its next version.
func IsChecked(found, name string) bool { return found == name || found == name+newSuffix }

// RemoveAll durably removes the files whose names pass a test.
func RemoveAll(f Folder, unwanted func(name string) bool) error {
	names, err := f.List()
	if err != nil {
		return err
	}
	for _, name := range names {
		if !unwanted(name) {
			continue
		}
		if err := f.Remove(name); err != nil {
			return err
		}
	}
	return f.Sync()
}

// IsMissing reports that no file has the name.
func IsMissing(f Folder, name string) bool {
	file, err := f.Open(name)
	if err == nil {
		file.Close()
	}
	return errors.Is(err, fs.ErrNotExist)
}

// PutBack makes a file again that was deleted while it was open, if it was. Nothing may write to it
// meanwhile, or afterwards. An interruption leaves a damaged file, which is no worse than none.
func PutBack(f Folder, name string, open File) error {
	if !IsMissing(f, name) {
		return nil
	}
	size, err := open.Size()
	if err != nil {
		return err
	}
	file, err := f.Create(name)
	if err != nil {
		return err
	}
	defer file.Close()
	if _, err := io.Copy(io.NewOffsetWriter(file, 0), io.NewSectionReader(open, 0, size)); err != nil {
		return err
	}
	return errors.Join(file.Sync(), f.Sync())
}
