package marker

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestAStopwatchRunsOnUntilAReboot(t *testing.T) {
	dir, err := os.MkdirTemp(defaultParent(), "stopwatch")
	if err != nil {
		t.Fatal(err)
	}
	defer os.RemoveAll(dir)
	place := Place{Dir: dir, Folder: t.TempDir()}
	open := func() *Stopwatch {
		s, err := OpenStopwatch(place)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { s.Close() })
		return s
	}
	began := time.Now()
	if err := open().Set(func() Times { return Times{Folder: 7, Calendar: 2e18, Floor: 1e18} }); err != nil {
		t.Fatal(err)
	}
	time.Sleep(10 * time.Millisecond)
	got := open().Get(7)
	if ran := time.Duration(got.Floor - 1e18); ran < 10*time.Millisecond || ran > time.Since(began) || got.Calendar-got.Floor != 1e18 {
		t.Errorf("after %v it shows %+v", time.Since(began), got)
	}
	if got := open().Get(8); got != (Times{}) {
		t.Errorf("another folder at the same path gets %+v", got)
	}
	if err := Remove(place); err != nil || open().Get(7) != (Times{}) {
		t.Errorf("it has outlasted a reboot: %v", err)
	}
}

// Only root can make a time namespace, so this one only claims to add to the uptime.
func TestAStopwatchLeavesOutAContainersOffset(t *testing.T) {
	const offset = 2*time.Hour + time.Second/2
	dir, err := os.MkdirTemp(defaultParent(), "stopwatch")
	if err != nil {
		t.Fatal(err)
	}
	defer os.RemoveAll(dir)
	defer func(path string) { offsetsFile = path }(offsetsFile)
	offsetsFile = filepath.Join(dir, "offsets")
	if err := os.WriteFile(offsetsFile, []byte("monotonic          60         0\nboottime         7200 500000000\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	s, err := OpenStopwatch(Place{Dir: dir, Folder: t.TempDir()})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	leavesOut := func(want time.Duration) {
		t.Helper()
		if before, got, after := uptime(), s.uptime(), uptime(); got+want < before || got+want > after {
			t.Errorf("it leaves out %v, want %v", after-got, want)
		}
	}
	leavesOut(offset)

	// The process is checkpointed, and restored into another namespace.
	if err := os.WriteFile(offsetsFile, []byte("boottime          -60         0\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	leavesOut(-time.Minute)

	// It cannot read the file for a moment, as when it has too many open.
	if err := os.Remove(offsetsFile); err != nil {
		t.Fatal(err)
	}
	leavesOut(-time.Minute)
}

func TestAPauseDoesNotSetAStopwatchBack(t *testing.T) {
	var now time.Duration
	s := NewStopwatch(func() time.Duration { return now })
	right := func() Times { return Times{Folder: 7, Calendar: 2e18, Floor: 1e18}.plus(now) }
	for _, step := range []struct{ off, pause, want time.Duration }{
		{off: 0, pause: 5, want: -5}, // with nothing to go by, it errs behind
		{off: 0, pause: 0, want: 0},
		{off: 0, pause: time.Minute, want: 0},
		{off: -30, pause: 5, want: -30},
		{off: 30, pause: 5, want: 25},
	} {
		err := s.Set(func() Times {
			read := right().plus(step.off)
			now += step.pause
			return read
		})
		if got := s.Get(7); err != nil || got != right().plus(step.want) {
			t.Fatalf("after %+v it is off by %v (%v)", step, time.Duration(got.Floor-right().Floor), err)
		}
	}
}
