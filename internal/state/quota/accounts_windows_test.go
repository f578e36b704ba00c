package quota

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

var changesOfAccounts = []string{
	"th.charge a cost 1 left", "th.begin a/b x", "th.end a x ifopen", "th.grant a p 1", "th.refund a p 0",
	"th.account set a calls 1", "th.account del a/b", "th.tier set t calls 1",
}

// within gives a command a window. Its times count as those of a story do.
func within(line string, fromMs, beforeMs int64) command.Command {
	return onAccount("%s within %d %d", line, unixMs(fromMs), unixMs(beforeMs))
}

func unixMs(storyMs int64) int64 { return int64(at(storyMs) / command.Millisecond) }

func miss(side string, storyMs int64) string {
	return fmt.Sprintf("ERR %s: the time is %d", side, unixMs(storyMs))
}

func TestATryRunsOnlyWithinItsWindow(t *testing.T) {
	for _, line := range changesOfAccounts {
		m := NewMachine(worldConfig)
		tellAccounts(t, m, "0 th.account set a overdraft 9 => OK\n1000")
		before := entries(stateOf(m))
		if got := apply(m, within(line, 1500, 2000), at(1499)).String(); got != miss("early", 1499) {
			t.Errorf("%q before its window: %s", line, got)
		}
		if got := apply(m, within(line, 1000, 2000), at(2000)).String(); got != miss("late", 2000) {
			t.Errorf("%q after its window: %s", line, got)
		}
		if after := entries(stateOf(m)); fmt.Sprint(after) != fmt.Sprint(before) {
			t.Errorf("%q has left %s", line, after)
		}
		if got := apply(m, within(line, 1000, 2000), at(1999)); got.Code() != 0 {
			t.Errorf("%q within its window: %s", line, got)
		}
	}
}

// The first try is stamped within its window, and applied after the second has been answered.
func TestAnAnswerToALaterTryShutsTheEarlierOneOut(t *testing.T) {
	leavingNoTime := []string{"th.charge nobody", "th.account del nobody", "th.refund a p 5", "th.account del a", "th.tier set t members none"}
	for _, line := range append(leavingNoTime, append(changesOfAccounts, "th.charge a cost 10")...) {
		m := NewMachine(worldConfig)
		tellAccounts(t, m, "0 th.account set a overdraft 9 => OK\n0")
		second := within(line, 1000, 2000)
		if apply(m, second, at(1001)).String() == miss("early", 1001) {
			m.Barrier(at(1001))
			if got := apply(m, second, at(1001)).String(); got == miss("early", 1001) {
				t.Errorf("%q is still early after a barrier", line)
			}
		}
		if got := apply(m, within(line, 0, 1000), at(999)).String(); got != miss("late", 1001) {
			t.Errorf("the first try of %q gets %s", line, got)
		}
	}
}

func TestAWindowNeedsFormat11(t *testing.T) {
	l := newLanes(smallConfig)
	l.m.SetFormat(format.Ten)
	for _, line := range changesOfAccounts {
		c := within(line, 0, 1000)
		if d := l.offer(0, c); !bytes.Equal(d.Refusal, command.WindowNeedsFormat11) || d.Propose != nil {
			t.Errorf("%q: %+v", line, d)
		}
		if got := apply(l.m, c, at(0)).String(); got != "ERR malformed bytes" { // as in version 0.4, which may have proposed it
			t.Errorf("%q is answered with %s", line, got)
		}
	}
}
