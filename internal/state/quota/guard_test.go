package quota

import (
	"bytes"
	"maps"
	"reflect"
	"slices"
	"testing"
	"unsafe"

	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/draft"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/eval"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/replies"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/store"
)

func memoryOf[T any](v *T) []byte { return unsafe.Slice((*byte)(unsafe.Pointer(v)), unsafe.Sizeof(*v)) }

// arenaOf is the records and the index.
func arenaOf(m *Machine) []byte {
	return reflect.ValueOf(m.store.Table).Elem().FieldByName("memory").Bytes()
}

// keptParts lists the memory that holds a machine's state, by kind.
func keptParts(m *Machine) map[string][][]byte {
	parts := map[string][][]byte{"vitals": {memoryOf(&m.store.Clock), memoryOf(&m.sessions.Era), memoryOf(&m.store.HashKeys)}}
	add := func(kind string, b ...[]byte) { parts[kind] = append(parts[kind], b...) }
	for word := range slices.Chunk(arenaOf(m), 8) {
		if record.Le.Uint64(word) != 0 {
			add("table", word)
		}
	}
	for item := range m.store.Deadlines.Items {
		for word := range slices.Chunk(item, 8) {
			if record.Le.Uint64(word) != 0 {
				add("deadlines", word)
			}
		}
	}
	for _, s := range slices.Concat(m.sessions.ByChunk...) {
		add("sessions", s.ID[:], memoryOf(&s.LastActive), memoryOf(&s.Acked), memoryOf(&s.Floor), memoryOf(&s.Era), memoryOf(&s.Chunk))
		for pages := s.PageCursor(); ; {
			p := pages.Next()
			if p == nil {
				break
			}
			if add("pages", memoryOf(&p.Index), memoryOf(&p.Seen)); len(p.Log) > 0 {
				add("outcomes", p.Log)
			}
		}
	}
	return parts
}

// Two machines have one history, and a bit flips in one of them half way.
func TestAFlippedBitChangesNoAnswer(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	found := map[string]int{}
	for seed := range worldSeeds(3000) {
		w, sound, harmed := newWorld(seed), NewMachine(worldConfig), NewMachine(worldConfig)
		for range 60 {
			e := w.event()
			e.applyTo(sound)
			e.applyTo(harmed)
		}
		parts := keptParts(harmed)
		kind := pick(w, slices.Sorted(maps.Keys(parts))...)
		b := pick(w, parts[kind]...)
		b[w.IntN(len(b))] ^= 1 << w.IntN(8)
		for range 60 {
			var got command.Reply
			e := w.event()
			if want := e.applyTo(sound); harmed.Guard(func() { got = e.applyTo(harmed) }) == nil && !bytes.Equal(got, want) {
				t.Fatalf("seed %d: after a flip in the %s, %v gives %v and not %v", seed, kind, e.command, got, want)
			}
		}
		var got state
		if harmed.Guard(func() { got = snapshot(harmed) }) != nil {
			found[kind]++
		} else if want := snapshot(sound); !slices.Equal(digests(t, got), digests(t, want)) {
			t.Fatalf("seed %d: after a flip in the %s, the state is %v and not %v", seed, kind, entries(got), entries(want))
		}
	}
	for _, kind := range []string{"vitals", "table", "deadlines", "sessions", "pages", "outcomes"} {
		if found[kind] < 10 {
			t.Errorf("only %d flips in the %s were found", found[kind], kind)
		}
	}
}

func TestASessionThatItsMapHasLostRunsNothingAgain(t *testing.T) {
	m, id := NewMachine(worldConfig), command.NewSessionID(epoch, 1)
	add := numbered(parse("incrby k 1"), id, 1, 0)
	apply(m, add, epoch)
	delete(m.sessions.ByID, id)
	m.sessions.Recent = nil
	if m.Guard(func() { apply(m, add, epoch) }) == nil {
		t.Errorf("the counter is %v", apply(m, parse("get k"), epoch))
	}
}

func TestTheEndOfALongReplyIsChecked(t *testing.T) {
	m, id := NewMachine(worldConfig), command.NewSessionID(epoch, 1)
	long := numbered(groupOf(command.KindMulti, slices.Repeat([]command.Command{parse("incrby k 1000")}, 100)...), id, 1, 0)
	apply(m, long, epoch)
	log := m.sessions.ByID[id].Pages[0].Log
	if log[len(log)-1] ^= 1; m.Guard(func() { apply(m, long, epoch) }) == nil {
		t.Error("a copy got a damaged reply")
	}
}

func TestTheEndOfALongValueIsCheckedByWhateverReadsIt(t *testing.T) {
	for name, read := range map[string]func(m *Machine){
		"a draft": func(m *Machine) {
			d := draft.New()
			d.Begin(m.Store(), epoch)
			d.Loader.Load(m.Store(), eval.ReadsOf(parse("get k")), 0)
		},
		"a commit": func(m *Machine) {
			m.committer.SpellFacts(nil, &command.Op{Kind: command.KindExpectKey, Key: []byte("k")})
		},
		"a copy": func(m *Machine) { stateOf(m) },
	} {
		m := NewMachine(capacity.Config{Chunks: 1, OffHeap: true})
		defer m.Close()
		apply(m, putting(m, epoch, "k", append(make([]byte, 20<<10), "the end"...), 0), epoch)
		if arenaOf(m)[bytes.Index(arenaOf(m), []byte("the end"))] ^= 1; m.Guard(func() { read(m) }) == nil {
			t.Errorf("%s has read a damaged value", name)
		}
	}
}

func TestChangesAreCheckedFromTheMomentTheyAreMade(t *testing.T) {
	for seed := range worldSeeds(100) {
		w, m := newWorld(seed), NewMachine(worldConfig)
		for range 1 + w.IntN(1000) {
			m.Guard(func() { apply(m, w.op(command.KindAdd), epoch) })
		}
		harmed := seed%2 == 0
		if b := pick(w, append(m.store.Changes.Blocks, m.store.Changes.Open)...); harmed && seed%4 == 0 {
			b[w.IntN(len(b))] ^= 1 << w.IntN(8)
		}
		changes := m.TakeChanges().Bands(worldConfig.SavedChunks())
		_, _, intact := changes.Deal(1)
		if seed%4 == 2 {
			dealt := slices.Clone(changes.Blocks)
			for _, t := range changes.Tapes {
				dealt = append(dealt, t.Open)
			}
			b := pick(w, slices.DeleteFunc(dealt, func(b []byte) bool { return len(b) == 0 })...)
			b[w.IntN(len(b))] ^= 1 << w.IntN(8)
		}
		for intact && !changes.Dealt() {
			_, _, intact = changes.Deal(1000)
		}
		for block := range changes.Blocks {
			intact = intact && changes.Intact(block)
		}
		if intact == harmed {
			t.Fatalf("seed %d: harmed is %t, and intact %t", seed, harmed, intact)
		}
	}
}

func TestOutcomesThatACutHasCopiedAreChecked(t *testing.T) {
	for name, harm := range map[string]func(*replies.CopiedOutcomes){
		"nothing":  func(*replies.CopiedOutcomes) {},
		"a reply":  func(c *replies.CopiedOutcomes) { c.Pages[0].Log[len(c.Pages[0].Log)-1] ^= 1 },
		"a number": func(c *replies.CopiedOutcomes) { c.Pages[0].Index++ },
		"an id":    func(c *replies.CopiedOutcomes) { c.Pages[0].Session[3] ^= 1 },
		"a floor":  func(c *replies.CopiedOutcomes) { c.Pages[0].Floor++ },
		"the key":  func(c *replies.CopiedOutcomes) { c.HashKey = c.HashKey.Derive("other") },
	} {
		m := NewMachine(capacity.Config{Chunks: 2})
		apply(m, parse("0#1/0 debit k 1"), epoch)
		changes := m.TakeChanges()
		harm(changes.Copied.(*replies.CopiedOutcomes))
		readBytes, _, intact := changes.Bands(m.store.Config.SavedChunks()).Deal(changes.Bytes())
		if intact != (name == "nothing") || intact && readBytes != changes.Bytes() {
			t.Errorf("with harm to %s, intact is %t after %d of %d bytes", name, intact, readBytes, changes.Bytes())
		}
	}
}

func TestTheAdvancesOnAKeyAreChecked(t *testing.T) {
	m := NewMachine(worldConfig)
	apply(m, parse("plan set p 99 0 month1"), epoch)
	apply(m, parse("hold call 9000 spend 5 k=p"), epoch)
	tree := m.store.Advances.On([]byte("k"))
	tree.Latest ^= 1 << 40
	m.store.Advances.Set(store.AdvanceKeyOf([]byte("k")), tree)
	if m.Guard(func() { apply(m, parse("spend 99 k=p"), epoch) }) == nil {
		t.Error("a spend went by a damaged sum")
	}
}
