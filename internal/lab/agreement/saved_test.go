//go:build !race

package agreement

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
	"github.com/tallyhouse/tallyhouse/internal/state/quota/changes"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
)

// saved has, for each chunk, values by their names. An empty one is a removal.
type saved []map[string][]byte

func newSaved(chunks int) saved {
	s := make(saved, chunks)
	for chunk := range s {
		s[chunk] = map[string][]byte{}
	}
	return s
}

func (s saved) add(chunk int, entries []byte) {
	for len(entries) > 0 {
		name, value, rest := entry.Cut(entries)
		s[chunk][string(name)], entries = value, rest
	}
}

func (s saved) overlay(newer saved) {
	for chunk := range s {
		maps.Copy(s[chunk], newer[chunk])
	}
}

// read passes each chunk through a filter. Its names come in the order of their hashes, as on a disk.
func (s saved) read(filter *entry.Filter) (chunks [][]byte) {
	byHash := func(a, b string) int {
		return cmp.Or(cmp.Compare(xxh3.HashString(a), xxh3.HashString(b)), cmp.Compare(a, b))
	}
	chunks = make([][]byte, len(s))
	for chunk, values := range s {
		for _, name := range slices.SortedFunc(maps.Keys(values), byHash) {
			chunks[chunk] = filter.Append(chunks[chunk], []byte(name), values[name])
		}
	}
	if filter.Malformed() > 0 {
		panic("a machine has written an entry that none can read")
	}
	return chunks
}

func (s saved) filtered(filter *entry.Filter) saved {
	left := newSaved(len(s))
	for chunk, entries := range s.read(filter) {
		left.add(chunk, entries)
	}
	return left
}

// memoryOf is a machine's entries, before any filter.
func memoryOf(m *quota.Machine, chunks int) saved {
	s := newSaved(chunks)
	for chunk := range chunks {
		var entries []byte
		for copier, done := m.Copy(chunk), false; !done; {
			entries, done = copier.Step(entries)
		}
		s.add(chunk, entries)
	}
	return s
}

// takeDelta folds a machine's changes, as a checkpoint's worker does.
func takeDelta(m *quota.Machine, chunks int) saved {
	taken := m.TakeChanges()
	bands, acknowledged, delta := taken.Bands(chunks), entry.NewAcknowledged(m.Moment()), newSaved(chunks)
	for !bands.Dealt() {
		bands.Deal(math.MaxInt32)
	}
	each := func(visit func(chunk int, name, value []byte)) {
		for _, block := range bands.Blocks {
			for len(block) > 0 {
				chunk, name, value, rest := changes.Cut(block)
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
	return delta.filtered(entry.FilterForChanges(m.Moment()))
}

// beyond describes the entries that another state lacks.
func (s saved) beyond(other saved) (lines []string) {
	for chunk, values := range s {
		for name, value := range values {
			if !bytes.Equal(value, other[chunk][name]) {
				_ = entry.Read(command.AppendBytes(command.AppendBytes(nil, []byte(name)), value), func(e *entry.Entry) error {
					lines = append(lines, fmt.Sprintf("\n%v %q %q: %x", e.Kind, e.Key, e.Hold, value))
					return nil
				})
			}
		}
	}
	slices.Sort(lines)
	return lines
}

func compare(what string, got, want saved) error {
	if !slices.EqualFunc(got, want, func(a, b map[string][]byte) bool { return maps.EqualFunc(a, b, bytes.Equal) }) {
		return fmt.Errorf("%s differs: it has %v\nand should have %v", what, got.beyond(want), want.beyond(got))
	}
	return nil
}
