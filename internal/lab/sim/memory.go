package sim

import (
	"reflect"
	"slices"
)

// field reaches into a part of a replica, as a failing memory does.
func field(of reflect.Value, path ...string) reflect.Value {
	for _, name := range path {
		if of = reflect.Indirect(of); !of.IsValid() {
			break
		}
		if of = of.FieldByName(name); !of.IsValid() {
			panic("sim: a replica has no field " + name + " any more") // or its faults would quietly stop
		}
	}
	return of
}

// keptBytes returns some memory of a replica's state machine. It is nil if the replica has none.
func (m *machine) keptBytes(path ...string) []byte {
	if m.process == nil {
		return nil
	}
	if b := field(field(reflect.ValueOf(m.process.node), "executor", "machine", "store"), path...); b.IsValid() {
		return b.Bytes()
	}
	return nil
}

// flipBit strikes the records and their index, or the changes that are not saved yet. That
// is no excuse for anything: every answer must be right, and every digest the same.
func (s *storm) flipBit(m *machine) {
	memory := m.keptBytes(pick(s.rand, []string{"Table", "memory"}, []string{"Table", "memory"}, []string{"Changes", "Open"})...)
	if len(memory) == 0 {
		return
	}
	// Most of a tiny table is empty.
	at := s.rand.IntN(len(memory))
	at += max(slices.IndexFunc(memory[at:], func(b byte) bool { return b != 0 }), 0)
	at = min(at+s.rand.IntN(32), len(memory)-1)
	s.tracef("flip a bit in the memory of %d", m.id)
	memory[at] ^= 1 << s.rand.IntN(8)
	m.flipped = true
}
