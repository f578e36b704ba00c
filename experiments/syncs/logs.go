//go:build linux

package main

import (
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/wal"
)

const (
	pageBytes = 4096
	fileBytes = 8 << 20
	ringBytes = 4 * fileBytes
)

// rawLog is the bare pattern of writes, with no checksums, seals or renames.
type rawLog struct{ grow, direct bool }

func (l rawLog) open(dir string) (write func([]byte), close func()) {
	path, flags := filepath.Join(dir, "log"), os.O_RDWR|os.O_CREATE
	if !l.grow {
		preallocate(path, ringBytes)
	}
	if l.direct {
		flags |= unix.O_DIRECT
	}
	file := must(os.OpenFile(path, flags, 0o600))
	aligned := must(unix.Mmap(-1, 0, *groupBytes+2*pageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE))
	end := 0
	return func(group []byte) {
		if !l.grow && end+len(aligned) > ringBytes {
			end = 0
		}
		tail := end % pageBytes
		length := (tail + copy(aligned[tail:], group) + pageBytes - 1) / pageBytes * pageBytes
		must(file.WriteAt(aligned[:length], int64(end-tail)))
		check(unix.Fdatasync(int(file.Fd())))
		end += len(group)
	}, func() { file.Close() }
}

func preallocate(path string, size int) {
	file := must(os.Create(path))
	defer file.Close()
	for piece := make([]byte, 256<<10); size > 0; size -= len(piece) {
		must(file.Write(piece))
	}
	check(file.Sync())
}

// realLog is package wal: on its first lap, or after it if reuse is set.
type realLog struct{ prepare, reuse bool }

var reusedLog = realLog{prepare: true, reuse: true}.open

func (r realLog) open(dir string) (write func([]byte), close func()) {
	folder := must(disk.OpenOS(dir))
	l := must(wal.Open(folder, wal.Options{FileBytes: fileBytes, MaxBytes: 1 << 40, Salt: 1}))
	end := must(l.Replay(0, nil))
	write = func(group []byte) {
		check(l.Write(end, group))
		end = wal.After(end, len(group))
		l.Space.Release(end)
	}
	catchUp := func() {
		for r.prepare && l.Space.WantsPrepare() {
			check(l.Space.Prepare())
		}
	}
	catchUp()
	if r.reuse {
		l.Space.Keep(ringBytes)
		for large := noise(256 << 10); l.Space.Bytes() < ringBytes; catchUp() {
			write(large)
		}
	}
	var closed atomic.Bool
	var preparing sync.WaitGroup
	preparing.Go(func() {
		for ; !closed.Load(); time.Sleep(5 * time.Millisecond) {
			catchUp()
		}
	})
	return write, func() {
		closed.Store(true)
		preparing.Wait()
		l.Close()
		folder.Close()
	}
}
