package quota

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/store"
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
	for _, f := range []format.Number{format.Nine, format.Ten} {
		inShare := newLanes(capacity.Config{Chunks: 4, MaxMemoryBytes: 4 << 30, MaxSnapshotBytes: 4 << 30})
		inShare.m.SetTenants(sharing(1<<30, "a:"))
		for where, l := range map[string]*lanes{"no share": newLanes(worldConfig), "a share": inShare} {
			l.m.SetFormat(f)
			l.do(parse("set a:k 64"))
			l.do(numbered(manySettlesOn("a:k", command.MaxOps), command.NewSessionID(epoch, 1), 1, 0))
			for _, name := range []string{"h0", "h1023"} {
				if err := errUnlessReplyBegins(l.m, "reserve a:k "+name+" 5 1000", l.now, "ERR"); err != nil {
					t.Errorf("in format %d and %s: %v", f, where, err)
				}
			}
		}
	}
}

func TestALongTransactionThatVersion3LoggedWithoutRoomLeavesItsNamesOpen(t *testing.T) {
	for name, c := range map[string]struct {
		transaction command.Command
		want        string
	}{
		"128 settles": {manySettlesOn("k", store.ManySettles), "ERR"},
		"129 settles": {manySettlesOn("k", store.ManySettles+1), "[1 59]"},
		"many parts":  {parse("multi settle k h0 0" + strings.Repeat("; get k", 900)), "[1 59]"},
		"many bytes":  {parse("multi settle k h0 0" + strings.Repeat("; settle k "+strings.Repeat("h", 300)+" 0", 120)), "[1 59]"},
	} {
		m := NewMachine(worldConfig)
		m.SetFormat(format.Nine)
		apply(m, parse("set k 64"), epoch)
		apply(m, c.transaction, epoch)
		if err := errUnlessReplyBegins(m, "reserve k h0 5 1000", epoch, c.want); err != nil {
			t.Errorf("after %s, %v", name, err)
		}
	}
}

func TestALongTransactionOfSettlesIsRefusedWhereItsTombstonesHaveNoRoom(t *testing.T) {
	fullShare := newTenantsLanes(sharing(testShareBytes, "a:"))
	fullShare.grab("long keys", "a:", new(int))
	for where, l := range map[string]*lanes{"small bounds": newLanes(smallConfig), "a full share": fullShare} {
		before := l.m.Footprint()
		if reply := l.do(manySettlesOn("a:k", 500)); reply.Code() != command.CodeOOM || l.m.Footprint() != before {
			t.Errorf("in %s it gets %.40v, and takes the store from %v to %v", where, reply, before, l.m.Footprint())
		}
	}
}

func TestTheTombstonesOfLongTransactionsStayWithinTheBounds(t *testing.T) {
	l, n := newLanes(capacity.Config{Chunks: 4, MaxMemoryBytes: 8 << 20, MaxSnapshotBytes: 8 << 20}), 0
	for refused := false; !refused; l.land() {
		for lane := range 3 * len(l.admissions) {
			if n++; n > 1000 {
				t.Fatalf("transaction %d is still admitted, at %v", n, l.m.Footprint())
			}
			refused = l.offer(lane%len(l.admissions), manySettlesOn(fmt.Sprint("k", n), 200)).Refusal != nil || refused
		}
	}
	if full := l.m.Footprint(); l.m.Fullness() < 1 || !full.Within(l.m.store.Limits.LargeGrowth.Plus(l.m.store.Limits.InFlight)) {
		t.Errorf("the first refusal comes at %v", full)
	}
}

func TestALongTransactionSettlesItsOpenHoldsInAFullShare(t *testing.T) {
	const holds = store.ManySettles + 1
	l := newTenantsLanes(sharing(testShareBytes, "a:"))
	l.do(parse("set a:k 1000"))
	for i := range holds {
		l.do(parse(fmt.Sprint("reserve a:k h", i, " 1 999999")))
	}
	l.grab("long keys", "a:", new(int))
	l.m.SetTenants(sharing(testShareBytes/2, "a:"))
	if reply := l.do(manySettlesOn("a:k", holds)); !strings.HasSuffix(reply.String(), " [1 1000]]") {
		t.Errorf("it gets %.60v", reply)
	}
}
