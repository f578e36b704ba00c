// Package accounttest runs accounts in memory, for tests.
package accounttest

import (
	"hash/fnv"
	"maps"
	"slices"
	"strconv"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/account"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Records implements account.Records.
type Records map[string][]byte

// Get implements account.Records.
func (r Records) Get(_ account.Place, name []byte) []byte { return r[string(name)] }

// Put implements account.Records. Like a real store, it overwrites a value in place if it can.
func (r Records) Put(_ account.Place, _ account.Kind, name, value []byte) {
	if old := r[string(name)]; len(old) == len(value) {
		copy(old, value)
	} else {
		clear(old)
		r[string(name)] = slices.Clone(value)
	}
}

// Delete implements account.Records.
func (r Records) Delete(_ account.Place, name []byte) {
	clear(r[string(name)])
	delete(r, string(name))
}

// Store is a machine with its records, and its encoded tiers.
type Store struct {
	Records Records
	Tiers   map[string][]byte
	// Format is the one in force.
	Format format.Number
	// agreed is the agreed clock.
	agreed int64
	// Service stays zero, so that all time counts, unless Barrier is called.
	Service account.Service
	decoded account.Tiers
	machine *account.Machine
}

// New returns an empty store.
func New() *Store {
	s := &Store{Records: Records{}, Tiers: map[string][]byte{}, Format: format.Supported.Newest}
	s.machine = account.NewMachine(s.Records, &s.decoded)
	return s
}

// Parse is account.Parse for strings.
func Parse(args ...string) (c account.Command, err error) {
	var words [][]byte
	for _, arg := range args {
		words = append(words, []byte(arg))
	}
	err = account.Parse(&c, words)
	return c, err
}

// Do parses Redis's arguments, encodes the command as a log would, and applies it at a time in Unix milliseconds.
func (s *Store) Do(now int64, args ...string) command.Reply {
	c, err := Parse(args...)
	switch {
	case err != nil:
		return command.AppendError(nil, command.CodeErr, err.Error())
	case c.Op == account.OpList:
		return s.list(c.Listing(), now)
	}
	return s.Apply(c.Append(nil), s.MomentAt(now))
}

// MomentAt is for a command without an arrival.
func (s *Store) MomentAt(now int64) account.Moment {
	return account.Moment{Now: max(now, s.agreed), Agreed: s.agreed, Service: s.Service}
}

// Barrier moves the agreed clock, of which only so much counts as service.
func (s *Store) Barrier(now int64) {
	s.agreed = max(s.agreed, now)
	s.Service = s.Service.MovedTo(s.agreed)
}

// Apply takes a valid command on an account or on tiers.
func (s *Store) Apply(cmd command.Command, at account.Moment) command.Reply {
	if op, _ := cmd.Op(); op.Kind == command.KindAccount {
		var r account.Request
		r.Read(&op, nil, s.Format)
		reply, _ := s.machine.Run(nil, &r, at)
		return reply
	}
	var c account.Command
	if err := c.Decode(cmd); err != nil {
		return account.AppendError(nil, err)
	}
	if err := c.Window.CheckForTier(at); err != nil {
		return account.AppendError(nil, err)
	}
	reply, encoded := s.decoded.Run(nil, &c)
	if encoded != nil {
		s.Tiers[string(c.Path)] = encoded
		s.decoded.Put(c.Path, encoded)
	}
	return reply
}

// list deals the records out to four pages.
func (s *Store) list(l command.Listing, now int64) command.Reply {
	const pages = 4
	var paths []byte
	count, next := 0, min(l.Cursor+1, pages)%pages
	for _, name := range slices.Sorted(maps.Keys(s.Records)) {
		hash := fnv.New32()
		if hash.Write([]byte(name)); uint64(hash.Sum32()%pages) != l.Cursor {
			continue
		}
		if path := s.machine.Listed(&l, []byte(name), s.Records[name], s.MomentAt(now)); path != nil {
			paths, count = command.AppendBulk(paths, path), count+1
		}
	}
	head := command.AppendBulk(command.AppendArray(nil, 2), strconv.AppendUint(nil, next, 10))
	return append(command.AppendArray(head, count), paths...)
}

// Sweep moves the agreed clock, and frees the records that have ended. No later command may be given an earlier time.
func (s *Store) Sweep(now int64) {
	s.agreed = now
	maps.DeleteFunc(s.Records, func(_ string, value []byte) bool { return account.End(value) <= now-s.Service.Idle })
}

// Reloaded returns a store that has nothing of this one but copies of its records and tiers.
func (s *Store) Reloaded() (*Store, error) {
	twin := New()
	twin.Format = s.Format
	twin.agreed = s.agreed
	twin.Service = s.Service
	for name, value := range s.Records {
		if err := account.Check([]byte(name), value); err != nil {
			return nil, err
		}
		twin.Records[name] = slices.Clone(value)
	}
	for name, encoded := range s.Tiers {
		if err := account.CheckTier([]byte(name), encoded); err != nil {
			return nil, err
		}
		twin.Tiers[name] = encoded
		twin.decoded.Put([]byte(name), encoded)
	}
	return twin, nil
}
