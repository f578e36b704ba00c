package quota

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
)

// Each history leaves 50 of the counter K on hold beside an advance, and in format 9 leaves K without books after 40 seconds.
var holdsWithoutBooks = []struct {
	name     string
	keyBytes int
	lines    []string
}{
	{"a raise without the plan", 256, []string{"plan set p 100 0 3600000", "set K 50", "hold h 1000 spend 150 K=p", "hold h 600000 debit K 150"}},
	{"a last key that is too long for a plan", command.MaxAccountBytes + 1, []string{"plan set p 0 100 3600000", "set K 50", "hold h 600000 spend 150 a=p K"}},
	{"a last key of the greatest length", command.MaxKeyBytes, []string{"plan set p 0 100 3600000", "set K 50", "hold h 600000 spend 150 a=p K"}},
}

func afterEachHoldWithoutBooks(t *testing.T, test func(t *testing.T, m *Machine, key string)) {
	for f := format.Nine; f <= format.Supported.Newest; f++ {
		for _, history := range holdsWithoutBooks {
			t.Run(fmt.Sprintf("%s in format %d", history.name, f), func(t *testing.T) {
				key, m := strings.Repeat("k", history.keyBytes), NewMachine(capacity.Config{Chunks: 1})
				m.SetFormat(f)
				for _, line := range history.lines {
					apply(m, parse(strings.ReplaceAll(line, "K", key)), epoch)
				}
				m.Barrier(at(40_000))
				test(t, m, key)
			})
		}
	}
}

func TestALoadFindsTheCounterOfAHoldOnALongKey(t *testing.T) {
	afterEachHoldWithoutBooks(t, func(t *testing.T, m *Machine, key string) {
		twin := twinOf(t, m)
		for ms, want := range map[int64]string{40_000: `"0"`, 700_000: `"50"`} {
			twin := twinOf(t, twin)
			if got := apply(twin, parse("get "+key).Strict(), at(ms)).String(); got != want {
				t.Errorf("after %d ms the balance is %s, want %s", ms, got, want)
			}
		}
		if err := errors.Join(m.store.Holds.Audit(), twin.store.Holds.Audit()); err != nil {
			t.Error(err)
		}
	})
}

// In format 9 a saved state must be that of version 0.3, which has no such books.
func TestFromFormat10BooksNameALongKeyWhileItHasAnAdvance(t *testing.T) {
	afterEachHoldWithoutBooks(t, func(t *testing.T, m *Machine, key string) {
		named := false
		for _, chunk := range stateOf(m).chunks {
			_ = entry.Read(chunk, func(e *entry.Entry) error {
				owner, isBooks := command.BooksOf(e.Key)
				named = named || isBooks && string(owner) == key && e.Deadline > at(600_000)
				return nil
			})
		}
		if named != (m.store.Format >= format.Ten) {
			t.Errorf("that the key has books is %v", named)
		}
	})
}

// Version 0.3 lost such a hold in a restart, and then saved the counter with the end of its other hold.
func TestALoadSavesTheLastEndOfACounterWhoseHoldWasLost(t *testing.T) {
	afterEachHoldWithoutBooks(t, func(t *testing.T, m *Machine, key string) {
		if m.store.Format >= format.Ten {
			return
		}
		var end command.Time
		for _, chunk := range changesOf(twinOf(t, m)) {
			_ = entry.Read(chunk, func(e *entry.Entry) error {
				end = e.Deadline
				return nil
			})
		}
		if end < at(600_000) {
			t.Errorf("the changes give it the end %v", end)
		}
	})
}
