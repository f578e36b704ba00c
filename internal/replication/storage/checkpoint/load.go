package checkpoint

import (
	"fmt"
	"sync"

	"github.com/tallyhouse/tallyhouse/internal/state/quota"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
)

// Load fills an empty machine with the state at Head. each calls its work for 0
// to n-1, perhaps in parallel, and returns an error if any call does.
func (s *Store) Load(machine *quota.Machine, each func(n int, work func(i int) error) error) error {
	head := s.View().Head
	machine.Resume(head.Moment)
	loaders := sync.Pool{New: func() any { return &loader{owners: s.NewReader(), dependents: s.NewReader()} }}
	for first, end := 0, 0; first < s.Chunks; first = end {
		end = s.loadedTogether(first)
		err := each(end-first, func(i int) error {
			l := loaders.Get().(*loader)
			defer loaders.Put(l)
			return quota.Catch(func() error { return l.load(machine, first+i, head) })
		})
		if err == nil && s.CheckLoad != nil {
			err = s.CheckLoad(machine)
		}
		if err != nil {
			return err
		}
	}
	return quota.Catch(func() error { return asDamage(machine.Loaded()) })
}

// loader is for one thread. It has a Reader for each half, since a Reader expects a chunk to be like its last.
type loader struct {
	owners, dependents *Reader
	tombstones         []byte
}

// load reads each chunk of dependents twice: first for its tombstones, which go in with the owners, on many threads.
func (l *loader) load(machine *quota.Machine, chunk int, head Cut) error {
	half := l.owners.store.Chunks / 2
	dependents, err := l.dependents.readToLoad(half+chunk%half, head)
	if err != nil {
		return err
	}
	l.tombstones, dependents = entry.SiftTombstones(l.tombstones[:0], dependents)
	if chunk >= half {
		return asDamage(machine.Load(chunk, dependents))
	}
	owners, err := l.owners.readToLoad(chunk, head)
	if err != nil {
		return err
	}
	return asDamage(machine.LoadWithTombstones(chunk, owners, l.tombstones))
}

func (r *Reader) readToLoad(chunk int, head Cut) ([]byte, error) {
	entries, err := r.Read(chunk, head.ID, entry.FilterForChunks(head.Moment))
	if _, unreadable := err.(*Damage); unreadable {
		return nil, err
	}
	return entries, asDamage(err)
}

// Update brings a machine to the state at Head. It must have reached the cut since, and have nothing that Head lacks.
// The error is ErrGone if the store has some chunk only whole.
func (s *Store) Update(machine *quota.Machine, since uint64) error {
	v, r := s.View(), s.NewReader()
	filter := entry.FilterForChanges(v.Head.Moment)
	changes := func(chunk int) ([]byte, error) { return r.read(v.current, chunk, since, v.Head.ID, filter, nil) }
	return machine.Update(v.Head.Moment, changes, s.CheckLoad)
}

// loadedTogether returns the end of the run of chunks that may be loaded side by side with the
// first. Owners must all be in before what depends on them.
func (s *Store) loadedTogether(first int) (end int) {
	list := s.View().current.without(s.View().isSpare)
	half := s.Chunks / 2
	readFor := func(chunk int) int64 {
		if chunk < half {
			return list.rawBytes(chunk) + list.rawBytes(half+chunk)
		}
		return list.rawBytes(chunk)
	}
	bytes := readFor(first)
	for end = first + 1; end%half != 0; end++ {
		if bytes += readFor(end); s.LoadBytes != 0 && bytes > s.LoadBytes {
			break
		}
	}
	return end
}

// asDamage is for what passes its checksums and still makes no sense.
func asDamage(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", err, ErrDamaged)
}
