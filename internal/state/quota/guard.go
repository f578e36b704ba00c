package quota

import (
	"fmt"
	"runtime/debug"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/base/keyed"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/store"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// Guard runs work on the machine, and returns a [table.Damage] if that meets memory which has failed, or a [Panic]. The
// work has then been cut short, and nothing that it made may be used. No later work runs at all.
//
// Records, the index, the deadlines of holds, sessions and their outcomes are each checked when they are
// read. Changes are checked when they are saved. Outside Guard, damage is a panic.
func (m *Machine) Guard(work func()) error {
	if m.damage == nil {
		m.damage = catch(func() {
			work()
			m.store.Changes.Seal()
			m.store.Lanes.SealChanges()
			m.checkVitals()
		})
	}
	return m.damage
}

// Panic is a broken invariant, and so a bug.
type Panic struct {
	Value any
	Stack []byte
}

func (p *Panic) Error() string { return fmt.Sprint("panic: ", p.Value) }

func catch(work func()) (err error) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case table.Damage:
			err = cause
		case *Panic: // from a lane
			err = cause
		default:
			err = &Panic{cause, debug.Stack()}
		}
	}()
	work()
	return nil
}

// Catch is Guard for the steps of a load, which run side by side and can also fail in the ordinary way.
func Catch(work func() error) (err error) {
	switch caught := catch(func() { err = work() }).(type) {
	case *Panic:
		return caught
	case table.Damage:
		panic(caught) // the saved state is not at fault, so the next process may load it
	}
	return err
}

// vitals are the few values on which every answer depends.
type vitals struct {
	moment    entry.Moment
	horizon   command.Time
	format    format.Number
	hashKeys  store.HashKeys
	tableKeys [table.Spaces]keyed.Key
}

func (m *Machine) vitals() vitals {
	return vitals{m.Moment(), m.sessions.Horizon, m.store.Format, m.store.HashKeys, m.store.PositionKeys()}
}

func (m *Machine) checkVitals() {
	if m.vitals() != m.spareVitals || !m.store.Lanes.Follow() {
		panic(table.Damage("the agreed clock or the keys of the hashes"))
	}
}
