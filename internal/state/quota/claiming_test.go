package quota

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/claim"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/changes"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/price"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

// strand has a proposer admit a command, and then cuts it off.
func (l *lanes) strand(t *testing.T, lane int, c command.Command) {
	t.Helper()
	if d := l.offerPatiently(lane, c); d.Refusal != nil {
		t.Fatalf("the command to be stranded gets %v", d.Refusal)
	}
	l.cutOff = append(l.cutOff, lane)
}

// fill makes keys at the first proposer until one is refused, and returns how.
func (l *lanes) fill(prefix string) (refusal command.Reply) {
	for i := 0; ; i++ {
		if reply := l.do(grabs["keys"](l.m, prefix, i)); reply.Code() != 0 {
			return reply
		}
	}
}

func (l *lanes) reconnect() (last command.Reply) {
	l.cutOff = nil
	return l.land()
}

func (l *lanes) passTime(span command.Time) {
	l.now += span
	l.m.Barrier(l.now)
}

// restart loads the state from a snapshot, and gives one proposer a new admission.
func (l *lanes) restart(t *testing.T, lane int) {
	saved, tenants := snapshot(l.m), l.m.store.Census.Ledger.Set
	l.m = NewMachine(l.m.store.Config)
	l.m.SetTenants(tenants)
	load(t, l.m, saved)
	l.admissions[lane] = l.m.NewAdmission(lane, len(l.admissions))
	l.flying = slices.DeleteFunc(l.flying, func(p proposed) bool { return p.lane == lane })
}

func (l *lanes) expectFullShare(t *testing.T) {
	t.Helper()
	refusal := l.fill("a:last:")
	sweepAll(l.m)
	if used := l.usedBytes(0); refusal.Code() != command.CodeOOM || used < testShareBytes-100 || used > claim.Ceiling(testShareBytes) {
		t.Errorf("with %d bytes of %d, the tenant gets %v", used, testShareBytes, refusal)
	}
}

func TestAProposerThatWasNeverHeardCannotPassAShare(t *testing.T) {
	l := newTenantsLanes(sharing(testShareBytes, "a:"))
	l.strand(t, 1, manyKeys("a:late:", 400))
	l.restart(t, 0)
	if refusal := l.fill("a:"); !refusal.IsHurried() {
		t.Errorf("beside the claim, the tenant gets %v", refusal)
	}
	if reply := l.reconnect(); reply.Code() != 0 {
		t.Errorf("the stranded command gets %v", reply)
	}
	l.expectFullShare(t)
}

func TestACommandThatOutlastsItsClaimDoesNothing(t *testing.T) {
	l := newTenantsLanes(sharing(testShareBytes, "a:"))
	l.strand(t, 1, manyKeys("a:late:", 400))
	l.passTime(6 * command.Second)
	l.expectFullShare(t)
	if reply := l.reconnect(); !reply.IsHurried() {
		t.Errorf("the stranded command gets %v", reply)
	}
	l.expectFullShare(t)
}

func TestAProposerThatRestartsGivesItsClaimsBack(t *testing.T) {
	l := newTenantsLanes(sharing(testShareBytes, "a:"))
	l.strand(t, 1, manyKeys("a:late:", 900))
	l.restart(t, 1)
	l.reconnect()
	l.expectFullShare(t)
}

func TestAStrandedCommandDoesNotBringBackKeysWhoseRoomWasTaken(t *testing.T) {
	ends := map[string]func(l *lanes, key string){
		"deleted": func(l *lanes, key string) { l.do(parse("del " + key)) },
		"expired": func(l *lanes, key string) { l.do(parse("expire " + key + " 1")) },
	}
	for name, end := range ends {
		t.Run(name, func(t *testing.T) {
			const count = 900
			l := newTenantsLanes(sharing(testShareBytes, "a:"))
			l.do(manyKeys("a:old:", count))
			l.fill("a:")
			l.passTime(3 * command.Second)
			l.strand(t, 1, manyKeys("a:old:", count))
			for i := range count {
				if d := l.offer(1, parse(fmt.Sprint("add a:old:", i, " 1"))); d.Refusal != nil {
					t.Fatalf("a key that exists gets %v", d.Refusal)
				}
			}
			for i := range count {
				end(l, fmt.Sprint("a:old:", i))
			}
			l.passTime(10 * command.Millisecond)
			sweepAll(l.m)
			l.fill("a:new:")
			l.reconnect()
			l.expectFullShare(t)
		})
	}
}

func TestAnAddAtTheLimitCommutesUnlessItReliesOnItsKey(t *testing.T) {
	l := newTenantsLanes(sharing(testShareBytes, "a:"))
	l.fill("a:")
	modes := map[bool]int{}
	for range 100 {
		proposed := l.offer(1, parse("add a:0 1")).Propose
		relies := false
		if proposed.Kind() == command.KindConditional {
			conditions, _ := claim.Unwrap(proposed)
			relies = conditions.Relies()
		}
		if modes[relies]++; relies != (claim.Bare(proposed).Mode() == command.ModeWrite) {
			t.Fatalf("%v relies on its key: %v", claim.Bare(proposed), relies)
		}
	}
	if l.land(); modes[true] == 0 || modes[false] == 0 || l.do(parse("get a:0")).String() != `"101"` {
		t.Errorf("%v rely on their key, which has %v", modes, l.do(parse("get a:0")))
	}
}

// A proposer sets room aside for commands that it has not looked up, though their keys exist.
func TestTrafficOnOldKeysDoesNotCrowdOutANewOne(t *testing.T) {
	l := newTenantsLanes(sharing(testShareBytes, "a:"))
	l.do(parse("set a:old 1"))
	for round := range 5 {
		for range 400 {
			if d := l.offer(0, parse("add a:old 1")); d.Refusal != nil {
				t.Fatalf("an old key gets %v", d.Refusal)
			}
		}
		if d := l.offer(0, parse(fmt.Sprint("add a:", round, " 1"))); d.Refusal != nil {
			t.Errorf("a new key gets %v", d.Refusal)
		}
		l.land()
	}
}

func TestClaimsAreSavedAndCopiedUntilTheyEnd(t *testing.T) {
	l := newTenantsLanes(sharing(testShareBytes, "a:"))
	l.strand(t, 3, manyKeys("a:late:", 400))
	listed := func(entries []byte) (count int) {
		if err := entry.Read(entries, func(e *entry.Entry) error { count += int(record.OneIf(e.Kind == record.KindClaims)); return nil }); err != nil {
			t.Fatal(err)
		}
		return count
	}
	changed := 0
	for _, block := range l.m.TakeChanges().Blocks {
		for len(block) > 0 {
			_, name, value, rest := changes.Cut(block)
			changed, block = changed+listed(entry.FilterForChanges(l.m.Moment()).Append(nil, name, value)), rest
		}
	}
	before := l.m.store.Claims
	if l.restart(t, 0); changed != 1 || l.m.store.Claims.Checks != before.Checks || l.m.store.Claims.Footprint != before.Footprint {
		t.Errorf("%d lists are among the changes, and %+v was loaded as %+v", changed, before, l.m.store.Claims)
	}
	if l.passTime(6 * command.Second); l.m.store.Claims.Lists != (claim.Board{}) || l.m.store.Claims.Footprint != (price.Footprint{}) {
		t.Errorf("%+v is left", l.m.store.Claims)
	}
}

func TestDamagedClaimsAreNoticed(t *testing.T) {
	l := newTenantsLanes(sharing(testShareBytes, "a:"))
	l.strand(t, 3, manyKeys("a:late:", 400))
	l.m.store.Claims.Lists[3].Claims[9] ^= 1
	if l.m.Guard(func() { l.m.Barrier(l.now) }) == nil {
		t.Error("a barrier passes")
	}
}
