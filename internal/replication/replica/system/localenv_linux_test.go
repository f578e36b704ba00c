package system

import (
	"fmt"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestEachKeepsItsCallersPriority(t *testing.T) {
	env := NewEnv(time.Now)
	defer env.Close()
	priority := func() int {
		found, _ := unix.Getpriority(unix.PRIO_PROCESS, unix.Gettid())
		return found
	}
	spread := func() error {
		callers := priority()
		return env.Each(9, func(part int) error {
			if found := priority(); found != callers {
				return fmt.Errorf("part %d has priority %d, and its caller %d", part, found, callers)
			}
			return nil
		})
	}
	if err := spread(); err != nil {
		t.Error(err)
	}
	if err := env.AtLowPriority(spread); err != nil {
		t.Error(err)
	}
}
