package quota

import (
	"fmt"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/store"
)

func TestIDsAndTombstonesThatTakeThePlaceOfOthersDriveNoLap(t *testing.T) {
	const perSecond = 200
	m := NewMachine(capacity.Config{Chunks: 16, MaxMemoryBytes: 16 << 20})
	apply(m, parse("set k 1000000"), epoch)
	meter := func(from, to int64) (pages int) {
		for i := from * perSecond; i < to*perSecond; i++ {
			now, cursor := at(i*1000/perSecond), m.sweeper.Records.Cursor
			if i%perSecond == 0 {
				m.Barrier(now)
			}
			apply(m, parse(fmt.Sprintf("once i%06d 2000 reserve k h%06[1]d 1 1000", i)), now)
			apply(m, parse(fmt.Sprintf("settle k h%06d 1", i)), now)
			pages += int(record.OneIf(cursor != m.sweeper.Records.Cursor))
		}
		return pages
	}
	meter(0, 40)
	const alive = perSecond * int64(2+(record.IdGrace+record.TombstoneLife)/command.Second)
	if pages := meter(40, 100); pages > 1 || m.store.Records() > alive+5*perSecond {
		t.Errorf("%d pages were swept, and %d records are left where %d are alive", pages, m.store.Records(), alive)
	}
}

func TestAnIDThatIsUsedAgainOutlivesItsFirstEnd(t *testing.T) {
	m, charge := NewMachine(capacity.Config{Chunks: 1}), parse("once id 60000 incrby k 1")
	m.Barrier(epoch)
	apply(m, parse("once id 1000 incrby k 1"), epoch)
	apply(m, charge, at(2000))
	m.Barrier(at(10_000))
	m.Sweep()
	if reply := apply(m, charge, at(10_000)).String(); reply != "2" || m.store.Expiries.Count != 1 {
		t.Errorf("the repeat gets %s, with %d ends listed", reply, m.store.Expiries.Count)
	}
}

func TestIDsThatAreForgottenDoNotPileUpAmongTheExpiries(t *testing.T) {
	m := NewMachine(capacity.Config{Chunks: 1})
	m.Barrier(epoch)
	for range 1000 {
		apply(m, parse("multi forget id; once id 60000 incrby k 1"), epoch)
	}
	if m.store.Expiries.Count > 2+store.SpareExpiries {
		t.Errorf("%d ends are listed for one id", m.store.Expiries.Count)
	}
}

// withEndedIDs has so many, which were loaded or not.
func withEndedIDs(t *testing.T, ids int, loaded bool) *Machine {
	m := NewMachine(capacity.Config{Chunks: 16, MaxMemoryBytes: 64 << 20})
	m.Barrier(epoch)
	for i := range ids {
		apply(m, parse(fmt.Sprintf("once i%06d 1000 add k 1", i)), epoch)
	}
	if loaded {
		m = restore(t, m.store.Config, snapshot(m))
	}
	m.Barrier(epoch + record.IdGrace + 2*command.Second)
	return m
}

func TestSweepHurriesWithEndedIDsOnlyWhenNoCommandsCome(t *testing.T) {
	m := withEndedIDs(t, 2000, false)
	m.sweeper.Resting = 1 << 30 // no page finds them
	if more := m.Sweep(); more || m.store.Records() < 1500 {
		t.Errorf("just after the commands it asks for more (%t), and leaves %d records", more, m.store.Records())
	}
	for m.Sweep() {
	}
	if m.store.Records() != 1 {
		t.Errorf("%d records are left in an idle store", m.store.Records())
	}
}

func TestNewIDsTakeThePlacesOfEndedOnesAFewAtATime(t *testing.T) {
	const ids, few = 20_000, 64
	for _, loaded := range []bool{false, true} {
		m := withEndedIDs(t, ids, loaded)
		cursor := m.sweeper.Records.Cursor
		for i := range ids - few {
			apply(m, parse(fmt.Sprintf("once n%06d 1000 add k 1", i)), m.Clock())
			if records := m.store.Records(); records < ids-few || records > ids+few || m.sweeper.Records.Cursor != cursor {
				t.Fatalf("loaded %t: after %d new ids there are %d records, and the sweeper is at %d", loaded, i, records, m.sweeper.Records.Cursor)
			}
		}
	}
}

func TestNoCommandGoesThroughAllTheEndsOfForgottenIDs(t *testing.T) {
	const ids = 20_000
	m := NewMachine(capacity.Config{Chunks: 16, MaxMemoryBytes: 64 << 20})
	m.Barrier(epoch)
	for i := range ids {
		apply(m, parse(fmt.Sprintf("multi once i%d 1000 add k 1; forget i%[1]d; once i%[1]d 600000 add k 1", i)), epoch)
	}
	m.Barrier(epoch + record.IdGrace + 2*command.Second)
	for i := range ids / 10 {
		listed := m.store.Expiries.Count
		if apply(m, parse(fmt.Sprintf("set k%d 1", i)), m.Clock()); listed-m.store.Expiries.Count > ids/40 {
			t.Fatalf("one command went through %d", listed-m.store.Expiries.Count)
		}
	}
	if m.store.Expiries.Count != ids {
		t.Errorf("%d ends are listed for %d ids", m.store.Expiries.Count, ids)
	}
}

// opensAndEnds gives a machine 200 holds or calls a second, for a stretch of seconds. It returns how many pages were swept meanwhile.
func opensAndEnds(m *Machine, from, to int64, commands func(i int64) []command.Command) (pages int) {
	const perSecond = 200
	for i := from * perSecond; i < to*perSecond; i++ {
		now, cursor := at(i*1000/perSecond), m.sweeper.Records.Cursor
		if i%perSecond == 0 {
			m.Barrier(now)
		}
		m.Apply(commands(i), now, nil)
		pages += int(record.OneIf(cursor != m.sweeper.Records.Cursor))
	}
	return pages
}

// kindsOfHolds has the commands that prepare for each, that open one, and that end it.
var kindsOfHolds = map[string]struct {
	parse              func(string) command.Command
	prepare, open, end string
}{
	"reserve": {parse, "set k 1000000", "reserve k h%06d 1 4000", "settle k h%06d 1"},
	"hold":    {parse, "set k 1000000", "hold h%06d 4000 debit k 1", "close h%06d 30000 debit k 1"},
	"call": {
		func(line string) command.Command { return onAccount("%s", line) },
		"th.account set acme lease 2000", "th.begin acme h%06d tokens 1", "th.end acme h%06d tokens 1",
	},
}

func TestLapsedHoldsAndCallsDriveNoLap(t *testing.T) {
	for name, kind := range kindsOfHolds {
		m := NewMachine(capacity.Config{Chunks: 16, FeedBytes: feedConfig.FeedBytes, MaxMemoryBytes: 16 << 20})
		apply(m, kind.parse(kind.prepare), epoch)
		open := func(i int64) []command.Command { return []command.Command{kind.parse(fmt.Sprintf(kind.open, i))} }
		opensAndEnds(m, 0, 60, open)
		records := m.store.Records()
		if pages := opensAndEnds(m, 60, 120, open); pages > 1 || m.store.Records() > records+200 {
			t.Errorf("%s: %d pages were swept, and %d records have become %d", name, pages, records, m.store.Records())
		}
	}
}

func TestFewOfTheHoldsAndCallsThatAreEndedAreListedAsOpen(t *testing.T) {
	for name, kind := range kindsOfHolds {
		m := NewMachine(capacity.Config{Chunks: 16, FeedBytes: feedConfig.FeedBytes, MaxMemoryBytes: 16 << 20})
		apply(m, kind.parse(kind.prepare), epoch)
		const openAtOnce = 30
		opensAndEnds(m, 0, 10, func(i int64) []command.Command {
			return []command.Command{kind.parse(fmt.Sprintf(kind.open, i+openAtOnce)), kind.parse(fmt.Sprintf(kind.end, i))}
		})
		if listed := m.store.Expiries.Open.Count; listed > 2*(openAtOnce+1) || m.store.Expiries.Count != 2000 {
			t.Errorf("%s: %d are listed as open, and %d as ended", name, listed, m.store.Expiries.Count)
		}
	}
}

func TestNoCommandsGoThroughAllTheHoldsAndCallsThatWereEndedEarly(t *testing.T) {
	const holds, together, most = 20_000, 16, 512
	for name, kind := range kindsOfHolds {
		m := NewMachine(capacity.Config{Chunks: 16, FeedBytes: feedConfig.FeedBytes, MaxMemoryBytes: 64 << 20})
		m.Barrier(epoch)
		apply(m, kind.parse(kind.prepare), epoch)
		for _, line := range []string{kind.open, kind.end} {
			for i := range holds {
				apply(m, kind.parse(fmt.Sprintf(line, i)), epoch)
			}
		}
		if listed := m.store.Expiries.Open.Count; listed < holds/2 {
			t.Fatalf("%s: only %d are listed", name, listed)
		}
		m.Barrier(at(100_000)) // all would have lapsed by now
		for i := 0; i < 10*holds && m.store.Expiries.Open.Count > 0; i += together {
			var commands []command.Command
			for j := range together {
				commands = append(commands, parse(fmt.Sprintf("once n%06d 600000 add k 1", i+j)))
			}
			listed := m.store.Expiries.Open.Count
			m.Apply(commands, m.Clock(), nil)
			if taken := listed - m.store.Expiries.Open.Count; taken > most {
				t.Fatalf("%s: %d commands went through %d", name, together, taken)
			}
		}
		if left := m.store.Expiries.Open.Count; left > 0 {
			t.Errorf("%s: %d are still listed", name, left)
		}
	}
}
