package driver

import "testing"

func TestOnlySpareCoresGetApplyThreads(t *testing.T) {
	for threads, want := range map[int]int{1: 1, 2: 1, 4: 1, 5: 1, 6: 2, 7: 2, 8: 3, 64: 3} {
		if got := DefaultApplyThreads(threads); got != want {
			t.Errorf("%d threads give %d that apply, and not %d", threads, got, want)
		}
	}
}

func TestASmallMemoryHasFewerLanes(t *testing.T) {
	for _, c := range []struct {
		memoryBytes             int64
		threads, lanes, started int
	}{{4 << 30, 1, 0, 1}, {4 << 30, 2, 6, 2}, {4 << 30, 3, 9, 3}, {2 << 30, 3, 4, 3}, {512 << 20, 3, 0, 1}, {160 << 20, 3, 0, 1}} {
		config := Config{Peers: make([]string, 5), MaxDiskBytes: 4 << 30, MaxMemoryBytes: c.memoryBytes, ApplyThreads: c.threads, System: OS}
		plan, err := config.Bounds()
		if err != nil {
			t.Fatal(err)
		}
		crew := startCrew(config, plan.Machine)
		crew.Close()
		if crew.Lanes != c.lanes || crew.threads != c.started {
			t.Errorf("%+v gives %d lanes on %d threads", c, crew.Lanes, crew.threads)
		}
	}
}
