package store

import (
	"bytes"

	"github.com/tallyhouse/tallyhouse/internal/state/account"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/changes"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/price"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// Accounts is the part of a store that keeps the records of accounts. They lie in its table, in a space of
// their own, as package account encodes them. Nothing is derived from them but their room and when they end.
type Accounts struct {
	store *Store
	// Tiers follows those among the plans.
	Tiers account.Tiers
	// Footprint is what the records count for.
	Footprint price.Footprint
	busy      busyRecords
}

// Name readies a key for Fetch, which brings in about so much of its value if that is long.
func (a *Accounts) Name(key *table.Key, name []byte, valueBytes int) {
	a.store.Table.NameLong(key, record.SpaceAccounts, name, valueBytes)
}

// Fetch hashes the names of some keys, and brings their records into the cache, all at once.
func (a *Accounts) Fetch(keys []table.Key) {
	if len(keys) > 0 {
		a.store.Table.Fetch(keys)
	}
}

// Write stores a record for a command. The kind is that of the key's name.
func (a *Accounts) Write(key *table.Key, kind account.Kind, value []byte) {
	a.put(key, kind, value)
	switch {
	case !changes.Saved:
	case kind == account.KindCall || !a.busy.defers(a, key, len(value)):
		a.list(key, value)
	}
	if kind == account.KindCustomer {
		a.store.Writes.Sum += (uint64(key.Position())<<1 | 1) * account.Summary(value)
	}
}

// Remove deletes a record for a command.
func (a *Accounts) Remove(key *table.Key) {
	if a.discard(key, key.Name); changes.Saved {
		a.list(key, nil)
	}
}

func (a *Accounts) put(key *table.Key, kind account.Kind, value []byte) {
	t := a.store.Table
	old := t.Get(key)
	if len(old) == len(value) && account.End(old) == account.End(value) { // nearly every write of a level
		copy(old, value)
		t.Reseal(key)
		return
	}
	if more := price.AccountRecord(kind, len(key.Name), value).Minus(price.AccountRecord(kind, len(key.Name), old)); more != (price.Footprint{}) {
		a.count(key.Position(), key.Name, more)
	}
	if isReceipt(value) {
		a.store.expectEnd(key.Position(), entry.AccountEnd(value))
	} else if old == nil || isReceipt(old) || account.End(value) < account.End(old) {
		a.store.NoteEnd(key.Position(), entry.AccountEnd(value))
	}
	t.Put(key, value)
}

// isReceipt reports the one kind that the expiries list. An open call seldom lives to its end.
func isReceipt(value []byte) bool { return len(value) == account.ReceiptBytes }

// discard takes the name too, which a key that was found by its position lacks.
func (a *Accounts) discard(key *table.Key, name []byte) {
	if old := a.store.Table.Get(key); old != nil {
		kind := account.KindCall
		if !isReceipt(old) {
			kind = account.KindOf(name)
		}
		a.count(key.Position(), name, price.AccountRecord(kind, len(name), old).Times(-1))
		a.store.Table.Delete(key)
	}
}

func (a *Accounts) count(at table.Position, name []byte, more price.Footprint) {
	if a.Footprint = a.Footprint.Plus(more); a.store.Census.Ledger.Set != nil || a.store.Census.Recount != nil {
		a.store.Census.countForTenant(record.SpaceAccounts, at, name, more)
	}
}

// list adds a record to the changes, or with no value its removal.
func (a *Accounts) list(key *table.Key, value []byte) {
	log := &a.store.Changes
	open := log.Begin(key.Chunk(), len(key.Name)+entry.AccountEntryBytes(len(value))+entry.PackingBytes)
	if value == nil {
		log.Open = append(entry.AppendName(open, record.SpaceAccounts, key.Name), 0)
	} else {
		log.Open = entry.AppendAccountEntry(open, key.Name, value)
	}
}

// NoteTier must be told of each record that comes among the ids, if it is a plan.
func (a *Accounts) NoteTier(id []byte, held record.Remembered) {
	if name, encoded := record.TierIn(id, held); name != nil {
		a.Tiers.Put(name, encoded)
	}
}

// update is the first stage of an update for a removal, and the last for any other change.
func (a *Accounts) update(name []byte, e *entry.Entry) {
	var key table.Key
	if a.store.Table.Hash(&key, record.SpaceAccounts, name); e == nil {
		a.discard(&key, name)
	} else {
		a.put(&key, account.KindOf(name), e.Data)
	}
}

// loadedAccounts is what one chunk adds.
type loadedAccounts struct {
	price.Footprint
	receipts []loadedID
}

func (l *loadedAccounts) add(key *table.Key, e *entry.Entry, batch *table.Batch) {
	copy(batch.Add(key, len(e.Data)), e.Data)
	if l.Footprint = l.Plus(price.AccountRecord(account.KindOf(e.Key), len(e.Key), e.Data)); isReceipt(e.Data) {
		l.receipts = append(l.receipts, loadedID{key.Position(), e.Deadline})
	}
}

func (a *Accounts) loaded(l *loadedAccounts) {
	a.Footprint = a.Footprint.Plus(l.Footprint)
	for _, r := range l.receipts {
		a.store.expectEnd(r.at, r.deadline)
	}
}

// checkPlan is for a plan or a tier that is being loaded.
func (ld *Loader) checkPlan(e *entry.Entry, contents []byte) error {
	name, _ := e.Tier()
	if name == nil {
		return command.ValidatePlan(contents)
	}
	if err := account.CheckTier(name, contents); err != nil {
		return err
	}
	ld.Lock()
	defer ld.Unlock()
	ld.store.Accounts.Tiers.Put(name, contents)
	return nil
}

// busyRecords keeps a customer's levels from being listed among the changes at every request. It follows a few records, one
// for each value of the low bits of a position. One that is written again there is only marked. It is listed as the table
// then has it, when it loses its place or the changes are taken.
type busyRecords struct {
	places []busyRecord
	// unlistedBytes bounds what the marked ones will add to the changes.
	unlistedBytes int64
}

type busyRecord struct {
	position table.Position
	name     []byte
	// unlistedBytes is zero unless it is marked.
	unlistedBytes int32
	// heat is how many writes of others it keeps its place through.
	heat int32
}

// To list so many takes half a millisecond, for which commands wait.
const busyPlaces, busyPlacesOnTheHeap, mostHeat = 4096, 4, 7

// defers reports that a record which has just been written need not be listed now.
func (b *busyRecords) defers(a *Accounts, key *table.Key, valueBytes int) bool {
	if b.places == nil {
		if b.places = make([]busyRecord, busyPlacesOnTheHeap); a.store.Config.OffHeap {
			b.places = make([]busyRecord, busyPlaces)
		}
	}
	r := &b.places[int(key.Position())&(len(b.places)-1)]
	switch {
	case r.position == key.Position() && bytes.Equal(r.name, key.Name):
		size := int32(price.AccountChangeBytes(len(key.Name), valueBytes))
		b.unlistedBytes += int64(size - r.unlistedBytes)
		r.unlistedBytes, r.heat = size, min(r.heat+1, mostHeat)
		return true
	case r.heat > 0:
		r.heat--
	default:
		b.list(a, r)
		r.position, r.name = key.Position(), append(r.name[:0], key.Name...)
	}
	return false
}

// list makes a removal of a record that has gone. If it has been swept, the disk may have a value that lasts longer.
func (b *busyRecords) list(a *Accounts, r *busyRecord) {
	if r.unlistedBytes == 0 {
		return
	}
	var key table.Key
	if a.store.Table.Hash(&key, record.SpaceAccounts, r.name); key.Position() != r.position {
		panic(table.Damage("the name of a busy account"))
	}
	a.list(&key, a.store.Table.Get(&key))
	b.unlistedBytes, r.unlistedBytes = b.unlistedBytes-int64(r.unlistedBytes), 0
}

// UnlistedBytes bounds what ListAll would add to the changes.
func (a *Accounts) UnlistedBytes() int64 { return a.busy.unlistedBytes }

// ListAll must precede the taking of the changes.
func (a *Accounts) ListAll() {
	b := &a.busy
	for i := range b.places {
		b.list(a, &b.places[i])
	}
	if b.unlistedBytes != 0 {
		panic(table.Damage("the marks of busy accounts"))
	}
}
