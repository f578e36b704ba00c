package limit

import (
	"iter"
	"maps"
)

// keptEntries is how much room in a Map outlives a burst.
const keptEntries = 64

// Map is a map that shrinks. Go's own keeps the room of its fullest moment, for
// which nobody pays once the entries are gone. The zero value is ready for use.
type Map[K comparable, V any] struct {
	entries map[K]V
	most    int // since entries was made
}

// Get returns the zero value for a key that is not there.
func (m *Map[K, V]) Get(key K) V { return m.entries[key] }

// Len counts the entries.
func (m *Map[K, V]) Len() int { return len(m.entries) }

// Keys allows the loop to delete the key that it is at.
func (m *Map[K, V]) Keys() iter.Seq[K] { return maps.Keys(m.entries) }

// Put adds an entry, or replaces it.
func (m *Map[K, V]) Put(key K, value V) {
	if m.entries == nil {
		m.entries = map[K]V{}
	}
	m.entries[key] = value
	m.most = max(m.most, len(m.entries))
}

// Delete copies what is left when that is an eighth of the most that there was.
func (m *Map[K, V]) Delete(key K) {
	delete(m.entries, key)
	if m.most > keptEntries && len(m.entries) <= m.most/8 {
		m.entries, m.most = maps.Collect(maps.All(m.entries)), len(m.entries)
	}
}

// Clear deletes every entry.
func (m *Map[K, V]) Clear() { *m = Map[K, V]{} }
