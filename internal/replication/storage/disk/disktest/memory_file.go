package disktest

import (
	"cmp"
	"io"
	"io/fs"
)

// An inode is the contents of a fake file.
type inode struct {
	visible []byte
	durable []byte
	changes []change // lead from durable to visible
	written []byte   // the data of those changes, end to end

	readError error // see FailReads
}

// A change writes length bytes at offset, or cuts or extends the file to offset.
type change struct {
	offset, length int
	truncate       bool
	// abandoned is set by a failed sync. Linux then marks the pages clean, so
	// they can still be read, and no later sync writes them.
	abandoned bool
}

func (n *inode) write(p []byte, offset int) {
	n.visible = overwrite(n.visible, p, offset)
	n.changes = append(n.changes, change{offset: offset, length: len(p)})
	n.written = append(n.written, p...)
}

func (n *inode) truncate(size int) {
	if size == 0 {
		n.readError = nil
	}
	n.visible = resize(n.visible, size)
	n.changes = append(n.changes, change{offset: size, truncate: true})
}

// settle takes the unsynced changes in order, and has write make each durable
// as far as it likes. Truncations last if survives says so.
func (n *inode) settle(survives func() bool, write func(c change, p []byte)) {
	data := n.written
	for _, c := range n.changes {
		if !c.truncate {
			write(c, data[:c.length])
			data = data[c.length:]
		} else if survives() {
			n.durable = resize(n.durable, c.offset)
		}
	}
	n.changes, n.written = n.changes[:0], n.written[:0]
}

func (n *inode) sync() {
	n.settle(func() bool { return true }, func(c change, p []byte) {
		if c.abandoned {
			n.persist(nil, c.offset+c.length)
		} else {
			n.persist(p, c.offset)
		}
	})
}

func (n *inode) abandonWrites() {
	for i := range n.changes {
		n.changes[i].abandoned = true
	}
}

func (n *inode) persist(p []byte, offset int) { n.durable = overwrite(n.durable, p, offset) }

func overwrite(data, p []byte, offset int) []byte {
	data = resize(data, max(len(data), offset+len(p)))
	copy(data[offset:], p)
	return data
}

func resize(data []byte, size int) []byte {
	if size <= len(data) {
		return data[:size]
	}
	return append(data, make([]byte, size-len(data))...)
}

type memoryFile struct {
	folder *Memory
	node   *inode
	life   int
	closed bool
}

func (f *memoryFile) usable() error {
	switch {
	case f.life != f.folder.life:
		return ErrCrashed
	case f.closed:
		return fs.ErrClosed
	}
	return nil
}

// mutate makes a change, unless the handle is dead or the disk has failed.
func (f *memoryFile) mutate(change func()) error {
	f.folder.mu.Lock()
	defer f.folder.mu.Unlock()
	if err := f.usable(); err != nil {
		return err
	}
	if err := f.folder.mutate(); err != nil {
		return err
	}
	size := len(f.node.visible)
	change()
	if len(f.node.visible) != size {
		f.folder.measure()
	}
	return nil
}

func (f *memoryFile) WriteAt(p []byte, offset int64) (int, error) {
	if err := f.mutate(func() { f.node.write(p, int(offset)) }); err != nil {
		return 0, err
	}
	return len(p), nil
}

func (f *memoryFile) Truncate(size int64) error {
	return f.mutate(func() { f.node.truncate(int(size)) })
}

func (f *memoryFile) Sync() error { return f.flush(f.node.sync) }

func (f *memoryFile) WriteBack() error { return f.flush(func() {}) }

// flush may lose what has been written, if it fails.
func (f *memoryFile) flush(succeed func()) error {
	f.folder.mu.Lock()
	defer f.folder.mu.Unlock()
	if err := f.usable(); err != nil {
		return err
	}
	if err := f.folder.mutate(); err != nil {
		if f.folder.abandons {
			f.node.abandonWrites()
		}
		return err
	}
	succeed()
	return nil
}

func (f *memoryFile) Reload() error {
	if err := f.Sync(); err != nil {
		return err
	}
	f.folder.mu.Lock()
	defer f.folder.mu.Unlock()
	copy(f.node.visible, f.node.durable)
	return nil
}

func (f *memoryFile) ReadAt(p []byte, offset int64) (int, error) {
	f.folder.mu.Lock()
	defer f.folder.mu.Unlock()
	if err := cmp.Or(f.usable(), f.node.readError); err != nil {
		return 0, err
	}
	data := f.node.visible
	n := copy(p, data[min(offset, int64(len(data))):])
	if n < len(p) {
		return n, io.EOF
	}
	return n, nil
}

func (f *memoryFile) Size() (int64, error) {
	f.folder.mu.Lock()
	defer f.folder.mu.Unlock()
	return int64(len(f.node.visible)), f.usable()
}

func (f *memoryFile) Close() error {
	f.folder.mu.Lock()
	defer f.folder.mu.Unlock()
	err := f.usable()
	f.closed = true
	return err
}
