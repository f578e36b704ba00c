package player

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
)

// Saved has, for each chunk, values by their names. An empty one is a removal.
type Saved []map[string][]byte

// NewSaved returns an empty state.
func NewSaved(chunks int) Saved {
	s := make(Saved, chunks)
	for chunk := range s {
		s[chunk] = map[string][]byte{}
	}
	return s
}

func (s Saved) add(chunk int, entries []byte) {
	for len(entries) > 0 {
		name, value, rest := cutEntry(entries)
		s[chunk][string(name)], entries = value, rest
	}
}

// Overlay puts a delta on top.
func (s Saved) Overlay(newer Saved) {
	for chunk := range s {
		maps.Copy(s[chunk], newer[chunk])
	}
}

// Read passes each chunk through a filter. Its names come in the order of their hashes, as on a disk.
func (s Saved) Read(f *filter) (chunks [][]byte) {
	byHash := func(a, b string) int {
		return cmp.Or(cmp.Compare(xxh3.HashString(a), xxh3.HashString(b)), cmp.Compare(a, b))
	}
	chunks = make([][]byte, len(s))
	for chunk, values := range s {
		for _, name := range slices.SortedFunc(maps.Keys(values), byHash) {
			chunks[chunk] = f.Append(chunks[chunk], []byte(name), values[name])
		}
	}
	if metMalformed(f) {
		panic("a machine has written an entry that none can read")
	}
	return chunks
}

// Filtered is what a filter leaves.
func (s Saved) Filtered(f *filter) Saved {
	left := NewSaved(len(s))
	for chunk, entries := range s.Read(f) {
		left.add(chunk, entries)
	}
	return left
}

// MemoryOf is a machine's entries, before any filter.
func MemoryOf(m *quota.Machine, chunks int) Saved {
	s := NewSaved(chunks)
	for chunk := range chunks {
		var entries []byte
		for copier, done := m.Copy(chunk), false; !done; {
			entries, done = copier.Step(entries)
		}
		s.add(chunk, entries)
	}
	return s
}

// TakeDelta folds a machine's changes, as a checkpoint's worker does.
func TakeDelta(m *quota.Machine, chunks int) Saved {
	taken := m.TakeChanges()
	bands, acknowledged, delta := taken.Bands(chunks), newAcknowledged(m.Moment()), NewSaved(chunks)
	for !bands.Dealt() {
		bands.Deal(math.MaxInt32)
	}
	each := func(visit func(chunk int, name, value []byte)) {
		for _, block := range bands.Blocks {
			for len(block) > 0 {
				chunk, name, value, rest := cutChange(block)
				visit(chunk, name, value)
				block = rest
			}
		}
	}
	each(func(_ int, name, value []byte) { acknowledged.Note(name, value) })
	each(func(chunk int, name, value []byte) {
		if _, newer := delta[chunk][string(name)]; !newer && !acknowledged.Has(name) {
			delta[chunk][string(name)] = slices.Clone(value)
		}
	})
	bands.Release()
	m.Recycle(taken)
	return delta.Filtered(filterForChanges(m.Moment()))
}

// beyond describes the entries that another state lacks.
func (s Saved) beyond(other Saved) (lines []string) {
	for chunk, values := range s {
		for name, value := range values {
			if !bytes.Equal(value, other[chunk][name]) {
				_ = readEntries(command.AppendBytes(command.AppendBytes(nil, []byte(name)), value), func(e *savedEntry) error {
					lines = append(lines, fmt.Sprintf("\n%v %q %q: %x", e.Kind, e.Key, e.Hold, value))
					return nil
				})
			}
		}
	}
	slices.Sort(lines)
	return lines
}

// Compare names the entries in which two states differ, if there are any.
func Compare(what string, got, want Saved) error {
	if !slices.EqualFunc(got, want, func(a, b map[string][]byte) bool { return maps.EqualFunc(a, b, bytes.Equal) }) {
		return fmt.Errorf("%s differs: it has %v\nand should have %v", what, got.beyond(want), want.beyond(got))
	}
	return nil
}
