package quota

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

// heldKeys has two of which a joint hold's record keeps only a digest.
var heldKeys = []string{"a", "b", strings.Repeat("c", 300), strings.Repeat("d", 300)}

// eventAmongHolds mostly opens, renews and ends a few calls, each of which has two budgets.
func (w *world) eventAmongHolds() event {
	w.nowMs += pick[int64](w, 0, 1, 5)
	call := w.IntN(2 * len(heldKeys))
	key, other, name := heldKeys[call%len(heldKeys)], heldKeys[(call+1)%len(heldKeys)], fmt.Sprint("call", call)
	checks, life := fmt.Sprintf("debit %s 30, debit %s 7", key, other), pick(w, 4, 20, 9000)
	if call < len(heldKeys) {
		checks = fmt.Sprintf("spend 30 %s=p, debit %s 7", key, other)
	}
	hold := parse(fmt.Sprint("hold ", name, " ", life, " ", checks))
	rare := pick(w, "del "+key, "del "+key+" books", fmt.Sprint("expire ", key, " ", life), "set "+key+" 1000", "set "+key+" 1000")
	return event{pick(w, nil, nil, hold, hold, hold, parse("close "+name+" 30000 "+checks), parse("spend 1 "+key+"=p"), parse(rare),
		parse(fmt.Sprint("reserve ", key, " r", life, " 5 ", life)), parse(fmt.Sprint("settle ", key, " r", life, " 1")),
		command.Release([]byte(name), []byte(key)),
	), at(w.nowMs)}
}

func updateAmongHolds(seed uint64) error {
	w, live, behind := newWorld(seed), NewMachine(worldConfig), NewMachine(worldConfig)
	defer live.Close()
	defer behind.Close()
	shared := []event{{parse("plan set p 10 0 86400000"), at(w.nowMs)}}
	for _, key := range heldKeys {
		shared = append(shared, event{parse("set " + key + " 1000"), at(w.nowMs)})
	}
	for range 5 {
		for range w.IntN(20) {
			shared = append(shared, w.eventAmongHolds())
		}
		for _, e := range shared {
			if got, want := e.applyTo(behind), e.applyTo(live); !slices.Equal(got, want) {
				return fmt.Errorf("%v gives %v, and should give %v", e.command, got, want)
			}
		}
		live.TakeChanges()
		for range w.IntN(12) {
			w.eventAmongHolds().applyTo(live)
		}
		if err := updateFrom(live, behind); err != nil {
			return err
		}
		shared = nil
		for _, key := range heldKeys {
			shared = append(shared, event{parse("strict get " + key), at(w.nowMs)})
		}
	}
	return nil
}

func updateFrom(live, behind *Machine) error {
	changes := changesOf(live)
	return behind.Update(live.Moment(), func(chunk int) ([]byte, error) { return changes[chunk], nil }, func(*Machine) error { return nil })
}

func TestAnUpdateCountsEachHoldOnce(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*seeds / 20) {
		if err := updateAmongHolds(seed); err != nil {
			t.Fatalf("seed %d: %.600v", seed, err)
		}
	}
}

func TestAnUpdateFailsIfACounterDisagreesWithTheRecordsOfItsHolds(t *testing.T) {
	m := NewMachine(worldConfig)
	apply(m, parse("set k 10"), epoch)
	apply(m, parse("reserve k r 5 1000"), epoch)
	held := m.store.Holds.Key([]byte("k"), []byte("r"))
	m.store.Discard(record.SpaceHolds, &held)
	m.TakeChanges()
	if updateFrom(m, m) == nil {
		t.Error("it did not notice")
	}
}
