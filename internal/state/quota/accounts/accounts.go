// Package accounts runs the commands of package account on a store's records. They pass no cell and no transaction:
// the records of a group of commands are fetched together, and each is changed where it lies.
package accounts

import (
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/state/account"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/store"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// Keeper has the commands on accounts that are about to run.
type Keeper struct {
	machine *account.Machine
	records records

	// An op's Place is one more than its index among these.
	expected []expected
	keys     []table.Key
	names    []byte
}

type expected struct {
	account.Request
	// firstKey is that of its customer. Those of its other levels follow, and then that of its id.
	firstKey int
}

// NewKeeper returns one that expects nothing.
func NewKeeper(s *store.Store) *Keeper {
	k := &Keeper{records: records{store: s}}
	k.machine = account.NewMachine(&k.records, &s.Accounts.Tiers)
	return k
}

// Reset forgets the commands that were expected.
func (k *Keeper) Reset() { k.expected, k.keys, k.names = k.expected[:0], k.keys[:0], k.names[:0] }

// About so much of each record is fetched.
const customerBytes, levelBytes = 336, 208

// Expect takes a valid op of KindAccount. It can be run after Fetch.
func (k *Keeper) Expect(op *command.Op) {
	k.expected = slices.Grow(k.expected, 1)[:len(k.expected)+1]
	e, stored := &k.expected[len(k.expected)-1], &k.records.store.Accounts
	k.names, e.firstKey, op.Place = e.Read(op, k.names), len(k.keys), uint32(len(k.expected))
	keys, depth := slices.Grow(k.keys, account.MaxLevels+1)[:e.firstKey+account.MaxLevels+1], e.Depth()
	own, valueBytes := keys[e.firstKey:], customerBytes
	for i := range depth {
		stored.Name(&own[i], e.NameAt(account.Place(i)), valueBytes)
		valueBytes = levelBytes
	}
	if k.keys = keys[:e.firstKey+depth]; e.HasID() {
		stored.Name(&own[depth], e.NameAt(account.PlaceOfID), account.OpenCallBytes)
		k.keys = keys[:e.firstKey+depth+1]
	}
}

// Fetch brings the records of the expected commands into the cache, all at once.
func (k *Keeper) Fetch() { k.records.store.Accounts.Fetch(k.keys) }

// Run appends the reply of an op that was expected.
func (k *Keeper) Run(dst []byte, op *command.Op, at account.Moment) (command.Reply, account.Outcome) {
	e := &k.expected[op.Place-1]
	k.records.keys, k.records.depth = k.keys[e.firstKey:], e.Depth()
	return k.machine.Run(dst, &e.Request, at)
}

// Listed returns the item that a listing of accounts has for a record, or nil.
func (k *Keeper) Listed(l *command.Listing, name, value []byte, now command.Time) command.Reply {
	k.records.depth = 0
	if shown := k.machine.Listed(l, name, value, int64(now/command.Millisecond)); shown != nil {
		return command.AppendBulk(command.AppendArray(nil, 1), shown)
	}
	return nil
}

// records implements account.Records.
type records struct {
	store *store.Store
	// keys begins with those of the request in hand, which has that depth. That is zero if there is none.
	keys  []table.Key
	depth int
	other table.Key
}

func (r *records) keyAt(at account.Place, name []byte) *table.Key {
	if int(at) < r.depth {
		return &r.keys[at]
	}
	return r.keyBeyondLevels(at, name)
}

func (r *records) keyBeyondLevels(at account.Place, name []byte) *table.Key {
	if at == account.PlaceOfID && r.depth > 0 {
		return &r.keys[r.depth]
	}
	r.store.Hash(&r.other, record.SpaceAccounts, name)
	return &r.other
}

func (r *records) Get(at account.Place, name []byte) []byte { return r.store.Get(r.keyAt(at, name)) }

func (r *records) Put(at account.Place, kind account.Kind, name, value []byte) {
	r.store.Accounts.Write(r.keyAt(at, name), kind, value)
}

func (r *records) Delete(at account.Place, name []byte) { r.store.Accounts.Remove(r.keyAt(at, name)) }
