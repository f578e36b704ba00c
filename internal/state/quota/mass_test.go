package quota

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/events"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/store"
)

// work counts the endings that a machine looks at, and the records and deadlines that it frees.
func work(m *Machine, step func()) int64 {
	size := func() int64 {
		return m.store.Records() + m.store.Deadlines.Usage().Leaves - m.store.Lapses.EndingsLookedAt
	}
	before := size()
	step()
	return before - size()
}

// withMassOfHolds has holds that all end between 1,000 and 2,000 ms, and one more that ends behind them.
func withMassOfHolds(holds, keys int, joint bool) *Machine {
	m := NewMachine(capacity.Config{Chunks: 64, FeedBytes: feedConfig.FeedBytes, MaxMemoryBytes: 1 << 30})
	m.Barrier(epoch)
	for i := range keys {
		apply(m, parse(fmt.Sprintf("set k%d 9999999", i)), epoch)
	}
	for i := range holds {
		line := fmt.Sprintf("reserve k%d h%d 1 %d", i%keys, i, 1000+i%900)
		if joint {
			line = fmt.Sprintf("hold h%d %d debit k%d 1", i, 1000+i%900, i%keys)
		}
		apply(m, parse(line), epoch+command.Time(i))
	}
	apply(m, parse("multi set last 1; reserve last h 1 2000"), epoch)
	return m
}

// The limits do not depend on how many holds there are.
func TestNobodyWaitsForAMassOfHolds(t *testing.T) {
	const holds = 30_000
	const mostForACommand, mostForABarrier, mostForASweep = 4 * store.FewHolds, events.MostAtABarrier + store.FewHolds, 3 * store.MostReclaimed
	for _, keys := range []int{1, 200, holds / 2} {
		for _, fate := range []string{"", "debit k%d 1", "del k%d", "multi del k%d; set k%[1]d 9; reserve k%[1]d new 1 99999"} {
			for _, way := range []string{"alone", "joint", "loaded"} {
				if way != "alone" && keys != 1 {
					continue
				}
				t.Run(fmt.Sprint(way, " on ", keys, " keys: ", fate), func(t *testing.T) {
					t.Parallel()
					m := withMassOfHolds(holds, keys, way == "joint")
					if way == "loaded" {
						m = restore(t, m.store.Config, snapshot(m))
					}
					limit := func(what string, most int64, step func()) {
						if done := work(m, step); done > most {
							t.Fatalf("%s does %d pieces of work", what, done)
						}
					}
					when := at(1950)
					if strings.HasPrefix(fate, "del") { // the others pass the ends first
						when = at(1)
					}
					for i := 0; i < keys && fate != ""; i++ {
						limit("a command", mostForACommand, func() { apply(m, parse(fmt.Sprintf(fate, i)), when) })
					}
					limit("the barrier", mostForABarrier, func() { m.Barrier(at(2500)) })
					limit("a later barrier", mostForABarrier, func() { m.Barrier(at(90_000)) })
					for range 2000 {
						limit("a step of the sweeper", mostForASweep, func() { m.Sweep() })
					}
					if left := m.store.Records(); left > 2*int64(keys)+1 {
						t.Errorf("%d records are left", left)
					}
				})
			}
		}
	}
}

func TestTheLapsesBehindADeletedKeysHoldsAreReported(t *testing.T) {
	m := withMassOfHolds(10*events.MostAtABarrier, 1, false)
	apply(m, parse("del k0"), at(1))
	m.Barrier(at(2500))
	if got, dropped := feedOf(t, m); len(got) != 1 || dropped {
		t.Errorf("the feed has %q, and has dropped some: %t", got, dropped)
	}
}

func TestABarrierReportsTheEarliestLapsesOfAllLists(t *testing.T) {
	const inEachMs = 10
	m := withMassOfHolds(900*inEachMs, 7, false)
	m.Barrier(at(2500))
	got, dropped := feedOf(t, m)
	for _, line := range got {
		var ms int
		if _, err := fmt.Sscan(line, &ms); err != nil || ms > 1000+events.MostAtABarrier/inEachMs {
			t.Fatalf("%q is among the first", line)
		}
	}
	if len(got) != events.MostAtABarrier || !dropped {
		t.Errorf("the feed has %d events, and has dropped some: %t", len(got), dropped)
	}
}

// A load puts other holds of a counter in its own list than the commands did.
func TestLapsesDoNotDependOnWhichListHasAHold(t *testing.T) {
	for seed := range uint64(12) {
		w, live := newWorld(seed), withMassOfHolds(3000+500*int(seed), 1+int(seed%6), false)
		loaded := restore(t, live.store.Config, snapshot(live))
		for ms := int64(900); ms < 2100; ms += 1 + w.Int64N(20) {
			key, hold := w.IntN(1+int(seed%6)), w.IntN(3000)
			line := pick(w, "debit k%d 1%.0s", "settle k%d h%s 1", "reserve k%d n%s 1 50", "get k%d%.0s")
			if w.IntN(40) == 0 {
				line = pick(w, "del k%d%.0s", "expire k%d 100%.0s")
			}
			passes := w.IntN(30) == 0
			for _, m := range []*Machine{live, loaded} {
				if apply(m, parse(fmt.Sprintf(line, key, fmt.Sprint(hold))), at(ms)); passes {
					m.Barrier(at(ms - 10))
				}
			}
			loaded.Sweep()
		}
		live.Barrier(at(3000))
		loaded.Barrier(at(3000))
		want, _ := feedOf(t, live)
		if got, _ := feedOf(t, loaded); !slices.Equal(got, want) || len(want) == 0 {
			t.Fatalf("seed %d: %d events, and after a load %d others", seed, len(want), len(got))
		}
	}
}

func TestABarrierLooksAtFewHoldsOfExpiredKeys(t *testing.T) {
	const holds = 10 * events.MostAtABarrier
	looksFor := func(keys int) error {
		m := withMassOfHolds(holds, keys, false)
		for i := range keys {
			apply(m, parse(fmt.Sprintf("expire k%d 500", i)), at(1))
		}
		if looks := work(m, func() { m.Barrier(at(2500)) }); looks > events.MostAtABarrier {
			return fmt.Errorf("one barrier went through %d holds", looks)
		}
		return nil
	}
	if err := looksFor(1); err != nil {
		t.Error(err)
	}
	knownbug.Expect(t, "K2", `through 20481 holds`, func() error { return looksFor(1000) })
}

func TestAWriteLooksAtFewEndingsOfOtherKeys(t *testing.T) {
	const holds = 20 * store.FewHolds
	m := NewMachine(feedConfig)
	apply(m, parse("set k 9999999"), epoch)
	for i := range command.Time(holds) {
		apply(m, parse(fmt.Sprintf("hold j%d 1000 debit k 1", i)), epoch+2*i)
		apply(m, parse(fmt.Sprintf("reserve other%d h 0 1000", i)), epoch+2*i+1)
	}
	for _, m := range []*Machine{restore(t, m.store.Config, snapshot(m)), m} {
		m.Barrier(at(500))
		before := m.store.Lapses.EndingsLookedAt
		if apply(m, parse("debit k 1"), at(2000)); m.store.Lapses.EndingsLookedAt-before > 4*store.FewHolds {
			t.Errorf("one write went through %d endings", m.store.Lapses.EndingsLookedAt-before)
		}
	}
}

// A counter that hovers round FewHolds has holds of both kinds, which a load puts in other lists than the commands did.
func TestEveryLapseOfACounterThatGrowsAndShrinksIsReportedOnce(t *testing.T) {
	for seed := range uint64(4) {
		w, m := newWorld(seed), NewMachine(capacity.Config{Chunks: 4, FeedBytes: 4 << 20})
		apply(m, parse("set k 9999999"), epoch)
		open, settled := map[int]bool{}, 0
		const holds = 3000
		for i := range holds {
			now := at(int64(i))
			if w.IntN(3) == 0 {
				apply(m, parse(fmt.Sprintf("hold h%d %d debit k 1", i, 200+w.IntN(170))), now)
			} else {
				apply(m, parse(fmt.Sprintf("reserve k h%d 1 %d", i, 200+w.IntN(170))), now)
				open[i] = true
			}
			if earlier := i - w.IntN(150); open[earlier] && w.IntN(4) == 0 {
				apply(m, parse(fmt.Sprintf("settle k h%d 1", earlier)), now)
				open[earlier] = false
				settled++
			}
			if w.IntN(50) == 0 {
				m.Barrier(now)
			}
			if w.IntN(400) == 0 {
				m = restore(t, m.store.Config, snapshot(m))
			}
		}
		m.Barrier(at(2 * holds))
		if got, dropped := feedOf(t, m); len(got) != holds-settled || dropped || m.store.Lapses.OpenHolds.Count() != 0 {
			t.Errorf("seed %d: %d of %d lapses are reported, and some are dropped: %t", seed, len(got), holds-settled, dropped)
		}
	}
}
