//go:build !race

package sim

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/frames"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk/disktest"
)

// This is the price of allowing for an old disk. Journal 134 shows that both cannot be had.
func TestABareMajorityServesAgainAfterAReboot(t *testing.T) {
	t.Parallel()
	shape := plainShape(5)
	shape.strictStart = true
	s := newStory(shape)
	s.play(t, func() {
		s.do("ask via 0 INCRBY k 1", "crash 34", "wait 100ms", "restart 2")
		serves := s.waitFor(s.machines[2].ready)
		knownbug.Expect(t, "L1", "three sound replicas are connected, and answer nothing", func() error {
			if !serves {
				return errors.New("three sound replicas are connected, and answer nothing")
			}
			return nil
		})
	})
}

func TestAColdStartServesThoughLinksAreBroken(t *testing.T) {
	t.Parallel()
	startWithBrokenLinks(t, format.Eight) // which has only detours
	startWithBrokenLinks(t, format.Supported.Newest)
}

func startWithBrokenLinks(t *testing.T, in format.Number) {
	for name, c := range map[string]struct {
		replicas int
		faults   []string
	}{
		"one link":               {5, []string{"crash *", "cut 0 <> 1"}},
		"one way":                {5, []string{"crash *", "cut 0 > 1"}},
		"all but the hub's":      {5, []string{"crash *", "cut 0134 <> 0134"}},
		"three replicas":         {3, []string{"crash *", "cut 0 <> 1"}},
		"seven replicas":         {7, []string{"crash *", "cut 013 <> 456"}},
		"its ends stayed up":     {5, []string{"kill 01", "crash 234", "cut 0 <> 1"}},
		"one end is empty":       {5, []string{"crash *", "wipe 0", "cut 0 <> 1"}},
		"one end is an old disk": {5, []string{"shelve 0", "ask via 0 INCRBY other 1", "kill 0", "unshelve 0", "crash 1234", "cut 0 <> 1"}},
	} {
		t.Run(name, func(t *testing.T) {
			shape := plainShape(c.replicas)
			shape.strictStart, shape.foundedIn = true, in
			s := newStory(shape)
			s.play(t, func() {
				s.unattended = true
				s.do("ask via 0 INCRBY k 1")
				s.do(c.faults...)
				s.do("start *", "until ready 2", "ask via 2 GET k")
			})
			requireLastLine(t, s, `GET k via 2: "1"`)
		})
	}
}

// A folder from init never learns its cluster's name before the others serve, so it is lost to them.
func TestAColdStartServesThoughAFounderIsCutOffFromOne(t *testing.T) {
	t.Parallel()
	startBesideACutOffFounder(t, format.Eight) // which has only detours
	startBesideACutOffFounder(t, format.Supported.Newest)
}

func startBesideACutOffFounder(t *testing.T, in format.Number) {
	shape := strictShape()
	shape.foundedIn = in
	s := newStory(shape)
	s.play(t, func() {
		s.do("ask via 0 INCRBY k 1", "crash *")
		s.formatForFounder(s.machines[0])
		s.do("cut 0 <> 1", "start *", "until ready 2", "ask via 2 GET k")
	})
	requireLastLine(t, s, `GET k via 2: "1"`)
}

// The other four are told that 0 has lost its disk, by frames that have waited since before it was rebuilt.
// If they believed that, the old disks of 1 and 2 would make a quorum with the two that were away.
func TestALostDiskIsNotBelievedOnAWordFromBeforeTheStart(t *testing.T) {
	t.Parallel()
	s := strictStoryAtRest()
	var late []func()
	s.tap = func(from, to int, frame []byte) {
		if frame := bytes.Clone(frame); from != 0 && frames.IsDetour(frame) {
			late = append(late, func() { s.machines[to].inbox(from, frame)() })
		}
	}
	s.do("crash *", "wipe 0", "cut 0 <> 123", "start *", "until ready 4", "mend * <> *", "until ready 0")
	s.do("crash *", "wipe 0", "cut 0 <> 234", "start *", "until ready 1", "mend * <> *", "until ready 0")
	s.tap = nil
	s.requireAnswers(s.machines)
	if len(late) == 0 {
		t.Fatal("nothing made a detour")
	}
	old := map[int]*disktest.Memory{1: s.machines[1].disk.Clone(), 2: s.machines[2].disk.Clone()}
	err := undoesACommand(t, s, func() {
		for _, m := range s.some("12") {
			m.crash()
			m.disk, m.spoiled = old[m.id], true
			m.start()
		}
		s.after(time.Second, func() {
			for _, deliver := range late {
				deliver()
			}
		})
	})
	if err != nil {
		t.Error(err)
	}
}

func TestAColdStartServesThoughNobodyReachesAll(t *testing.T) {
	t.Parallel()
	s := newStory(strictShape())
	s.play(t, func() {
		s.do("ask via 0 INCRBY k 1", "crash *", "cut 01 <> 3", "cut 2 <> 4", "start *", "wait 3s", "until ready 2", "ask via 2 GET k")
	})
	requireLastLine(t, s, `GET k via 2: "1"`)
}

// It believes no history that has forgotten its terms, and stops only on a majority's beacons, which make no detour.
// So it keeps its folder, and yet tells that history not to wait for it.
func TestAColdStartServesThoughAVeryOldDiskReachesFew(t *testing.T) {
	longtest.Mark(t)
	startBesideAVeryOldDisk(t, format.Eight) // which has only detours
	startBesideAVeryOldDisk(t, format.Supported.Newest)
}

func startBesideAVeryOldDisk(t *testing.T, in format.Number) {
	shape := strictShape()
	shape.foundedIn = in
	// On slow links its beacons come between its word and the end of the start.
	for name, c := range map[string]struct {
		unreached string
		slower    time.Duration
	}{"two": {"12", 0}, "one": {"124", 0}, "two, slowly": {"12", 20 * ms}, "one, slowly": {"124", 20 * ms}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newStory(shape)
			s.play(t, func() {
				s.do("ask via 0 INCRBY k 1", "shelve 0")
				s.outliveAllTerms()
				s.delay += c.slower
				s.do("crash *", "unshelve 0")
				s.machines[0].original = s.machines[0].disk // so that an operator empties it once it stops
				s.do("cut 0 <> "+c.unreached, "start *", "until ready 3", "ask via 3 INCRBY k 1")
				if s.reached["found its disk stale"] > 0 {
					s.failf("it has believed a minority")
				}
				s.do("mend 0 <> 1", "until ready 2", "ask via 2 GET k")
				s.do("kill 0", "wipe 0", "mend 0 <> 124", "start 0", "until ready 0", "ask via 0 GET k")
			})
			requireLastLine(t, s, `GET k via 0: "2"`)
		})
	}
}

func (s *story) outliveAllTerms() {
	for range 2 * fewTerms {
		s.do("kill *", "start *", "until ready 0", "until ready 2", "wait 200ms", "ask via 0 INCRBY other 1", "wait 200ms", "ask via 0 INCRBY other 1")
	}
}
