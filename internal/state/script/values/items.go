package values

import (
	"bytes"
	"encoding/binary"
)

// A hash, a list and a sorted set are each stored as a run of items: a length as a
// varint, then that many bytes. This is part of the disk format.
//
//	list        its elements, from the left
//	hash        a field, then its value, in order of insertion
//	sorted set  a score (8 bytes, IEEE 754, big-endian), then its member, in rank order

// Items splits a stored hash, list or sorted set. It stops at anything malformed.
func Items(data []byte) [][]byte {
	n := 0
	for _, rest, ok := cutItem(data); ok; _, rest, ok = cutItem(rest) {
		n++
	}
	const spare = 2 // most commands add one element, or one pair
	items := make([][]byte, n, n+spare)
	for i := range items {
		items[i], data, _ = cutItem(data)
	}
	return items
}

func cutItem(data []byte) (item, rest []byte, ok bool) {
	length, head := binary.Uvarint(data)
	if head <= 0 || length > uint64(len(data)-head) {
		return nil, nil, false
	}
	end := head + int(length)
	return data[head:end:end], data[end:], true
}

func appendItem(data, item []byte) []byte {
	return append(binary.AppendUvarint(data, uint64(len(item))), item...)
}

func (c *call) readItems(t Type) ([][]byte, error) {
	if err := c.read(t); err != nil {
		return nil, err
	}
	return Items(c.value.Data), nil
}

func (c *call) writeItems(t Type, items [][]byte) error {
	size := 0
	for _, item := range items {
		size += 1 + len(item)
	}
	data := make([]byte, 0, size)
	for _, item := range items {
		data = appendItem(data, item)
	}
	return c.writeCollection(t, data)
}

// writeCollection deletes a collection that has become empty, as Redis does.
func (c *call) writeCollection(t Type, data []byte) error {
	if len(data) == 0 {
		c.ks.Delete(c.key)
		return nil
	}
	return c.write(t, data)
}

// pair is a hash's field and its value, or a sorted set's member and its score.
type pair[V any] struct {
	name  []byte
	value V
}

// pairs is a decoded hash or sorted set.
type pairs[V any] struct {
	list     []pair[V]
	searches int
	index    map[string]int
}

// searchesBeforeIndex is about as many linear searches as cost what an index does.
// Without one, a command with thousands of arguments would take quadratic time.
const searchesBeforeIndex = 16

// find returns the pair of that name, or nil. It is valid until the next add.
func (p *pairs[V]) find(name []byte) *pair[V] {
	if i := p.position(name); i >= 0 {
		return &p.list[i]
	}
	return nil
}

func (p *pairs[V]) position(name []byte) int {
	if p.searches++; p.searches <= searchesBeforeIndex {
		for i := range p.list {
			if bytes.Equal(p.list[i].name, name) {
				return i
			}
		}
		return -1
	}
	if p.index == nil {
		p.index = make(map[string]int, len(p.list))
		for i := range p.list {
			p.index[string(p.list[i].name)] = i
		}
	}
	if i, ok := p.index[string(name)]; ok {
		return i
	}
	return -1
}

func (p *pairs[V]) add(name []byte, value V) {
	if p.index != nil {
		p.index[string(name)] = len(p.list)
	}
	p.list = append(p.list, pair[V]{name, value})
}

// set reports whether the name is new.
func (p *pairs[V]) set(name []byte, value V) bool {
	old := p.find(name)
	if old == nil {
		p.add(name, value)
		return true
	}
	old.value = value
	return false
}

// remove returns how many of the names were there.
func (p *pairs[V]) remove(names [][]byte) int {
	gone := make([]bool, len(p.list))
	for _, name := range names {
		if i := p.position(name); i >= 0 {
			gone[i] = true
		}
	}
	kept := p.list[:0]
	for i := range p.list {
		if !gone[i] {
			kept = append(kept, p.list[i])
		}
	}
	*p = pairs[V]{list: kept}
	return len(gone) - len(kept)
}

// ranks is a range of positions as Redis writes it: both ends are included, and a
// negative one counts from the end.
type ranks struct{ start, stop int64 }

func parseRanks(start, stop []byte) (r ranks, err error) {
	if r.start, err = parseInt(start); err == nil {
		r.stop, err = parseInt(stop)
	}
	return r, err
}

// within returns the range as the bounds of a slice of n elements.
func (r ranks) within(n int) (from, to int) {
	if r.start < 0 {
		r.start = max(r.start+int64(n), 0)
	}
	if r.stop < 0 {
		r.stop += int64(n)
	}
	if r.stop = min(r.stop, int64(n)-1); r.start > r.stop {
		return 0, 0
	}
	return int(r.start), int(r.stop) + 1
}
