package quota

import "github.com/tallyhouse/tallyhouse/internal/state/table"

// Other packages reach the table only through these, so every record that comes or goes is counted and listed here.

// Hash aims a key at a name, which it does not copy.
func (ks *keyspace) Hash(key *table.Key, space table.Space, name []byte) {
	ks.table.Hash(key, space, name)
}

// Get returns a record's value, or nil. It is valid until any record is stored or deleted.
func (ks *keyspace) Get(key *table.Key) []byte { return ks.table.Get(key) }

// CheckWhole must precede the use of a long value, of which Get checks only the start.
func (ks *keyspace) CheckWhole(key *table.Key) { ks.table.CheckWhole(key) }

// Reseal must follow a change to the bytes that Get has returned.
func (ks *keyspace) Reseal(key *table.Key) { ks.table.Reseal(key) }

// FetchExpected brings the records of the commands in hand into the cache, all at once.
func (ks *keyspace) FetchExpected() { ks.table.FetchExpected() }

// Records counts those of every space.
func (ks *keyspace) Records() int64 { return ks.table.Records() }

// Usage says what the records of one space take.
func (ks *keyspace) Usage(space table.Space) table.Usage { return ks.table.Usage(space) }

// AnyCrowded reports whether some chunk has far more than its share.
func (ks *keyspace) AnyCrowded() bool { return ks.table.AnyCrowded() }

// walkAll shows every record to visit, which must change none.
func (ks *keyspace) walkAll(visit func(space table.Space, name, b []byte)) {
	for at := ks.table.Walk(0, visit); at != 0; {
		at = ks.table.Walk(at, visit)
	}
}

// scanPage shows the records that this group serves, from a place on, until visit has had enough.
func (ks *keyspace) scanPage(place uint64, visit func(space table.Space, name, b []byte) (enough bool)) (next uint64) {
	return ks.table.Scan(place, func(space table.Space, name, b []byte) bool { return ks.shows(space, name) && visit(space, name, b) })
}
