package quota

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/collection"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/changes"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/draft"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/eval"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/price"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

func listIn(d *draft.Draft, key []byte) (list *collection.Collection, expiresMs int64) {
	if kind, _, expiresMs := d.Get(key); kind == record.KindList {
		return collection.Open(collection.Names, d.Collections.Pages(key)), expiresMs
	}
	return collection.Open(collection.Names, nil), 0
}

func startOn(d *draft.Draft, m *Machine, stamp command.Time, key []byte) *draft.Draft {
	reads := eval.Reads{{Kind: command.KindExpectKey, Key: key}}
	d.Begin(m.Store(), stamp)
	d.Loader.Load(m.Store(), reads, 0)
	d.Start(reads, 0)
	return d
}

// editList does to a key what one command of a script might.
func (w *world) editList(d *draft.Draft, key []byte) {
	switch w.IntN(12) {
	case 0:
		d.Delete(key)
	case 1:
		d.Put(key, record.KindString, []byte("text"), 0)
	case 2:
		d.Apply(nil, command.Op{Kind: command.KindExpire, Key: key, TTLMs: w.ttlMs()}.Append(nil))
	default:
		list, expiresMs := listIn(d, key)
		edit := collection.Edit{From: w.IntN(list.Len() + 1)}
		edit.To = min(list.Len(), edit.From+pick(w, 0, 0, 1, 9))
		for range 1 + w.IntN(5) { // few kinds of element, so that pages are often the same
			edit.With = append(edit.With, collection.Entry{Name: make([]byte, pick(w, 10, 1000, 2000))})
		}
		list.Apply(edit)
		d.Collections.Put(key, record.KindList, list.Pages(), expiresMs)
	}
}

// foldedChanges is a saved state that only ever hears of a machine's Changes.
type foldedChanges []map[string][]byte

func (f foldedChanges) fold(m *Machine) state {
	taken := m.TakeChanges()
	taken.ListCopied(len(f))
	for _, block := range taken.Blocks {
		for len(block) > 0 {
			chunk, name, value, rest := changes.Cut(block)
			f[chunk][string(name)], block = value, rest
		}
	}
	chunks, filter := make([][]byte, len(f)), entry.FilterForState(m.Moment())
	for i, entries := range f {
		for name, value := range entries {
			before := len(chunks[i])
			if chunks[i] = filter.Append(chunks[i], []byte(name), value); len(chunks[i]) == before {
				delete(entries, name)
			}
		}
	}
	return sift(m.Moment(), chunks)
}

// Whatever replaces, deletes, expires or sweeps a large collection, its pages are in the state exactly
// while its head lists them, and count for its tenant until they are swept.
func TestPagesGoWithTheirHeads(t *testing.T) {
	t.Parallel()
	tenants, mostPages := sharing(1000, "a", "b"), 0
	for seed := range uint64(30) {
		w, m, d, files := newWorld(seed), NewMachine(worldConfig), draft.New(), foldedChanges{{}, {}, {}, {}}
		m.SetTenants(tenants)
		for range 150 {
			if w.event().applyTo(m); w.IntN(3) == 0 {
				continue
			}
			key, stamp := []byte(pick(w, "a", "b")), w.stamp()
			startOn(d, m, stamp, key)
			for range 1 + w.IntN(4) {
				w.editList(d, key)
			}
			commit, fits := d.Commit(nil, command.Op{Kind: command.KindDel, Key: key}.Append(nil), nil)
			changed, before, most := m.ChangedBytes(), m.Footprint(), int64(price.MaxAddedBytes(commit.Decoded()))
			if _, err := commit.ValidTouches(nil); err != nil || !fits || apply(m, commit, stamp).NeedsRunner() {
				t.Fatalf("seed %d: a commit of %d bytes failed: %v", seed, len(commit), err)
			}
			if grown := m.Footprint().Minus(before); m.ChangedBytes()-changed > most || !grown.Within(price.Footprint{MemoryBytes: most, SnapshotBytes: most}) {
				t.Fatalf("seed %d: it added %+v and %d bytes of changes, and may add %d", seed, grown, m.ChangedBytes()-changed, most)
			}
			want, _ := listIn(d, key)
			if got, _ := listIn(startOn(draft.New(), m, stamp, key), key); !bytes.Equal(collection.Join(got.Pages()), collection.Join(want.Pages())) {
				t.Fatalf("seed %d: the machine has %d elements, and the draft had %d", seed, got.Len(), want.Len())
			}
			switch mostPages = max(mostPages, len(want.Pages())); w.IntN(10) {
			case 0:
				m.SweepAll()
			case 1:
				inMemory := snapshot(m)
				saved := files.fold(m)
				if !slices.Equal(digests(t, saved), digests(t, inMemory)) {
					t.Fatalf("seed %d: %d entries are saved, and %d in memory", seed, len(entries(saved)), len(entries(inMemory)))
				}
				m = NewMachine(worldConfig)
				m.SetTenants(tenants)
				load(t, m, saved)
			}
			expectLedgerOfTable(t, m)
		}
		for _, key := range "ab" {
			apply(m, command.Op{Kind: command.KindDel, Key: []byte{byte(key)}}.Append(nil), w.stamp())
		}
		if sweepAll(m); m.store.Census.Opaque != (price.Footprint{}) {
			t.Fatalf("seed %d: deleted collections still take %+v", seed, m.store.Census.Opaque)
		}
	}
	if mostPages < 10 {
		t.Errorf("no list had more than %d pages", mostPages)
	}
}

func putOnePage(m *Machine) {
	key := []byte("a")
	d := startOn(draft.New(), m, epoch, key)
	d.Collections.Put(key, record.KindList, []*collection.Page{{Data: make([]byte, 1000)}}, 0)
	commit, _ := d.Commit(nil, command.Op{Kind: command.KindDel, Key: key}.Append(nil), nil)
	apply(m, commit, epoch)
}

// A state that is being fetched has its keys from an earlier moment than its pages.
func TestAPageThatIsNewerThanItsHeadIsSpared(t *testing.T) {
	m, owners := NewMachine(worldConfig), entry.NewOwners()
	owners.Filter(snapshot(m).at, 1)
	putOnePage(m)
	later := snapshot(m)
	name, value, _ := entry.Cut(slices.Concat(later.chunks[worldConfig.Chunks:]...))
	if owners.Filter(later.at, 2).Append(nil, name, value) == nil {
		t.Error("it was dropped")
	}
}

func TestAStateThatLacksAPageDoesNotLoad(t *testing.T) {
	m := NewMachine(worldConfig)
	putOnePage(m)
	saved, loaded := snapshot(m), NewMachine(worldConfig)
	loaded.Resume(saved.at)
	for i, chunk := range saved.chunks[:worldConfig.Chunks] {
		if err := loaded.Load(i, chunk); err != nil {
			t.Fatal(err)
		}
	}
	if err := loaded.Loaded(); fmt.Sprint(err) != "3 pages of large collections are missing" {
		t.Error(err)
	}
}
