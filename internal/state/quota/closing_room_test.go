package quota

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/state/claim"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/price"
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

func TestALargeCloseOfABudgetTakesNoMoreMemoryThanItFrees(t *testing.T) {
	const cost, most, century = 1 << 35, 1 << 62, command.MaxPeriodMs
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

// holdInAShareWithoutRoom holds 100 of each check in a format, lets the limits end, and lowers the share below its use.
func holdInAShareWithoutRoom(f format.Number, checks string) *lanes {
	l := newTenantsLanes(sharing(testShareBytes, "a:"))
	l.m.SetFormat(f)
	l.do(parse("plan set pro 1000 0 month1"))
	l.do(parse("set a:budget 1000"))
	l.do(parse("hold a:call 999999 " + strings.ReplaceAll(checks, "N", "100")))
	l.now += 3 * command.Second
	l.m.Barrier(l.now)
	l.m.SweepAll()
	l.grab("long keys", "a:", new(int))
	l.m.SetTenants(sharing(testShareBytes/2, "a:"))
	return l
}

// closeInAShareWithoutRoom closes such a hold for 110.
func closeInAShareWithoutRoom(wrapper, checks string) error {
	l := holdInAShareWithoutRoom(format.Eleven, "debit a:budget N, "+checks)
	reply := l.do(parse(wrapper + "close a:call 30000 debit a:budget 110, " + strings.ReplaceAll(checks, "N", "110")))
	if left := l.do(parse("get a:budget")).String(); left != `"890"` {
		return fmt.Errorf("the close gets %v, and the budget has %s", reply, left)
	}
	return nil
}

// manyWindows has keys of that length.
func manyWindows(count, keyBytes int) string {
	var checks []string
	for i := range count {
		checks = append(checks, fmt.Sprintf("window a:%0*d N 1000 1000", keyBytes-2, i))
	}
	return strings.Join(checks, ", ")
}

func TestACloseNeedsNoRoomForLimitsThatHaveEnded(t *testing.T) {
	for _, wrapper := range []string{"", "multi "} {
		for _, checks := range []string{"window a:w N 1000 1000", "slide a:s N 1000 1000", manyWindows(1, 512), manyWindows(8, 512), manyWindows(63, 60)} {
			if err := closeInAShareWithoutRoom(wrapper, checks); err != nil {
				t.Errorf("%s%.60s: %v", wrapper, checks, err)
			}
		}
	}
}

func TestACloseForLessThanItHeldNeedsNoRoomHoweverManyLimitsComeFirst(t *testing.T) {
	for _, f := range []format.Number{format.Ten, format.Eleven} {
		for _, windows := range []string{manyWindows(4, 500), manyWindows(32, 60), manyWindows(63, 100), manyWindows(24, 512)} {
			checks := windows + ", spend N a:month=pro"
			l := holdInAShareWithoutRoom(f, checks)
			if reply := l.do(parse("close a:call 30000 " + strings.ReplaceAll(checks, "N", "50"))); !strings.HasPrefix(reply.String(), "[1 ") {
				t.Errorf("in format %d, with %d bytes of checks, the close gets %v", f, len(checks), reply)
			}
		}
	}
}

// The last three are just short of heavy.
func TestACloseNeedsNoRoomForTheBooksOfALongKey(t *testing.T) {
	spend := fmt.Sprintf("spend N a:m%0497d=pro, ", 0)
	for _, limits := range []string{manyWindows(1, 500), manyWindows(14, 500), manyWindows(49, 100), strings.ReplaceAll(manyWindows(10, 500), "window", "slide")} {
		checks := spend + limits
		l := holdInAShareWithoutRoom(format.Eleven, checks)
		if reply := l.do(parse("close a:call 30000 " + strings.ReplaceAll(checks, "N", "110"))); !strings.HasPrefix(reply.String(), "[1 ") {
			t.Errorf("with %d bytes of limits, the close gets %v", len(limits), reply)
		}
	}
}

func manySpends(count, keyBytes int) string {
	var checks []string
	for i := range count {
		checks = append(checks, fmt.Sprintf("spend N a:%0*d=pro", keyBytes-2, i))
	}
	return strings.Join(checks, ", ")
}

func TestACloseNeedsNoRoomForVeryManyLongKeys(t *testing.T) {
	for _, wrapper := range []string{"", "multi "} {
		for _, checks := range []string{manyWindows(24, 512), manyWindows(63, 512), strings.ReplaceAll(manyWindows(15, 512), "window", "slide"), manySpends(20, 500)} {
			if err := closeInAShareWithoutRoom(wrapper, checks); err != nil {
				t.Errorf("%s%d bytes of checks: %v", wrapper, len(checks), err)
			}
		}
	}
}

func TestAHoldFromBeforeFormat11IsClosedWithoutRoom(t *testing.T) {
	checks := manyWindows(8, 512)
	l := holdInAShareWithoutRoom(format.Ten, checks)
	l.m.SetFormat(format.Eleven)
	if reply := l.do(parse("close a:call 30000 " + strings.ReplaceAll(checks, "N", "110"))); !strings.HasPrefix(reply.String(), "[1 ") {
		t.Errorf("the close gets %v", reply)
	}
}

func TestACloseOnLongKeysNeedsNoRoomInFormat10(t *testing.T) {
	checks := manyWindows(8, 512)
	l := holdInAShareWithoutRoom(format.Ten, checks)
	knownbug.Expect(t, "K33", "OOM", func() error {
		if reply := l.do(parse("close a:call 30000 " + strings.ReplaceAll(checks, "N", "110"))); !strings.HasPrefix(reply.String(), "[1 ") {
			return fmt.Errorf("the close gets %v", reply)
		}
		return nil
	})
}

func TestAHoldPaysForAThirdOfAllThatItsCloseMayMake(t *testing.T) {
	for _, checks := range []string{manyWindows(16, 512), manyWindows(17, 512), manyWindows(64, 512), manySpends(64, 500), manySpends(32, 500) + ", " + strings.ReplaceAll(manyWindows(32, 512), "a:0", "a:w")} {
		m := NewMachine(worldConfig)
		apply(m, parse("plan set pro 1000 0 month1"), epoch)
		empty := m.Footprint()
		hold := parse("hold a:call 1000 " + strings.ReplaceAll(checks, "N", "0"))
		apply(m, hold, epoch)
		m.Barrier(at(2000))
		sweepAll(m)
		var keys int64
		for op := range hold.Decoded().Parts[2:].Ops {
			keys += price.OpGrowth(op).MemoryBytes
		}
		paid := m.Footprint().Minus(empty)
		if 3*paid.MemoryBytes < keys || !paid.Within(price.RecordsGrowth(hold.Decoded().Parts)) {
			t.Errorf("a hold on %d bytes of keys pays %v", keys, paid)
		}
		if draws, loaded := m.store.Census.BudgetDraws, twinOf(t, m).store.Census.BudgetDraws; loaded != draws {
			t.Errorf("it pays for %d draws, and for %d after a load", draws, loaded)
		}
		m.Barrier(at(7_200_000))
		if sweepAll(m); m.store.Census.BudgetDraws != 0 {
			t.Errorf("%d draws outlast it", m.store.Census.BudgetDraws)
		}
	}
}

func TestHoardedHoldsAreNotClosedIntoManyShares(t *testing.T) {
	hoardAndClose(t, 8, 10)
	hoardAndClose(t, 40, 2)
}

func hoardAndClose(t *testing.T, windows, leastHolds int) {
	l := newTenantsLanes(sharing(testShareBytes, "a:"))
	call := func(verb string, i, tokens int) command.Reply {
		checks := strings.NewReplacer("N", fmt.Sprint(tokens), "a:", fmt.Sprint("a:", i, ":")).Replace(manyWindows(windows, 500))
		return l.do(parse(fmt.Sprintf("%s a:%d 999999 %s", verb, i, checks)))
	}
	open := 0
	for ; call("hold", open, 1).Code() == 0; open++ {
		l.now += command.Second
		l.m.Barrier(l.now)
		l.m.SweepAll()
	}
	for i := range open {
		call("close", i, 2)
	}
	if used := l.usedBytes(0); open < leastHolds || used > 4*claim.Ceiling(testShareBytes) {
		t.Errorf("%d closes take a share of %d to %d bytes", open, testShareBytes, used)
	}
}
