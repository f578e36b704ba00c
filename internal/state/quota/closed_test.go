package quota

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/claim"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/price"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

func TestASettleIsRefusedRatherThanLeaveItsNameOpen(t *testing.T) {
	for _, f := range []format.Number{format.Nine, format.Ten} {
		inShare, inStore := newTenantsLanes(sharing(testShareBytes, "a:")), newLanes(smallConfig)
		for where, l := range map[string]*lanes{"a share": inShare, "the store": inStore} {
			l.m.SetFormat(f)
			l.do(parse("multi set a:k 64; reserve a:k open 5 999999"))
			for i := 0; ; i++ {
				reply := l.do(parse(fmt.Sprint("settle a:k h", i, " 0")))
				if reply.Code() == command.CodeOOM {
					break
				}
				if i > 1e5 || !l.m.Footprint().Within(l.m.store.Config.Bounds()) || l == inShare && l.usedBytes(0) > claim.Ceiling(testShareBytes) {
					t.Fatalf("format %d, in %s: %d settles are still admitted, and take %v", f, where, i, l.m.Footprint())
				}
				if err := errUnlessReplyBegins(l.m, fmt.Sprint("reserve a:k h", i, " 5 1000"), l.now, "ERR"); err != nil {
					t.Fatalf("format %d, in %s: after a settle that got %v, %v", f, where, reply, err)
				}
			}
			for _, line := range []string{"settle a:k h0 0", "settle a:k open 1"} {
				if reply := l.do(parse(line)); reply.Code() != 0 || reply.NeedsRunner() {
					t.Errorf("format %d, in %s: %s needs no room, and gets %v", f, where, line, reply)
				}
			}
			l.now += 2 * record.TombstoneLife
			l.m.Barrier(l.now)
			if l.m.SweepAll(); l.do(parse("settle a:k later 0")).String() != "[0 63]" {
				t.Errorf("format %d: %s has no room once its tombstones have ended", f, where)
			}
		}
	}
}

// Version 0.2 gave no number to a settle, or to a source of which nothing is asked.
func TestConditionsNumberTheRecordsAsFormat8Did(t *testing.T) {
	m := NewMachine(worldConfig)
	m.SetFormat(format.Eight)
	apply(m, parse("set k 1"), epoch)
	var conditions claim.Conditions
	conditions.Rely(0, price.KeyMemoryBytes)
	if reply := apply(m, conditions.Wrap(nil, parse("multi settle j h 0; spend 0 i j; incrby k 1")), epoch); !strings.HasSuffix(reply.String(), " 2]") {
		t.Errorf("got %v", reply)
	}
}

// A connection lets later writes follow at once, unless it knows that this one may take the way through a runner.
func TestASettleNeedsNoRunnerAndIsNotOvertaken(t *testing.T) {
	m := NewMachine(worldConfig)
	for _, line := range []string{"settle k h 1", "multi incrby k 1; settle k h 1"} {
		if c := parse(line); m.finder.Find(nil, c, epoch).HasRepeat() || c.MayBeOvertaken() {
			t.Errorf("%s may be overtaken: %v", line, c.MayBeOvertaken())
		}
	}
}

func TestSettlesThatAConnectionJoinsCloseTheirNames(t *testing.T) {
	m, line := NewMachine(worldConfig), "multi set k 1000"
	for i := range 100 {
		line += fmt.Sprint("; settle k h", i, " 0; incrby k 1")
	}
	apply(m, parse(line), epoch)
	if err := errUnlessReplyBegins(m, "reserve k h99 5 1000", epoch, "ERR"); err != nil {
		t.Error(err)
	}
}
