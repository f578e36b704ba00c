// Package wal is the write-ahead log: one endless stream of bytes, kept in a
// ring of files that are filled with zeros once and then reused. Overwriting
// blocks that exist already is what makes a sync cheap.
//
//	  released, still readable      needed          spare
//	[ log-0000 ][ log-1000 ][ log-2000 ][ log-3000 ][ log-4000 ]
//	                          ^ Release      ^ end
//
// A file is named by the position of its first byte, and the oldest is renamed
// to become the next. The unit of the stream is the group: whatever the caller
// gathered since its last sync, kept whole or not at all.
//
// # Torn or damaged
//
// A power cut may lose any part of a write, and may also garble the whole of any sector
// that was being written. The ring's last page is rewritten with every group, though it
// holds earlier ones. And a last group that fails its checksum may be a harmless torn
// write, or one that was acknowledged and has rotted since. The tail file deals with both.
// It holds the position of the log's end and a copy of that last page. A write has two steps,
// each with its own sync:
//
//  1. The group goes into the ring, with a seal after it. If that garbles the page which it
//     shares with earlier groups, the tail file has their copy.
//  2. The tail file gets the new end and the new last page. If that garbles the tail file,
//     the ring is whole, and ends in its seal.
//
// So one of the two is always at rest, and says how far the log had reached. Whatever is wrong
// before that point is damage, and is reported. Whatever is wrong after it was never acknowledged.
//
// With AllowOneSync, most writes take both steps under one sync. slots.go says how.
//
// Groups and seals start with a mark made from their position and the folder's secret. What a
// reused file held before has the marks of other positions, and clients cannot forge one.
//
// The package starts no goroutine and reads no clock.
package wal

import (
	"errors"
	"fmt"

	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk"
)

// Position is an offset in the stream. The first group is at 0.
type Position = uint64

var (
	// ErrDamaged means that something once durable is missing or altered.
	ErrDamaged = disk.ErrDamaged
	// ErrFull means that a group does not fit until more is released.
	ErrFull = errors.New("the log is full")
	// ErrTooLarge means that a sound group is larger than LimitReplay allows.
	ErrTooLarge = errors.New("a group in the log is too large")
	// ErrGone means that the log holds no group at a position.
	ErrGone = errors.New("that part of the log is gone")
)

// Options may differ from one run to the next.
type Options struct {
	// FileBytes is the size of new files. It is rounded down to whole sectors.
	FileBytes int64
	// MaxBytes bounds the ring at its peak, spare files included. It must hold
	// two files. Beside the ring there are 18 bytes and one page. If it is lowered,
	// it holds once the files that were written before have been released.
	MaxBytes int64
	// Salt becomes the secret of a new log, and should be random. A log that
	// exists keeps its own.
	Salt uint64
}

// Log is an open log. Replay comes first. After it, one goroutine may Write
// while others call anything else.
type Log struct {
	// Space is the files of the ring, and the room that is left in them.
	Space Space

	folder disk.Folder
	secret secret

	// These belong to the writer.
	mostReplayBytes int
	// salvaging is set by Salvage.
	salvaging     bool
	hasSecretFile bool
	tailFile      disk.File
	lastPage      []byte // the page that holds end, up to end; a write appends its group here
	tailBuffer    []byte
	slots         slotWriter
	failure       error // once a write has failed, what is on disk is unknown
}

// Open opens the log in f, which may be empty and may hold other files.
func Open(f disk.Folder, o Options) (*Log, error) {
	o.FileBytes -= o.FileBytes % disk.SectorBytes
	if o.FileBytes <= 0 || o.MaxBytes < 2*o.FileBytes {
		return nil, fmt.Errorf("a log of %d bytes in files of %d cannot work: it needs two files of at least %d bytes",
			o.MaxBytes, o.FileBytes, disk.SectorBytes)
	}
	l := &Log{
		Space:  Space{folder: f, fileBytes: o.FileBytes, maxBytes: o.MaxBytes, keepBytes: o.MaxBytes},
		folder: f, secret: secret(o.Salt),
	}
	err := l.Space.openFiles()
	if err == nil {
		err = l.loadSecret()
	}
	if err != nil {
		l.Close()
		return nil, err
	}
	return l, nil
}

// Close closes the files. There is nothing to flush.
func (l *Log) Close() error {
	err := l.Space.close()
	if l.tailFile != nil {
		err = errors.Join(err, l.tailFile.Close())
	}
	return err
}

// Erase removes a log that is not open. If it is interrupted, what remains
// reads as whole, damaged or empty, and never as a shorter log.
func Erase(f disk.Folder) error {
	if err := disk.RemoveAll(f, isSecret); err != nil {
		return err
	}
	return disk.RemoveAll(f, Owns)
}

// Owns reports whether a log may have a file of that name.
func Owns(name string) bool {
	_, inRing := parseFileName(name)
	return inRing || isDraft(name) || isSecret(name) || name == tailName
}

func isSecret(name string) bool { return disk.IsChecked(name, secretName) }
func isDraft(name string) bool  { return name == newFileName }
