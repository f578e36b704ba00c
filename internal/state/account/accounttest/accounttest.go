// Package accounttest runs accounts in memory, for tests.
package accounttest

import (
	"cmp"
	"hash/fnv"
	"maps"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/state/account"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Name is that of a record.
type Name struct {
	Kind account.Kind
	Name string
}

// Records implements account.Records.
type Records map[Name][]byte

// Get implements account.Records.
func (r Records) Get(kind account.Kind, name []byte) []byte { return r[Name{kind, string(name)}] }

// Put implements account.Records. Like a real store, it overwrites a value in place if it can.
func (r Records) Put(kind account.Kind, name, value []byte) {
	if old := r.Get(kind, name); len(old) == len(value) {
		copy(old, value)
	} else {
		clear(old)
		r[Name{kind, string(name)}] = slices.Clone(value)
	}
}

// Delete implements account.Records.
func (r Records) Delete(kind account.Kind, name []byte) {
	clear(r.Get(kind, name))
	delete(r, Name{kind, string(name)})
}

// Scan implements account.Records. It deals the records out to four pages.
func (r Records) Scan(cursor uint64, visit func(account.Kind, []byte)) (next uint64) {
	const pages = 4
	inOrder := func(a, b Name) int { return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Kind, b.Kind)) }
	for _, n := range slices.SortedFunc(maps.Keys(r), inOrder) {
		hash := fnv.New32()
		if hash.Write([]byte(n.Name)); uint64(hash.Sum32()%pages) == cursor {
			visit(n.Kind, []byte(n.Name))
		}
	}
	if cursor >= pages-1 {
		return 0
	}
	return cursor + 1
}

// Store is a machine with its records.
type Store struct {
	Records Records
	machine *account.Machine
}

// New returns an empty store.
func New() *Store {
	records := Records{}
	return &Store{records, account.NewMachine(records)}
}

// Do parses Redis's arguments, encodes and decodes the command as a log would, and applies it at a time in Unix milliseconds.
func (s *Store) Do(now int64, args ...string) command.Reply {
	var words [][]byte
	for _, arg := range args {
		words = append(words, []byte(arg))
	}
	var parsed, logged account.Command
	if err := account.Parse(&parsed, words); err != nil {
		return command.AppendError(nil, command.CodeErr, err.Error())
	}
	if parsed.Op == account.OpList {
		return s.machine.Apply(nil, &parsed, now)
	}
	if err := logged.Decode(parsed.Append(nil)); err != nil {
		panic(err)
	}
	return s.machine.Apply(nil, &logged, now)
}

// Sweep frees the records that have ended. No later command may be given an earlier time.
func (s *Store) Sweep(now int64) {
	maps.DeleteFunc(s.Records, func(_ Name, value []byte) bool { return account.End(value) <= now })
}

// Reloaded returns a store that has nothing of this one but copies of its records.
func (s *Store) Reloaded() (*Store, error) {
	twin := New()
	for n, value := range s.Records {
		err := account.Check(n.Kind, value)
		if twin.Records[n] = slices.Clone(value); err == nil && n.Kind == account.KindTier {
			err = twin.machine.LoadTier([]byte(n.Name), value)
		}
		if err != nil {
			return nil, err
		}
	}
	return twin, nil
}
