// Package disk is the only way to storage: a flat folder of files. The log and the snapshots
// run unchanged on the real one and on a fake that loses whatever was not synced.
package disk

import "io"

// SectorBytes is the most that a disk is trusted to write whole or not at all.
const SectorBytes = 512

// PhysicalSectorBytes is the least that today's drives write. To change part of one, they write all of it again.
const PhysicalSectorBytes = 4096

// Folder is a flat set of named files. It is safe for concurrent use.
type Folder interface {
	// Open opens a file for reading and writing. The error for a missing file
	// matches fs.ErrNotExist.
	Open(name string) (File, error)
	// Create makes an empty file, or empties the one that has the name.
	Create(name string) (File, error)
	// Rename replaces to, if it exists. Open files stay usable.
	Rename(from, to string) error
	Remove(name string) error
	// List returns the names in order.
	List() ([]string, error)
	// Sync makes earlier creations, renames and removals durable.
	Sync() error
}

// File is safe for concurrent use.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	// Sync makes the contents and the size durable. If it fails, what was written
	// may stay readable, even by the next process, and yet never reach the disk.
	// A later Sync then succeeds. Only writing the bytes again makes them durable.
	Sync() error
	// WriteBack sends what has been written to the disk and waits for that, so that a later Sync has little to do.
	// It makes nothing durable, and so spares the file system's journal and the drive's cache. It can fail as Sync does.
	WriteBack() error
	// Reload syncs, and has later reads come from the disk, without what a failed Sync has left readable.
	Reload() error
	Size() (int64, error)
	Truncate(size int64) error
}
