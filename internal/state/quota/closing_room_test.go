package quota

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/claim"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/room"
)

func TestCallsOnMissingKeysAreClosedInAShareWithoutAnyMargin(t *testing.T) {
	l := newTenantsLanes(sharing(testShareBytes, "a:"))
	call := func(verb string, i, tokens int) command.Reply {
		return l.do(parse(fmt.Sprintf("%s a:%d 999999 spend 5 a:%0100[2]d=pro, window a:w%0100[2]d %d 99 1000", verb, i, tokens)))
	}
	l.do(parse("plan set pro 9 0 month1"))
	open := 0
	for call("hold", open, 5).Code() == 0 {
		open++
	}
	l.now += 2 * command.Second // the windows end, and other keys take their room
	l.m.Barrier(l.now)
	l.m.SweepAll()
	l.grab("keys", "a:", new(int))
	raised := 0
	for ; call("hold", raised, 6).Code() == 0; raised++ {
	}
	if raised == 0 || raised > open/2 {
		t.Fatalf("%d of %d raises use up the margin", raised, open)
	}
	for i := open - 1; i >= 0; i-- {
		if reply := call("close", i, 4); reply.Code() != 0 || l.usedBytes(0) > claim.Ceiling(testShareBytes) {
			t.Fatalf("close %d of %d gets %v, and leaves %d bytes", i, open, reply, l.usedBytes(0))
		}
	}
}

func TestTheLargestPrepaidCloseTakesNoMoreMemoryThanItFrees(t *testing.T) {
	const cost, most, century = room.MostPrepaidCost - 1, 1 << 62, command.MaxPeriodMs
	m, key := NewMachine(worldConfig), strings.Repeat("k", 100)
	for _, line := range []string{
		fmt.Sprint("plan set slow ", most, " 0 2000"), fmt.Sprint("plan set fast ", most, " 0 1000"), fmt.Sprint("spend ", most/2, " ", key, "=slow"),
		fmt.Sprint("hold h ", century, " spend 5 ", key, "=slow"),
	} {
		apply(m, parse(line), epoch)
	}
	m.Barrier(at(2000))
	sweepAll(m)
	before := m.Footprint().MemoryBytes
	reply := apply(m, parse(fmt.Sprint("close h 30000 spend ", cost, " ", key, "=fast")), at(2001))
	if after := m.Footprint().MemoryBytes; reply.Code() != 0 || after > before {
		t.Errorf("the close gets %v, and takes the memory from %d to %d", reply, before, after)
	}
}
