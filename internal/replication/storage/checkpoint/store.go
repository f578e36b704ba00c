package checkpoint

import (
	"errors"
	"fmt"
	"io/fs"
	"math/bits"
	"slices"
	"sync/atomic"

	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
)

var (
	// ErrDamaged means that something once durable is missing or altered.
	ErrDamaged = disk.ErrDamaged
	// ErrGone means that the store no longer holds what was asked for, or never did.
	ErrGone = errors.New("that part of the saved state is gone")
)

const (
	namePrefix  = "state-"
	catalogName = namePrefix + "catalog"
	dataName    = namePrefix + "segments"
)

// Options may differ from one run to the next, except for Chunks.
type Options struct {
	// Chunks is quota.Config.SavedChunks.
	Chunks int
	// Bytes bounds the state file.
	Bytes int64
	// GiveWay, unless it is nil, is called every few hundred entries while chunks are folded.
	GiveWay func()
	// ChunkChangesBytes is how much one chunk's deltas may hold before a merge is due, since folding
	// remembers all their names. At twice that, deltas wait for the merge. Zero means no limit.
	ChunkChangesBytes int64
	// Threads, if it is above one, is how many chunks work that is late may fold at once, and RunBytes is the most that they
	// may hold together. Each must then call its work for 0 to n-1, perhaps in parallel, and return an error if any call does.
	Threads  int
	RunBytes int64
	Each     func(n int, work func(i int) error) error
	// LoadBytes is about how much Load has in memory at once. Zero means no limit.
	LoadBytes int64
	// ChainsCuts reports that a catalog's cuts may share with each other. In format 7, or if it is nil, they share only with the head.
	ChainsCuts func() bool
	// CheckLoad, unless it is nil, is called after each such part. Its error ends the Load.
	CheckLoad func(*quota.Machine) error
}

func (o *Options) giveWay() {
	if o.GiveWay != nil {
		o.GiveWay()
	}
}

// blockBytes keeps both the catalog and the segments' unused ends small. It is at
// least a physical sector, so that writing one segment never makes the drive write
// part of another again. Only a test's store is too small for that.
func (o Options) blockBytes() int64 {
	const blocks, mostBytes, leastRealStoreBytes = 8192, 256 << 10, 8 << 20
	least := int64(disk.PhysicalSectorBytes)
	if o.Bytes < leastRealStoreBytes {
		least = disk.SectorBytes
	}
	return min(max(int64(1)<<bits.Len64(uint64(o.Bytes/blocks)), least), mostBytes)
}

// segmentBytes is the size at which a merge commits an image and begins the next.
func (o Options) segmentBytes() int64 { return min(o.Bytes/64, 64<<20) }

func (o Options) chainsCuts() bool { return o.ChainsCuts != nil && o.ChainsCuts() }

// maxDeltas bounds the catalog, and the reads that a chunk takes, when deltas are
// tiny. That many make a merge due, and that many more are kept for peers.
func (o Options) maxDeltas() int { return min(o.listableDeltas(), 256) }

// listableDeltas is a third of those that the catalog has room for: the spares, those that a merge takes, and those that come meanwhile.
func (o Options) listableDeltas() int { return int(max(o.Bytes>>18, 16)) }

// MergeBytes is the room that is always kept free for a merge. It holds the new image
// that is being written, an old one that is only partly replaced, and the last chunk of each,
// which may take it past segmentBytes.
func (o Options) MergeBytes() int64 { return 2*o.segmentBytes() + max(o.Bytes/64, 8*o.blockBytes()) }

// Store is the catalog and the state file. One goroutine may change it, while
// any number use its Views and Readers.
type Store struct {
	Options
	folder disk.Folder
	file   disk.File
	view   atomic.Pointer[View]

	free freeSpace
	// writing is the segments that have blocks and are not yet in the catalog.
	writing []*segmentWriter
	// saved means that there is a catalog on the disk.
	saved bool

	fileBytes, catalogBytes, writtenBytes atomic.Int64
}

// Open opens the store in a folder, which may be empty and may hold other files.
// It returns ErrDamaged if the catalog or an index is lost or altered. Chunks are
// verified when they are read.
func Open(folder disk.Folder, options Options) (s *Store, err error) {
	// A killed process may have left a catalog that is visible and not durable.
	if err := folder.Sync(); err != nil {
		return nil, err
	}
	s = &Store{Options: options, folder: folder}
	if s.file, err = folder.Open(dataName); errors.Is(err, fs.ErrNotExist) {
		s.file, err = folder.Create(dataName)
	}
	if err != nil {
		return nil, err
	}
	if err := s.load(); err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

// HeadCover returns the cover of the newest cut in a folder, or nil if it has none that can be read. It writes nothing.
func HeadCover(folder disk.Folder, options Options) []byte {
	file, err := folder.Open(dataName)
	if err != nil {
		return nil
	}
	s := &Store{Options: options, folder: folder, file: file}
	defer s.Close()
	if err := s.load(); err != nil {
		return nil
	}
	return s.View().Head.Cover
}

func (s *Store) load() error {
	size, err := s.file.Size()
	if err != nil {
		return err
	}
	view := &View{chunks: s.Chunks}
	data, err := disk.ReadChecked(s.folder, catalogName)
	switch {
	case err == nil:
		view, err = decodeView(data, s.file, s.Chunks)
	case errors.Is(err, fs.ErrNotExist) && size == 0:
		err = nil
	case errors.Is(err, fs.ErrNotExist):
		err = fmt.Errorf("%s is missing: %w", catalogName, ErrDamaged)
	}
	if err != nil {
		return err
	}
	s.saved = data != nil
	s.fileBytes.Store(size)
	s.catalogBytes.Store(int64(len(data)))
	// What tidy drops here is still in the durable catalog, so its space is not free yet.
	s.findFreeSpace(view)
	view.tidy(s.Options)
	s.view.Store(view)
	return nil
}

// Trim gives up at once what lies beyond a bound that has been lowered, and is
// not needed. What is needed has to wait for a merge, which a Manager begins.
func (s *Store) Trim() error {
	if s.fileBytes.Load() <= s.Bytes {
		return nil
	}
	return s.commit(func(*View) {})
}

// LacksFile reports that PutBack has something to do. It is for the writer to call.
func (s *Store) LacksFile() bool {
	return disk.IsMissing(s.folder, dataName) || s.saved && disk.IsMissing(s.folder, catalogName)
}

// PutBack makes those of its files again that have been deleted. The store must be at rest, and is closed next.
func (s *Store) PutBack() error {
	if err := disk.PutBack(s.folder, dataName, s.file); err != nil || !s.saved || !disk.IsMissing(s.folder, catalogName) {
		return err
	}
	return disk.WriteAtomic(s.folder, catalogName, s.View().encode(s.chainsCuts()))
}

// Close closes the state file. There is nothing to flush.
func (s *Store) Close() error { return s.file.Close() }

// Erase removes a store that is not open. If it is interrupted, what remains
// reads as whole, damaged or empty, and never as an older state.
func Erase(folder disk.Folder) error { return disk.RemoveAll(folder, Owns) }

// Owns reports whether a store may have a file of that name.
func Owns(name string) bool { return name == dataName || disk.IsChecked(name, catalogName) }

// View returns the newest catalog that is durable. It does no I/O.
func (s *Store) View() *View { return s.view.Load() }

// DiskBytes is the size of the store's files, and WrittenBytes what has been
// written to them since Open. They do no I/O.
func (s *Store) DiskBytes() int64    { return s.fileBytes.Load() + s.catalogBytes.Load() }
func (s *Store) WrittenBytes() int64 { return s.writtenBytes.Load() }

// commit makes a changed catalog durable. Only then is the space of what it
// drops used again.
func (s *Store) commit(change func(v *View)) error {
	view := *s.View()
	change(&view)
	view.tidy(s.Options)
	data := view.encode(s.chainsCuts())
	if err := disk.WriteAtomic(s.folder, catalogName, data); err != nil {
		return err
	}
	s.saved = true
	s.catalogBytes.Store(int64(len(data)))
	s.writtenBytes.Add(int64(len(data)))
	s.view.Store(&view)
	s.findFreeSpace(&view)
	return s.shrink()
}

func (s *Store) findFreeSpace(v *View) {
	var used extents
	for _, each := range v.segments() {
		used = append(used, each.extents...)
	}
	for _, w := range s.writing {
		used = append(used, w.extents...)
	}
	s.free = spaceAround(used)
}

// shrink lets the file follow a bound that was lowered, or a state that has
// become much smaller. Freeing blocks holds up other syncs, so the second goes slowly.
func (s *Store) shrink() error {
	const stepBytes = 16 << 20
	size := s.fileBytes.Load()
	smaller := min(size, s.Bytes)
	if size > 4*s.free.end+stepBytes {
		smaller = min(smaller, size-stepBytes)
	}
	if smaller = max(smaller, s.free.end); smaller >= size {
		return nil
	}
	s.fileBytes.Store(smaller)
	return s.file.Truncate(smaller)
}

func (s *Store) newWriter(of span) *segmentWriter {
	w := &segmentWriter{store: s, segment: segment{span: of}}
	s.writing = append(s.writing, w)
	return w
}

// commitSegment finishes a segment, and commits the change that takes it in.
func (s *Store) commitSegment(w *segmentWriter, change func(*View, *segment)) error {
	finished, err := w.finish()
	if err != nil {
		return err
	}
	s.endWriting(w)
	w.extents = nil // they are the catalog's now
	return s.commit(func(v *View) { change(v, finished) })
}

// abandon frees the blocks of a writer that will not be committed.
func (s *Store) abandon(w *segmentWriter) {
	if s.endWriting(w); w != nil && len(w.extents) > 0 {
		s.free = s.free.with(w.extents)
	}
}

func (s *Store) endWriting(w *segmentWriter) {
	s.writing = slices.DeleteFunc(s.writing, func(other *segmentWriter) bool { return other == w })
}

// takeBlock allocates a block of the file. Rather than pass the bound, it first drops what the
// replica can do without: deltas that are kept only for peers, and then a state that is partly
// fetched. Callers have made sure that this frees enough, unless the bound has been lowered.
func (s *Store) takeBlock() (extent, error) {
	for s.free.next(s.blockBytes()).end() > s.Bytes {
		var change func(*View)
		switch v := s.View(); {
		case len(v.spares) > 0:
			change = func(v *View) { v.current = v.current.without(func(s *segment) bool { return s == v.spares[0] }) }
		case v.incoming != nil && !v.Hollow && !s.writing[len(s.writing)-1].incoming:
			change = func(v *View) { v.incoming = nil }
		case v.incoming == nil && v.trimmableBytes > 0:
			change = func(v *View) { v.trim(s.segmentBytes(), s.blockBytes()) }
		default:
			return s.free.take(s.blockBytes()), nil
		}
		if err := s.commit(change); err != nil {
			return extent{}, err
		}
	}
	return s.free.take(s.blockBytes()), nil
}

// write sends bytes of a segment to the disk. They are durable only once the file is synced.
func (s *Store) write(to extents, p []byte, offset int64) error {
	if !s.saved { // so that a lost catalog cannot pass for a store that never began
		if err := s.commit(func(*View) {}); err != nil {
			return err
		}
	}
	if err := to.write(s.file, p, offset); err != nil {
		return err
	}
	_ = to.each(p, offset, func(part []byte, at int64) error {
		s.fileBytes.Store(max(s.fileBytes.Load(), at+int64(len(part))))
		return nil
	})
	s.writtenBytes.Add(int64(len(p)))
	return s.file.WriteBack()
}
