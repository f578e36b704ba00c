package quota

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// manySettlesOn settles h0, h1 and so on.
func manySettlesOn(key string, count int) command.Command {
	settles := make([]command.Command, count)
	for i := range settles {
		settles[i] = parse(fmt.Sprint("settle ", key, " h", i, " 0"))
	}
	return groupOf(command.KindMulti, settles...)
}

func TestTheSettlesOfALongTransactionCloseTheirNames(t *testing.T) {
	inShare := newLanes(Config{Chunks: 4, MaxMemoryBytes: 4 << 30, MaxSnapshotBytes: 4 << 30})
	inShare.m.SetTenants(sharing(1<<30, "a:"))
	for where, l := range map[string]*lanes{"no share": newLanes(worldConfig), "a share": inShare} {
		l.do(parse("set a:k 64"))
		l.do(numbered(manySettlesOn("a:k", command.MaxOps), command.NewSessionID(epoch, 1), 1, 0))
		for _, name := range []string{"h0", "h1023"} {
			if err := errUnlessReplyBegins(l.m, "reserve a:k "+name+" 5 1000", l.now, "ERR"); err != nil {
				t.Errorf("in %s: %v", where, err)
			}
		}
	}
}

func TestALongTransactionOfSettlesRunsWhereItsTombstonesHaveNoRoom(t *testing.T) {
	fullShare := newTenantsLanes(sharing(testShareBytes, "a:"))
	fullShare.grab("long keys", "a:", new(int))
	inFormat8 := newLanes(worldConfig)
	inFormat8.m.SetFormat(format.Eight)
	for where, l := range map[string]*lanes{"small bounds": newLanes(smallConfig), "a full share": fullShare, "format 8": inFormat8} {
		before := l.m.Footprint()
		if reply := l.do(manySettlesOn("a:k", 500)); !strings.HasPrefix(reply.String(), "[[0 0] ") || l.m.Footprint() != before {
			t.Errorf("in %s it gets %.40v, and takes the store from %v to %v", where, reply, before, l.m.Footprint())
		}
	}
}

func TestTheTombstonesOfLongTransactionsStayWithinTheBounds(t *testing.T) {
	l, n := newLanes(Config{Chunks: 4, MaxMemoryBytes: 8 << 20, MaxSnapshotBytes: 8 << 20}), 0
	for l.m.Fullness() < 1 {
		for lane := range 3 * len(l.admissions) {
			n++
			c, before := manySettlesOn(fmt.Sprint("k", n), 200), l.m.Footprint()
			if d := l.offer(lane%len(l.admissions), c); d.Refusal != nil || n > 1000 {
				t.Fatalf("transaction %d gets %v at %v", n, d.Refusal, before)
			}
		}
		l.land()
	}
	full := l.m.Footprint()
	if l.do(manySettlesOn("last", 200)); l.m.Footprint() != full || !full.within(l.m.limits.records.plus(l.m.limits.inFlight)) {
		t.Errorf("a full store takes %v, and then %v", full, l.m.Footprint())
	}
}

func TestFewSettlesInATransactionThatNoCommitHoldsRunInAFullShare(t *testing.T) {
	l := newTenantsLanes(sharing(testShareBytes, "a:"))
	l.do(parse("set a:k 0"))
	l.grab("long keys", "a:", new(int))
	l.m.SetTenants(sharing(testShareBytes/2, "a:"))
	for _, line := range []string{strings.Repeat("; settle a:k "+strings.Repeat("h", 300)+" 0", 120), strings.Repeat("; get a:k", 900)} {
		if reply := l.do(parse("multi settle a:k h 0" + line)); !strings.HasPrefix(reply.String(), "[[0 0] ") {
			t.Errorf("%.30q gets %.60v", line, reply)
		}
	}
}
