package quota

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

// rewritten returns a state with each entry changed.
func rewritten(t *testing.T, s state, change func(*entry.Entry)) state {
	changed := state{s.at, make([][]byte, len(s.chunks))}
	for i, chunk := range s.chunks {
		eachEntry(t, state{chunks: [][]byte{chunk}}, func(e *entry.Entry) {
			change(e)
			changed.chunks[i] = e.Append(changed.chunks[i])
		})
	}
	return changed
}

func TestAHoldThatVersion3LostLooksLikeOneWhoseCounterWasDeleted(t *testing.T) {
	key := strings.Repeat("k", 510)
	savedAfter := func(lines ...string) state {
		m := NewMachine(worldConfig)
		m.SetFormat(format.Nine)
		for _, line := range append([]string{"plan set p 0 50 month1", "set " + key + " 50", "hold call 3600000 spend 60 b=p " + key}, lines...) {
			apply(m, parse(line), epoch)
		}
		m.Barrier(at(60_000))
		return snapshot(twinOf(t, m))
	}
	lost := rewritten(t, savedAfter(), func(e *entry.Entry) {
		if e.Kind == record.KindCounter { // that release saved it without its set of holds
			e.Generation, e.Deadline, e.Borrowed = 0, 0, false
		}
	})
	loaded := restore(t, worldConfig, lost)
	if !slices.Equal(digests(t, snapshot(loaded)), digests(t, savedAfter("del "+key, "set "+key+" 50"))) {
		t.Error("the two can be told apart, so a load could put the hold back")
	}
	knownbug.Expect(t, "K120", "held money is granted", func() error {
		if strings.HasPrefix(apply(loaded, parse("debit "+key+" 50"), at(60_000)).String(), "[1") {
			return errors.New("held money is granted")
		}
		return nil
	})
}

// A rewind in format 10 gives no lead, and the changes here are made in format 11.
func TestAChangeAfterARewindInFormat10OutranksALaterBackupOfTheAbandonedStore(t *testing.T) {
	set := func(m *Machine, when command.Time) (s state, version uint64) {
		apply(m, parse("plan set p 100 0 86400000"), when)
		m.Barrier(when)
		s = stateOf(m)
		eachEntry(t, s, func(e *entry.Entry) { version = max(version, e.Fingerprint) })
		return s, version
	}
	abandoned := NewMachine(worldConfig)
	first, _ := set(abandoned, at(1)+day)
	_, abandonedVersion := set(abandoned, at(2)+day)
	shift := entry.Shift{By: -day, Clock: first.at.Clock, LastWrite: first.at.Clock, KeepsVersions: true}
	rewound := rewritten(t, first, func(e *entry.Entry) {
		if _, err := shift.Apply(e); err != nil {
			t.Fatal(err)
		}
	})
	rewound.at.Clock -= day
	_, laterVersion := set(restore(t, worldConfig, rewound), at(3))
	knownbug.Expect(t, "K121", "the abandoned plan prevails", func() error {
		if abandonedVersion > laterVersion {
			return errors.New("the abandoned plan prevails")
		}
		return nil
	})
}
