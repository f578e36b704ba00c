package store

import (
	"math/bits"

	"github.com/tallyhouse/tallyhouse/internal/state/quota/price"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// busyRecords keeps a customer's levels from being listed among the changes at every request. It follows a few records, one
// for each value of the low bits of a position. One that is written again there is only marked. It is listed as the table
// then has it, when it loses its place, leaves the table, or the changes are taken.
type busyRecords struct {
	places []busyRecord
	// unlistedBytes bounds what the marked ones will add to the changes.
	unlistedBytes int64
}

// busyRecord stands for every record that has its position and its check. That is one, and to list more would do no harm.
type busyRecord struct {
	position  table.Position
	nameCheck uint32
	// unlistedBytes is zero unless it is marked.
	unlistedBytes uint16
	// heat is how many writes of others it keeps its place through.
	heat uint16
}

// Commands wait while all are listed.
const busyPlaces, busyPlacesOnTheHeap, mostHeat = 4096, 4, 7

// newBusyRecords is for one of so many lanes, which share the places out.
func newBusyRecords(offHeap bool, lanes int) busyRecords {
	if offHeap {
		return busyRecords{places: make([]busyRecord, busyPlaces>>(bits.Len(uint(lanes))-1))}
	}
	return busyRecords{places: make([]busyRecord, busyPlacesOnTheHeap)}
}

func (b *busyRecords) at(p table.Position) *busyRecord { return &b.places[int(p)&(len(b.places)-1)] }

// checkOfName need only tell most names with one position apart, so it reads just their ends.
func checkOfName(name []byte) uint32 {
	if len(name) < 8 {
		return table.CheckOfBytes(name)
	}
	return table.CheckOfWords(record.Le.Uint64(name), record.Le.Uint64(name[len(name)-8:]), uint32(len(name)))
}

// defers reports that a record which has just been written need not be listed now.
func (a *Accounts) defers(key *table.Key, valueBytes int) bool {
	switch r := a.busy.at(key.Position()); {
	case r.position == key.Position() && r.nameCheck == checkOfName(key.Name):
		size := uint16(price.AccountChangeBytes(len(key.Name), valueBytes))
		a.busy.unlistedBytes += int64(size) - int64(r.unlistedBytes)
		r.unlistedBytes, r.heat = size, min(r.heat+1, mostHeat)
		return true
	case r.heat > 0:
		r.heat--
	default:
		a.listMarked(r, nil)
		r.position, r.nameCheck = key.Position(), checkOfName(key.Name)
	}
	return false
}

// listMarked makes a removal of the record with the name that is leaving, if there is one.
func (a *Accounts) listMarked(r *busyRecord, leaving []byte) {
	if r.unlistedBytes == 0 {
		return
	}
	found := false
	a.store.Table.Walker.VisitAt(r.position, record.SpaceAccounts, func(name, value []byte) {
		if string(name) == string(leaving) {
			value = nil
		}
		if checkOfName(name) == r.nameCheck {
			a.list(r.position.Chunk(), name, value)
			found = true
		}
	})
	if !found {
		panic(table.Damage("the place of a busy account"))
	}
	a.busy.unlistedBytes, r.unlistedBytes = a.busy.unlistedBytes-int64(r.unlistedBytes), 0
}

// listLeaving is for a record that is about to be deleted. Even if it has ended, the disk may have an older value that has not.
func (a *Accounts) listLeaving(key *table.Key, name []byte) {
	if r := a.busy.at(key.Position()); r.position == key.Position() {
		a.listMarked(r, name)
	}
}

// UnlistedBytes bounds what ListAll would add to the changes.
func (a *Accounts) UnlistedBytes() int64 { return a.busy.unlistedBytes }

// ListAll must precede the taking of the changes.
func (a *Accounts) ListAll() {
	if a.busy.unlistedBytes == 0 {
		return
	}
	keys := make([]table.Key, 32)
	for rest := a.busy.places; len(rest) > 0; {
		some := rest[:min(len(rest), len(keys))]
		for i := range some {
			if some[i].unlistedBytes != 0 {
				a.store.Table.ExpectAt(&keys[i], some[i].position)
			}
		}
		a.store.Table.FetchExpected()
		for i := range some {
			a.listMarked(&some[i], nil)
		}
		rest = rest[len(some):]
	}
	if a.busy.unlistedBytes != 0 {
		panic(table.Damage("the marks of busy accounts"))
	}
}
