package quota

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

// batchedWorld gives runs of commands one stamp, as a batch does, and often replaces or ends a counter among its holds.
type batchedWorld struct {
	*world
	batchStamp command.Time
}

func newBatchedWorld(seed uint64) *batchedWorld {
	w := newWorld(seed)
	return &batchedWorld{w, w.stamp()}
}

func (w *batchedWorld) event() event {
	e := w.world.event()
	if e.command == nil {
		return e
	}
	switch w.IntN(8) {
	case 0:
		e.command = w.valid(func() command.Command { return w.op(command.KindSet) })
	case 1:
		e.command = w.valid(func() command.Command {
			return w.op(pick(w.world, command.KindDel, command.KindGetDel, command.KindExpire, command.KindReserve, command.KindSettle))
		})
	}
	if w.IntN(8) == 0 {
		w.batchStamp = e.stamp
	}
	return event{e.command, w.batchStamp}
}

// twinOf returns a machine that is loaded from the state of another.
func twinOf(t testing.TB, m *Machine) *Machine {
	t.Helper()
	twin := NewMachine(m.store.Config)
	twin.SetFormat(m.store.Format)
	return load(t, twin, stateOf(m))
}

// budgetsOf lists what each counter of a world has free, and its open holds. No digest covers those.
func budgetsOf(m *Machine, keys int) (budgets []string) {
	for k := range keys {
		var c record.Cell
		m.store.Hash(&m.store.PartKey, record.SpaceKeys, []byte{'a' + byte(k)})
		m.txn.Stamp = 0
		m.txn.Peek(&c, &m.store.PartKey)
		budgets = append(budgets, fmt.Sprintf("%s beside %d holds", c.Balance.AppendDecimal(nil), m.store.Holds.CountOpen(&c)))
	}
	return budgets
}

// followWithTwins loads a twin before each event, which must then be answered alike.
func followWithTwins(t *testing.T, w *batchedWorld, m *Machine, events int) error {
	for range events {
		twin, e := twinOf(t, m), w.event()
		if live, loaded := budgetsOf(m, w.keys), budgetsOf(twin, w.keys); !slices.Equal(live, loaded) {
			return fmt.Errorf("the counters have %q, and after a load %q", live, loaded)
		}
		if live, loaded := apply(m, parse("inspect b"), e.stamp), apply(twin, parse("inspect b"), e.stamp); !slices.Equal(live, loaded) {
			return fmt.Errorf("TH.INSPECT gives %v, and after a load %v", live, loaded)
		}
		if e.command != nil {
			e.command = unnumbered(e.command) // sessions are saved whole only at a barrier
		}
		if live, loaded := e.applyTo(m), e.applyTo(twin); !slices.Equal(live, loaded) {
			return fmt.Errorf("%v gives %v, and after a load %v", e.command, live, loaded)
		}
		twin.Close()
	}
	return nil
}

func TestALoadedMachineAnswersAsTheLiveOne(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*seeds / 12) {
		m := NewMachine(worldConfig)
		if err := followWithTwins(t, newBatchedWorld(seed+firstSeedWithPlans*min(seed%4, 1)), m, 60); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		m.Close()
	}
}

func TestAfterAnyHistoryOfFormat8ALoadedMachineAnswersAsTheLiveOne(t *testing.T) {
	t.Parallel()
	mended := 0
	for seed := range uint64(*seeds / 2) {
		w, m := newBatchedWorld(firstSeedWithPlans+seed), NewMachine(worldConfig)
		m.SetFormat(format.Eight)
		apply(m, parse("plan set b 8 2 100"), epoch)
		for range 30 {
			if e := w.event(); e.applyTo(m) != nil {
				draftOf(m, e.stamp, e.command).M.Store.Close()
			}
		}
		m.Barrier(0)
		before := budgetsOf(m, w.keys)
		m.SetFormat(format.Nine)
		mended += int(record.OneIf(!slices.Equal(before, budgetsOf(m, w.keys))))
		if err := followWithTwins(t, w, m, 4); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		m.Close()
	}
	if t.Logf("%d histories had orphans", mended); mended == 0 {
		t.Error("that shows nothing")
	}
}
