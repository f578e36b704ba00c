package quota

import (
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// hints gathers the records that a group of jobs will look up besides their own
// keys: those of holds, of TH.ONCE ids, and of a group's parts. Each would
// otherwise miss the cache twice on its own. They change nothing but the speed.
type hints struct {
	keys  [table.PrefetchKeys]table.Key
	count int
}

func (m *Machine) hintAtJob(j *job) {
	if j.single {
		m.hintAtHold(&j.op)
	} else {
		m.hintAt(j.body)
	}
}

// hintAt reads through a command that is not one plain op.
func (m *Machine) hintAt(r command.Reader) {
	for !r.Done() {
		switch kind := r.Kind(); {
		case kind == command.KindOnce:
			id, _ := r.Once()
			m.table.Hash(m.nextHint(), spaceOnce, id)
		case kind.IsGroup():
			r.Group()
		default:
			var op command.Op
			m.nextOp(&r, &op, m.nextHint())
			m.hintAtHold(&op)
		}
	}
}

func (m *Machine) hintAtHold(op *command.Op) {
	if len(op.Hold) > 0 && op.Kind != command.KindPut {
		*m.nextHint() = m.holdKey(op.Key, op.Hold) // only its hash and its length are used
	}
}

func (m *Machine) nextHint() *table.Key {
	h := &m.hints
	if h.count == len(h.keys) {
		m.fetchHints()
	}
	h.count++
	return &h.keys[h.count-1]
}

func (m *Machine) fetchHints() {
	if h := &m.hints; h.count > 0 {
		m.table.Prefetch(h.keys[:h.count])
		h.count = 0
	}
}
