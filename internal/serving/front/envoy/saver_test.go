package envoy

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/serving/front/envoy/leftover"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

func savedIn(dir string) []string {
	files, _ := filepath.Glob(filepath.Join(dir, "*.saved"))
	return files
}

// rebooted starts the edge that follows f in another boot, with the same store and the folder as it was at some time.
func rebooted(t *testing.T, f *fixture, rules, dir string, after time.Duration) *fixture {
	next, place := start(t, rules, Config{}), placeIn(dir)
	next.clock.Store(f.clock.Add(int64(after)))
	next.backend.Backend = f.backend.Backend
	place.Boot = "other"
	if err := next.server.Inherit(place); err != nil {
		t.Fatal(err)
	}
	next.listen(t)
	next.awaitReports(t)
	return next
}

func TestEndsThatWaitAreChargedOnceAfterAReboot(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		wasSentSince  bool
		after         time.Duration
		charged, lost int
	}{
		"the call is open":                     {false, 40 * time.Second, 7, 0},
		"the call has lapsed":                  {false, 10 * time.Minute, 0, 1},
		"the file is older than a send":        {true, time.Second, 7, 0},
		"it is, and the receipt has ended too": {true, 40 * time.Second, 7, 1},
	} {
		t.Run(name, func(t *testing.T) {
			s := startSelling(t, Config{})
			s.take("begin", "a", "100")
			s.backend.change(func(b *faulty) { b.broken[acmesKey] = command.CodeClusterDown })
			s.take("end", "a", "7")
			eventually(t, "it is saved", func() bool { return savedIn(s.dir) != nil })
			dir := asIfKilled(t, s.fixture, s.dir)
			if c.wasSentSince {
				s.backend.change((*faulty).mend)
				s.awaitReports(t)
			}
			next := selling{fixture: rebooted(t, s.fixture, withAccounts, dir, c.after), t: t}
			if next.expectAvailable(int64(1000 - 2*c.charged)); next.lost(lostUnknown) != c.lost {
				t.Errorf("%d are counted as unknown", next.lost(lostUnknown))
			}
		})
	}
}

func TestAPowerCutIsCountedThoughNoReportHadReachedTheDisk(t *testing.T) {
	for name, c := range map[string]struct {
		rules      string
		wasStopped bool
		lost       int
	}{
		"a cut":                   {withAccounts, false, 1},
		"a reboot after a stop":   {withAccounts, true, 0},
		"an edge without reports": {everybodysRule, false, 0},
	} {
		t.Run(name, func(t *testing.T) {
			first, dir := start(t, c.rules, Config{}), t.TempDir()
			if err := first.server.Inherit(placeIn(dir)); err != nil {
				t.Fatal(err)
			}
			if c.wasStopped {
				first.keepEnd("step=end,level=acme,call=a", command.CodeClusterDown)
				first.server.reports.bequeath()
			}
			if sameBoot := startIn(t, asIfKilled(t, first, dir), 1); sameBoot.lost(lostUnsaved) != 0 {
				t.Error("a kill is counted as a power cut")
			}
			next := rebooted(t, first, c.rules, asIfKilled(t, first, dir), 0)
			if log := next.log.String(); next.lost(lostUnsaved) != c.lost || strings.Count(log, "machine went down") != c.lost {
				t.Errorf("%d are counted, and the log has:\n%s", next.lost(lostUnsaved), log)
			}
		})
	}
}

func TestAFirstTryIsSavedOnlyIfItLasts(t *testing.T) {
	s := startSelling(t, Config{})
	s.backend.change(func(b *faulty) { b.stalled = []string{acmesKey} })
	go s.take("end", "a", "7")
	eventually(t, "it is saved", func() bool { return savedIn(s.dir) != nil })
	s.backend.change((*faulty).mend)
	eventually(t, "it is no longer saved", func() bool { return savedIn(s.dir) == nil })

	b := newBacklog(byDomain, func(track) {})
	for range 3 {
		end := newEnd("shop", anyone, new(step), time.Time{})
		b.addToTry(end, time.Time{})
		if _, isNew := b.toSave(); isNew {
			t.Error("an end that is answered at once is synced")
		}
		b.drop(end)
	}
}

func TestABudgetsReportIsChargedAfterARebootOnlyIfItHasAName(t *testing.T) {
	for wasStopped, want := range map[bool]string{true: `"-7"`, false: "nil"} {
		first, dir := withAReport(t, "")
		eventually(t, "it is saved", func() bool { return savedIn(dir) != nil })
		if wasStopped {
			first.server.reports.bequeath()
		}
		again, dir := asIfKilled(t, first, dir), asIfKilled(t, first, dir)
		next := rebooted(t, first, metered, dir, 0)
		rebooted(t, first, metered, again, 0) // as from a snapshot of the disk
		if isLogged := strings.Contains(next.log.String(), annsAccount+`" hits=7`); next.balance(annsAccount) != want || isLogged == wasStopped || (next.lost(lostUnknown) == 0) != wasStopped {
			t.Errorf("the balance is %s, %d are counted, and the log has:\n%s", next.balance(annsAccount), next.lost(lostUnknown), &next.log)
		}
	}
}

func TestFilesThatAreRemovedAreMadeAgain(t *testing.T) {
	first, dir := withAReport(t, "")
	first.server.reports.saver.mu.Lock()
	os.RemoveAll(dir)
	first.server.reports.saver.mu.Unlock()
	eventually(t, "it is saved again", func() bool { return savedIn(dir) != nil })
	next := startIn(t, asIfKilled(t, first, dir), 1)
	next.listen(t)
	if next.awaitReports(t); next.balance(annsAccount) != `"-7"` {
		t.Errorf("the balance is %s", next.balance(annsAccount))
	}
}

// Version 0.4 looks only in memory, and would charge again what it found there.
func TestReportsThatWereLeftInMemoryAreMovedToTheDisk(t *testing.T) {
	first, memory := start(t, metered, Config{}), t.TempDir()
	inMemory := leftover.Place{Path: filepath.Join(memory, "reports")}
	if err := first.server.Inherit(inMemory); err != nil {
		t.Fatal(err)
	}
	first.backend.broken[annsAccount] = command.CodeClusterDown
	callAs(dial(t, first.listen(t), nil), "", "shop", "account=ann hits=7")
	first.server.reports.bequeath()
	next, disk := start(t, metered, Config{}), t.TempDir()
	if err := next.server.Inherit(placeIn(disk), inMemory); err != nil {
		t.Fatal(err)
	}
	if left, _ := os.ReadDir(memory); len(left) > 0 || savedIn(disk) == nil {
		t.Errorf("%v are left in memory, and the disk has %v", left, savedIn(disk))
	}
	next.listen(t)
	if next.awaitReports(t); next.balance(annsAccount) != `"-7"` {
		t.Errorf("the balance is %s", next.balance(annsAccount))
	}
}
