package disktest

import (
	"errors"
	"io/fs"
	"maps"
	"slices"
	"sync"

	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk"
)

// ErrCrashed is what a Memory returns to a process that is meant to be dead.
var ErrCrashed = errors.New("disk: crashed")

// Memory is a fake Folder that keeps apart what a process sees and what a power
// cut would leave. Given the same calls and random numbers, it does the same.
type Memory struct {
	mu      sync.Mutex
	visible map[string]*inode
	durable map[string]*inode
	moves   []move // lead from durable to visible

	life      int // handles of an earlier life are dead
	fuse      int // mutating operations up to the first that fails; 0 if unlit
	failed    bool
	abandons  bool                  // see AbandonOnFailedSync
	garbles   func(name string) int // see GarbleOnCrash
	bytes     int64
	peakBytes int64
}

// A move gives a file a new name, or none. It stands for a creation, a rename
// or a removal.
type move struct {
	node *inode
	name string
}

func (mv move) apply(names map[string]*inode) {
	maps.DeleteFunc(names, func(_ string, node *inode) bool { return node == mv.node })
	if mv.name != "" {
		names[mv.name] = mv.node
	}
}

// NewMemory returns an empty folder.
func NewMemory() *Memory {
	return &Memory{visible: map[string]*inode{}, durable: map[string]*inode{}}
}

// Open implements Folder.
func (m *Memory) Open(name string) (disk.File, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	node := m.visible[name]
	if node == nil {
		return nil, missing("open", name)
	}
	return &memoryFile{folder: m, node: node, life: m.life}, nil
}

// Create implements Folder.
func (m *Memory) Create(name string) (disk.File, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if err := m.mutate(); err != nil {
		return nil, err
	}
	node := m.visible[name]
	if node == nil {
		node = &inode{}
		m.move(node, name)
	} else {
		node.truncate(0)
		m.measure()
	}
	return &memoryFile{folder: m, node: node, life: m.life}, nil
}

// Rename implements Folder.
func (m *Memory) Rename(from, to string) error { return m.rename("rename", from, to) }

// Remove implements Folder.
func (m *Memory) Remove(name string) error { return m.rename("remove", name, "") }

func (m *Memory) rename(op, from, to string) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if err := m.mutate(); err != nil {
		return err
	}
	node := m.visible[from]
	if node == nil {
		return missing(op, from)
	}
	m.move(node, to)
	return nil
}

func (m *Memory) move(node *inode, name string) {
	mv := move{node, name}
	mv.apply(m.visible)
	m.moves = append(m.moves, mv)
	m.measure()
}

// List implements Folder.
func (m *Memory) List() ([]string, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.names(), nil
}

func (m *Memory) names() []string { return slices.Sorted(maps.Keys(m.visible)) }

// Sync implements Folder.
func (m *Memory) Sync() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if err := m.mutate(); err != nil {
		return err
	}
	for _, mv := range m.moves {
		mv.apply(m.durable)
	}
	m.moves = m.moves[:0]
	return nil
}

// Bytes is the size of all files together.
func (m *Memory) Bytes() int64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.bytes
}

// PeakBytes is the most that Bytes has ever been.
func (m *Memory) PeakBytes() int64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.peakBytes
}

func (m *Memory) measure() {
	m.bytes = 0
	for _, node := range m.visible {
		m.bytes += int64(len(node.visible))
	}
	m.peakBytes = max(m.peakBytes, m.bytes)
}

func missing(op, name string) error {
	return &fs.PathError{Op: op, Path: name, Err: fs.ErrNotExist}
}
