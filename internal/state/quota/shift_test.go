package quota

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

const day = dayMs * command.Millisecond

func eachEntry(t testing.TB, s state, each func(*entry.Entry)) {
	t.Helper()
	if err := entry.Read(slices.Concat(s.chunks...), func(e *entry.Entry) error { each(e); return nil }); err != nil {
		t.Fatal(err)
	}
}

// shifted does what a restore does.
func shifted(t testing.TB, s state, by command.Time) state {
	t.Helper()
	shift := entry.Shift{By: by, Clock: s.at.Clock, LastWrite: s.at.Clock}
	eachEntry(t, s, func(e *entry.Entry) { shift.LastWrite = max(shift.LastWrite, e.Time) })
	moved := state{s.at, make([][]byte, len(s.chunks))}
	moved.at.Clock += by
	for i, chunk := range s.chunks {
		before := bytes.Clone(chunk)
		err := entry.Read(chunk, func(e *entry.Entry) error {
			kept, err := shift.Apply(e)
			if kept {
				moved.chunks[i] = e.Append(moved.chunks[i])
			}
			return err
		})
		if err != nil || !bytes.Equal(before, chunk) {
			t.Fatalf("the shift failed, or changed what it read: %v", err)
		}
	}
	return moved
}

// hasTimeOfTheWorlds looks for one in any encoding that records use, without knowing their layouts.
func hasTimeOfTheWorlds(b []byte) bool {
	for at := range b {
		unsigned, _ := binary.Uvarint(b[at:])
		signed, _ := binary.Varint(b[at:])
		var word [8]byte
		copy(word[:], b[at:])
		for _, n := range []command.Time{command.Time(unsigned), command.Time(signed), command.Time(record.Le.Uint64(word[:]))} {
			for _, unit := range []command.Time{1, command.Millisecond} {
				if n >= (epoch-command.Second)/unit && n < (epoch+2*record.MarkLife)/unit {
					return true
				}
			}
		}
	}
	return false
}

// keepsDates reports that an entry may have times which a shift must leave.
func keepsDates(e *entry.Entry, by command.Time) bool {
	held := e.Remembered()
	return held.Contents(command.TypeBooks) != nil || e.Kind == record.KindOnce && e.Deadline == command.Never ||
		by > 0 && held.IsOpenHold() // on a window
}

func TestAShiftedStateLoadsAndHasNoOldTime(t *testing.T) {
	t.Parallel()
	for seed := range worldSeeds(*seeds / 12) {
		w, m := newWorld(seed), NewMachine(worldConfig)
		m.SetFormat(pick(w, format.Eight, format.Supported.Newest))
		for range w.IntN(150) {
			w.event().applyTo(m)
		}
		saved := stateOf(m)
		for _, by := range []command.Time{-400 * day, -2 * command.Millisecond, 2 * command.Millisecond, 400 * day} {
			moved := shifted(t, saved, by)
			eachEntry(t, moved, func(e *entry.Entry) {
				if max(by, -by) > day && !keepsDates(e, by) && hasTimeOfTheWorlds(e.Append(nil)) {
					t.Fatalf("seed %d: a shift by %d has left a time in %+v", seed, by, *e)
				}
			})
			loaded := stateOf(restore(t, worldConfig, moved))
			if got, want := entries(loaded), entries(moved); !slices.Equal(got, want) {
				t.Fatalf("seed %d: after a shift by %d it has %v\nwant %v", seed, by, got, want)
			}
		}
	}
}

// Each limit is a draw of another length or meaning in the hold's record, in a random order.
func TestAShiftedStateRefundsAsBefore(t *testing.T) {
	t.Parallel()
	waits := regexp.MustCompile(` \d{6,}`) // which a shift changes
	for seed := range uint64(400) {
		w, m := newWorld(seed), NewMachine(worldConfig)
		m.SetFormat(pick(w, format.Eight, format.Supported.Newest))
		apply(m, parse("plan set p 30 0 86400000"), epoch)
		var holds, others, closes []string
		for key := range 1 + w.IntN(6) {
			check := fmt.Sprintf(pick(w, "window k%d N 100 86400000", "take k%d N 100 86400000", "slide k%d N 100 86400000", "debit b%d N", "spend N b%d=p"), key)
			apply(m, parse(fmt.Sprintf("set b%d 100", key)), epoch)
			holds = append(holds, strings.Replace(check, "N", pick(w, "0", "50", "50"), 1))
			others, closes = append(others, strings.Replace(check, "N", "3", 1)), append(closes, strings.Replace(check, "N", "10", 1))
		}
		if reply := apply(m, parse("hold h 600000 "+strings.Join(holds, ", ")), at(2)).String(); !strings.HasPrefix(reply, "[1 ") {
			t.Fatalf("seed %d: the hold got %s", seed, reply)
		}
		m.Barrier(at(pick[int64](w, 1, 3)))
		by := pick[command.Time](w, -3_600_000, -200, 200, 3_600_000) * command.Millisecond
		twin := restore(t, worldConfig, shifted(t, stateOf(m), by))
		m = restore(t, worldConfig, stateOf(m))
		for _, line := range append(others[:w.IntN(len(others)+1)], "close h 1000 "+strings.Join(closes, ", ")) {
			got, want := apply(twin, parse(line), at(9)+by).String(), apply(m, parse(line), at(9)).String()
			if waits.ReplaceAllString(got, "") != waits.ReplaceAllString(want, "") {
				t.Fatalf("seed %d: after %v and a shift by %d, %q got %s, want %s", seed, holds, by, line, got, want)
			}
		}
	}
}

func TestACloseAfterAShiftRefundsNothingToALaterWindow(t *testing.T) {
	for _, f := range []format.Number{format.Eight, format.Supported.Newest} {
		m := NewMachine(worldConfig)
		m.SetFormat(f)
		apply(m, parse("hold h 600000 window w 50 100 60000"), at(1))
		m.Barrier(at(2))
		m = restore(t, worldConfig, shifted(t, stateOf(m), day))
		apply(m, parse("window w 100 100 60000"), at(3)+day)
		if got := apply(m, parse("close h 1000 window w 0 100 60000"), at(4)+day).String(); !strings.HasPrefix(got, "[1 [1 0 ") {
			t.Errorf("format %d: got %s, and others have used the whole window", f, got)
		}
	}
}

func TestAPeriodThatComesRoundAgainHasOneAllowanceAndOneRow(t *testing.T) {
	m := NewMachine(worldConfig)
	spend := func(n int, stamp command.Time, want string) {
		t.Helper()
		if got := apply(m, parse(fmt.Sprintf("spend %d k=p upto", n)), stamp).String(); !strings.HasPrefix(got, want) {
			t.Errorf("a spend of %d got %s, want %s..", n, got, want)
		}
	}
	apply(m, parse("plan set p 100 0 86400000"), epoch)
	spend(90, at(1), "[1 10 90 ")
	spend(30, at(2)+day, "[1 70 30 ")
	m.Barrier(at(3) + day)
	m = restore(t, worldConfig, shifted(t, stateOf(m), -day))
	spend(100, at(4), "[1 0 10 ")
	spend(100, at(5)+day, "[1 0 70 ")
	var rows []int64
	eachEntry(t, stateOf(m), func(e *entry.Entry) {
		for _, used := range e.Periods {
			rows = append(rows, used)
		}
	})
	if !slices.Equal(rows, []int64{100, 100}) {
		t.Errorf("the books have %v", rows)
	}
}

// Another group is later restored from a newer backup of the time that was ahead.
func TestARewoundPlanYieldsToLaterChangesAndToNoEarlierOne(t *testing.T) {
	versionIn := func(s state) (version uint64) {
		eachEntry(t, s, func(e *entry.Entry) { version = max(version, e.Fingerprint) })
		return version
	}
	set := func(m *Machine, when command.Time) state {
		apply(m, parse("plan set p 100 0 86400000"), when)
		m.Barrier(when)
		return stateOf(m)
	}
	m := NewMachine(worldConfig)
	earlier := set(m, at(1))
	set(m, at(2))
	m.Barrier(at(3) + day)
	first := shifted(t, stateOf(m), -day)
	second := shifted(t, set(m, at(4)+day), -day)
	later := set(restore(t, worldConfig, first), at(5))
	if got := []uint64{versionIn(earlier), versionIn(first), versionIn(second), versionIn(later)}; !slices.IsSorted(got) || len(slices.Compact(got)) < 4 {
		t.Errorf("the versions are %v", got)
	}
}
