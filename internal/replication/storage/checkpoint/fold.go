package checkpoint

import (
	"bytes"
	"fmt"
	"math/bits"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/base/keyed"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
)

// fold lays a chunk's entries over each other. They are added newest first, so
// the first of each name is the one that counts.
type fold struct {
	filter  *entry.Filter
	entries []byte
	seen    nameSet
	store   *Store
	added   int
}

func (s *Store) newFold() fold { return fold{store: s} }

// count is called for each entry. A chunk of a full store takes milliseconds, which is too long for commands to wait.
func (f *fold) count() {
	const entriesAtOnce = 512
	if f.added++; f.added%entriesAtOnce == 0 {
		f.store.giveWay()
	}
}

func (f *fold) begin(filter *entry.Filter, expectedNames int) {
	f.filter, f.entries = filter, f.entries[:0]
	f.seen.reset(expectedNames)
}

func (f *fold) add(name, value []byte) {
	if f.count(); !f.seen.has(name, true) {
		f.entries = f.filter.Append(f.entries, name, value)
	}
}

// addLayer adds entries that name nothing twice. The oldest layer, which is
// usually the largest, hides nothing, so its names need not be remembered.
func (f *fold) addLayer(entries []byte, oldest bool) error {
	for len(entries) > 0 {
		f.count()
		name, value, rest := entry.Cut(entries)
		if name == nil {
			return fmt.Errorf("%w: %w", entry.ErrMalformed, ErrDamaged)
		}
		if entries = rest; oldest && f.seen.count == 0 || !f.seen.has(name, !oldest) {
			f.entries = f.filter.Append(f.entries, name, value)
		}
	}
	return nil
}

// typicalEntryBytes is for guessing how large a nameSet must be.
const typicalEntryBytes = 40

// nameSet is a hash table with linear probing and no pointers, which is emptied
// and filled again thousands of times a second.
type nameSet struct {
	// A slot is half of a name's hash, then its offset in names plus one.
	slots []uint64
	// names are end to end, each after two bytes of length.
	names []byte
	count int
}

var nameHash = keyed.Random().Universal()

func (s *nameSet) reset(expected int) {
	size := 1 << bits.Len(uint(expected+expected/2)|15)
	s.slots, s.names, s.count = slices.Grow(s.slots[:0], size)[:size], s.names[:0], 0
	clear(s.slots)
}

// has reports whether the name is in the set. If not, it adds it if asked to.
func (s *nameSet) has(name []byte, add bool) bool {
	hash, mask := uint64(nameHash.Sum(name)), uint64(len(s.slots)-1)
	i := hash & mask
	for ; s.slots[i] != 0; i = (i + 1) & mask {
		if slot := s.slots[i]; slot>>32 == hash {
			stored := s.names[uint32(slot)-1:]
			if bytes.Equal(stored[2:][:int(stored[0])|int(stored[1])<<8], name) {
				return true
			}
		}
	}
	if add {
		s.slots[i] = hash<<32 | uint64(len(s.names)+1)
		s.names = append(append(s.names, byte(len(name)), byte(len(name)>>8)), name...)
		if s.count++; 3*s.count > 2*len(s.slots) {
			s.grow()
		}
	}
	return false
}

func (s *nameSet) grow() {
	old := s.slots
	s.slots = make([]uint64, 2*len(old))
	mask := uint64(len(s.slots) - 1)
	for _, slot := range old {
		if slot != 0 {
			i := slot >> 32 & mask
			for s.slots[i] != 0 {
				i = (i + 1) & mask
			}
			s.slots[i] = slot
		}
	}
}

// Damage reports a chunk that cannot be read.
type Damage struct {
	Chunk int
	Cause error
}

func (d *Damage) Error() string { return fmt.Sprintf("chunk %d: %v", d.Chunk, d.Cause) }
func (d *Damage) Unwrap() error { return d.Cause }

// Reader folds chunks from the disk. It is for one goroutine, and what it
// returns is valid until its next use.
type Reader struct {
	store                    *Store
	fold                     fold
	found                    layers
	compressed, decompressed []byte
	// packed and crew are for foldRun, which uses up to so many threads.
	packed  []byte
	crew    []*Reader
	threads int
	// Folded counts the images that Receive has written to make room.
	Folded int
}

// NewReader returns a Reader with buffers of its own.
func (s *Store) NewReader() *Reader {
	return &Reader{store: s, fold: s.newFold(), threads: s.Threads}
}

// MostDonorThreads is enough for four donors to keep a peer's threads and disk busy.
const MostDonorThreads = 4

// NewDonorsReader is for making bundles. It leaves a thread to the deltas, so up to five cores it has only one.
func (s *Store) NewDonorsReader() *Reader {
	r := s.NewReader()
	r.threads = min(s.Threads-1, MostDonorThreads)
	return r
}

// NewReceiver is for a replica that has nothing else to do with its cores.
func (s *Store) NewReceiver() *Reader {
	r := s.NewReader()
	if s.Threads > 1 {
		r.threads = min(2*s.Threads, mostReceiverThreads)
	}
	return r
}

const mostReceiverThreads = 8

// Read returns a chunk at a cut. The error is ErrGone or a *Damage.
func (r *Reader) Read(chunk int, cut uint64, filter *entry.Filter) ([]byte, error) {
	return r.read(r.store.View().current, chunk, 0, cut, filter, nil)
}

// read returns what changed in a chunk between two cuts, laid over older entries if there are any.
func (r *Reader) read(list layers, chunk int, since, until uint64, filter *entry.Filter, under []byte) ([]byte, error) {
	var ok bool
	if r.found, ok = list.between(r.found[:0], chunk, since, until); !ok {
		return nil, ErrGone
	}
	hiding := r.found[:len(r.found)-min(len(r.found), 1)]
	// Most names come in many deltas, and a chunk has about as many as the one before.
	r.fold.begin(filter, min(int(hiding.rawBytes(chunk)/typicalEntryBytes), 2*r.fold.seen.count))
	for i, s := range r.found {
		entries, err := r.layer(s, chunk)
		if err == nil {
			err = r.fold.addLayer(entries, i == len(r.found)-1 && len(under) == 0)
		}
		if err != nil {
			return nil, r.explain(err, s, chunk)
		}
	}
	err := r.fold.addLayer(under, true)
	return r.fold.entries, err
}

func (list layers) rawBytes(chunk int) (total int64) {
	for _, s := range list {
		total += int64(s.section(chunk).rawBytes)
	}
	return total
}

func (r *Reader) layer(s *segment, chunk int) (entries []byte, err error) {
	compressed, err := s.readCompressed(r.store.file, chunk, &r.compressed)
	if err != nil || compressed == nil {
		return nil, err
	}
	return Decompress(&r.decompressed, compressed)
}

// explain never takes reuse for damage, because a segment leaves the View before
// its blocks are touched.
func (r *Reader) explain(err error, s *segment, chunk int) error {
	if v := r.store.View(); !slices.Contains(v.current, s) && !slices.Contains(v.incoming, s) {
		return ErrGone
	}
	return &Damage{chunk, err}
}
