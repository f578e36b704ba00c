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
	readers := sync.Pool{New: func() any { return s.NewReader() }}
	for first, end := 0, 0; first < s.Chunks; first = end {
		end = s.loadedTogether(first)
		err := each(end-first, func(i int) error {
			r := readers.Get().(*Reader)
			defer readers.Put(r)
			return quota.Catch(func() error { return r.load(machine, first+i, head) })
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

func (r *Reader) load(machine *quota.Machine, chunk int, head Cut) error {
	entries, err := r.Read(chunk, head.ID, entry.FilterForChunks(head.Moment))
	if _, unreadable := err.(*Damage); unreadable {
		return err
	}
	if err == nil {
		err = machine.Load(chunk, entries)
	}
	return asDamage(err)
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
	bytes := list.rawBytes(first)
	for end = first + 1; end%(s.Chunks/2) != 0; end++ {
		if bytes += list.rawBytes(end); s.LoadBytes != 0 && bytes > s.LoadBytes {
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
