package quota

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/events"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/price"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/store"
)

var benchFeed = flag.Int64("feed", 16<<20, "the bytes of the feed of events in benchmarks, or 0 for none")

var feedConfig = capacity.Config{Chunks: 4, FeedBytes: 1 << 20}

// feedEntryBytes is exactly what the feed takes of a saved state.
func feedEntryBytes(m *Machine) (bytes int64) {
	for chunk := range m.store.Config.Chunks {
		bytes += int64(len(m.store.AppendEventsOfChunk(nil, chunk, m.sessions.Era)))
	}
	return bytes
}

func feedOf(t *testing.T, m *Machine) (lines []string, dropped bool) {
	r := events.Query{Count: 1 << 30}.Begin(0)
	for !r.Done() {
		if err := m.Browser.ReadEvents(r); err != nil {
			t.Fatal(err)
		}
	}
	for _, e := range r.Events {
		lines = append(lines, fmt.Sprintf("%d %v %s%s %d %d", (e.Time-epoch)/command.Millisecond, e.Kind, e.Key, e.Hold, e.Amount+int64(e.Percent), e.Left))
	}
	return lines, r.Dropped
}

func TestWhatIsAnEvent(t *testing.T) {
	for story, want := range map[string]string{
		"set k 9; debit k 5; @1; debit k 5; @2; debit k 4; debit k 0":                                                                    "1 refused k 5 4; 2 exhausted k 0 0",
		"debit k 1; debit k 2; barrier; @59999; debit k 3; barrier; @60000; debit k 4":                                                   "0 refused k 1 0; 60000 refused k 4 0",
		"debit k 1; barrier; @1; add k 2; debit k 2; barrier; debit k 3":                                                                 "0 refused k 1 0; 1 exhausted k 0 0; 1 refused k 3 0",
		"set k 5; reserve k h 5 9; @1; settle k h 4; @20":                                                                                "",
		"set k 5; reserve k h 5 9; @1; settle k h 7; @20":                                                                                "1 exhausted k 0 -2",
		"set k 5; reserve k h 2 9; reserve k i 3 99; @20":                                                                                "9 lapsed kh 2 0",
		"set k 5; reserve k h 2 9; @20; reserve k h 3 9; barrier; @40":                                                                   "9 lapsed kh 2 0; 29 lapsed kh 3 0",
		"set k 5; reserve k h 2 9; del k; set k 1; @20":                                                                                  "",
		"set k 5; add k -9; add k 9":                                                                                                     "",
		"add k 5; add k -9; add k 1; barrier; add k -1":                                                                                  "0 exhausted k 0 -3",
		"set k 5; add k -5; barrier; add k 5; @1; barrier; add k -2; add k -4":                                                           "0 exhausted k 0 0; 1 exhausted k 0 -1",
		"set k 5; add k -5; barrier; set k 5; add k -5; barrier; add k -1":                                                               "0 exhausted k 0 0; 0 exhausted k 0 0",
		"set k 5; add k -9; barrier; add k 3; add k -3; barrier; add k 9; add k -1":                                                      "0 exhausted k 0 -4",
		"take k 3 3 1000; take k 0 3 1000; @1; take k 2 3 1000; window w 9 3 1000":                                                       "1 limited k 2 0; 1 limited w 9 0",
		"set k 5; all debit k 1, window w 9 3 1000; @1; all debit k 5, window w 1 3 1000; @2; all debit j 1, debit k 0":                  "1 exhausted k 0 0; 2 refused j 1 0; 0 limited w 9 0",
		"plan set p 100 0 1000; spend 79 k=p; @1; spend 1 k=p; spend 5 k=p; @2; spend 15 k=p; spend 2 k=p; barrier; @1000; spend 90 k=p": "1 threshold k 80 20; 2 threshold k 100 0; 2 exhausted k 0 0; 2 refused k 2 0; 1000 threshold k 80 10",
		"plan set p 0 3 1000; set k 2; spend 4 k=p; @1; spend 2 k=p; @2; spend 1 k=p":                                                    "1 refused k 2 1; 2 exhausted k 0 -3",
		"plan set p 100 0 1000; hold h 50 spend 100 k=p; @1; close h 30000 spend 85 k=p":                                                 "1 threshold k 80 15",
		"set k 5; debit k 6; barrier; add k -9":                                                                                          "0 refused k 6 5; 0 exhausted k 0 -4",
		"set k 5; reserve k h 5 9; debit k 1; settle k h 5":                                                                              "0 refused k 1 0; 0 exhausted k 0 0",
		"set k 5; reserve k h 5 9; debit k 1; add k -5":                                                                                  "0 refused k 1 0; 0 exhausted k 0 0",
		"set k 1; debit k 1; set k 3; debit k 4":                                                                                         "0 exhausted k 0 0; 0 refused k 4 3",
		"plan set p 10 0 1000; debit k 1; spend 10 k=p":                                                                                  "0 refused k 1 0; 0 threshold k 80 0; 0 threshold k 100 0; 0 exhausted k 0 0",
		"plan set p 0 5 1000; set j 2; spend 2 k=p j; @1; spend 5 k=p j":                                                                 "1 exhausted j 0 -5",
		"plan set p 0 5 1000; set j 2; hold h 9 spend 7 k=p j; @1; close h 30000 spend 7 k=p j":                                          "1 exhausted j 0 -5",
		"set j 70; set k 1; spend 99 k j":                                                                                                "0 refused k 99 1",
		"set k 9; @1; debit k 50; @2; add k -9":                                                                                          "1 refused k 50 9; 1 exhausted k 0 0",
		"set k 9; add k -9; @1; debit k 5; @1500":                                                                                        "1 exhausted k 0 0; 1 refused k 5 0",
		"set k 0; multi add k -5; @1; multi add j -5; barrier; multi add k -1":                                                           "0 exhausted k 0 -5; 1 exhausted j 0 -5",
		"spend 1 k j; barrier; @1; add j 1; spend 1 k j; barrier; @2; spend 1 k j; barrier; @3; spend 1 k j":                             "0 refused k 1 0; 1 exhausted j 0 0; 2 refused k 1 0",
	} {
		m, now := NewMachine(feedConfig), epoch
		for line := range strings.SplitSeq("barrier; "+story+"; barrier", "; ") {
			var ms int64
			if _, err := fmt.Sscanf(line, "@%d", &ms); err == nil {
				now = at(ms)
			} else if line == "barrier" {
				m.Barrier(now)
			} else {
				apply(m, parse(line), now)
			}
			m = restore(t, feedConfig, stateOf(m))
		}
		if got, dropped := feedOf(t, m); strings.Join(got, "; ") != want || dropped {
			t.Errorf("%s: got %q, dropped: %v; want %q", story, got, dropped, want)
		}
	}
}

func TestAJointHoldLapsesOnEachBudget(t *testing.T) {
	for _, closedLate := range []bool{false, true} {
		m := NewMachine(feedConfig)
		call := func(kind command.Kind, name string, lifeMs, atMs int64) {
			apply(m, jointOf(kind, name, lifeMs, parse("debit a 2"), parse("debit b 3"), parse("window w 1 9 1000")), at(atMs))
		}
		apply(m, parse("multi set a 9; set b 9"), epoch)
		call(command.KindHold, "h", 5, 0)
		call(command.KindHold, "i", 5, 0)
		call(command.KindHold, "h", 8, 1)
		if call(command.KindClose, "i", 30_000, 2); closedLate {
			call(command.KindClose, "h", 30_000, 15)
		}
		m = restore(t, feedConfig, stateOf(m))
		m.Barrier(at(20))
		if got, _ := feedOf(t, m); strings.Join(got, "; ") != "9 lapsed ah 2 0; 9 lapsed bh 3 0" {
			t.Errorf("closed late: %v; got %q", closedLate, got)
		}
	}
}

func TestManyLapsesAtOnceAreCutShort(t *testing.T) {
	for most, write := range map[int]string{events.MostAtABarrier: "get j", store.MostLapsesAtAWrite: "debit k 1"} {
		m := NewMachine(feedConfig)
		apply(m, parse("set k 9000"), epoch)
		for i := range 5000 {
			apply(m, parse(fmt.Sprint("reserve k ", i, " 1 ", 1+i%7)), epoch)
		}
		apply(m, parse(write), at(10))
		m.Barrier(at(10))
		if got, dropped := feedOf(t, m); len(got) != most || !dropped || m.store.Lapses.OpenHolds.Count() != 0 {
			t.Errorf("after %s: %d events, dropped: %v, and %d holds are listed", write, len(got), dropped, m.store.Lapses.OpenHolds.Count())
		}
	}
}

// A replica that catches up may get a cut between barriers from one peer, and then the changes of another that never cut there.
func TestOnePeersChangesOverAnothersCut(t *testing.T) {
	t.Parallel()
	feed := func(s state) []string {
		return slices.DeleteFunc(entries(s), func(line string) bool { return !strings.Contains(line, "Kind:events") })
	}
	for seed := range uint64(500) {
		w := newWorld(seed)
		first, second := newBusyReplica(t, w), newBusyReplica(t, w)
		second.disk = first.disk
		for _, cutting := range []*busyReplica{first, second} {
			for range w.IntN(30) {
				e := w.event()
				e.applyTo(first.Machine)
				e.applyTo(second.Machine)
			}
			cutting.cut()
		}
		caughtUp := restore(t, worldConfig, second.read(entry.FilterForChunks(second.at), false))
		if got, want := feed(snapshot(caughtUp)), feed(snapshot(second.Machine)); !slices.Equal(got, want) {
			t.Fatalf("seed %d: it has %v\nand its peer %v", seed, got, want)
		}
	}
}

func TestFormat7SavesNoEvents(t *testing.T) {
	m := NewMachine(feedConfig)
	m.SetFormat(format.Eight - 1)
	for _, line := range []string{"debit k 1", "add j -1", "set i 1", "reserve i h 1 1"} {
		apply(m, parse(line), epoch)
	}
	if m.Barrier(at(5)); feedEntryBytes(m) != 0 || m.Browser.ReadEvents(events.Query{}.Begin(0)) != errNoFeed {
		t.Errorf("it saves %v", entries(stateOf(m)))
	}
}

func TestTheFeedGrowsWithinTheRoomOfAll(t *testing.T) {
	m := NewMachine(capacity.Config{Chunks: 4, FeedBytes: 4 << 10, MaxMemoryBytes: 64 << 20, MaxSnapshotBytes: 64 << 20})
	a := m.NewAdmission(0, 1)
	resize := func() int64 {
		s := m.Summary()
		if c := a.ResizeFeed(&s); c != nil {
			apply(m, c, epoch)
		}
		m = restore(t, m.store.Config, snapshot(m))
		return m.store.FeedSize().Bytes
	}
	if got := resize(); got != 4<<10 {
		t.Errorf("an empty feed has grown to %d", got)
	}
	for i := range 2000 {
		apply(m, parse(fmt.Sprint("debit ", i, " 1")), epoch)
		m.Barrier(epoch)
	}
	if got := resize(); got < 400<<10 || got > 512<<10 || m.Footprint().SnapshotBytes != got-4<<10 {
		t.Errorf("a full feed has grown to %d, and counts for %+v", got, m.Footprint())
	}
	if a.Confine(price.Footprint{MemoryBytes: 1 << 20, SnapshotBytes: 1 << 20}); resize() > 8<<10 {
		t.Errorf("in a small room it has %d", m.store.FeedSize().Bytes)
	}
}

// BenchmarkRefusals is the worst case: 300,000 commands a second, all refused, on a million keys.
func BenchmarkRefusals(b *testing.B) {
	for _, line := range []string{"debit %s 1", "window %s 2 1 60000"} {
		b.Run(line[:5], func(b *testing.B) {
			config := benchConfig
			config.FeedBytes = *benchFeed
			m, now, cmds := NewMachine(config), epoch, make([]command.Command, 1<<20)
			defer m.Close()
			for i := range cmds {
				cmds[i] = parse(fmt.Sprintf(line, fmt.Sprintf("tenant%d:user:%016x", i%7, rand.Uint64())))
			}
			var inBarriers time.Duration
			for i := 0; i < b.N; i += 32 {
				if now += 32 * command.Second / 300_000; now >= m.Clock()+command.Second {
					began := time.Now()
					m.Barrier(now)
					inBarriers += time.Since(began)
				}
				m.Apply(cmds[i%len(cmds):][:32], now, nil)
			}
			b.ReportMetric(float64(inBarriers.Microseconds())/float64(m.Moment().Era), "µs/barrier")
		})
	}
}

func TestALargerFeedHoldsNoCommandUpForALap(t *testing.T) {
	m := NewMachine(capacity.Config{Chunks: 16, MaxMemoryBytes: 16 << 20, FeedBytes: 1024})
	for i := range 20_000 {
		apply(m, parse(fmt.Sprintf("set k%d 1 1000", i)), epoch)
	}
	m.Barrier(at(2000))
	before := m.store.Records()
	apply(m, command.ResizeFeed(1<<20), at(2000))
	if swept := before - m.store.Records(); swept > 0 || m.store.FeedSize().Bytes != 1<<20 {
		t.Errorf("a feed of %d bytes has cost a sweep of %d records", m.store.FeedSize().Bytes, swept)
	}
}

func TestALapseComesOnceAndBeforeItsKeysLaterEventsThoughBarriersLag(t *testing.T) {
	m := NewMachine(feedConfig)
	for _, line := range []string{"set k 9", "hold g 10 debit k 1", "hold h 12 debit k 2", "hold i 25 debit k 3"} {
		apply(m, parse(line), epoch)
	}
	apply(m, parse("debit k 99"), at(20))
	m.Barrier(at(5))
	m = restore(t, feedConfig, stateOf(m))
	apply(m, parse("close h 30000 debit k 0"), at(21))
	m.Barrier(at(6))
	m.Barrier(at(30))
	const want = "10 lapsed kg 1 0; 12 lapsed kh 2 0; 20 refused k 99 6; 25 lapsed ki 3 0"
	if got, _ := feedOf(t, m); strings.Join(got, "; ") != want {
		t.Errorf("got %q, want %q", got, want)
	}
}
