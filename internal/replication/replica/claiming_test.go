package replica

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/tenant"
)

// strand cuts a replica off just after it has proposed a large command.
func (s *smallShares) strand(replica, keys int) {
	path := s.nodes[replica].path
	s.send(replica, "large", 0, manyKeys(fmt.Sprintf("a:large:%d:", replica), keys))
	for path.Backlog().Batches == 0 {
		if s.step(); s.unanswered == 0 {
			s.Fatalf("the command to be stranded got %v", s.replies)
		}
	}
	s.cutOff = append(s.cutOff, replica)
}

func (s *smallShares) expectFullShare(through int) {
	s.Helper()
	if got := s.fill(through); got != "small OOM" {
		s.Errorf("with %d bytes used, the tenant gets %s", s.usedBytes(through), got)
	}
	s.wait(10 * time.Millisecond)
	if used := s.usedBytes(through); used > 68*kib || used < 63*kib {
		s.Errorf("the tenant has %d bytes", used)
	}
}

func TestATenantGetsAllOfItsShareThroughAnyReplicaBesideTheOthersClaims(t *testing.T) {
	t.Parallel()
	s := newSmallShares(t)
	for replica := range s.nodes {
		s.send(replica, "warm", 0, manyKeys(fmt.Sprintf("a:warm:%d:", replica), 10))
	}
	s.wait(20 * time.Millisecond)
	if reply := s.ask(3, manyKeys("a:large:", 700)); reply != "OK" {
		t.Errorf("a command that takes most of what is left gets %s", reply)
	}
	s.expectFullShare(1)
}

func TestAStrandedCommandThatTakesMostOfAShareFindsItsRoom(t *testing.T) {
	t.Parallel()
	s := newSmallShares(t)
	s.strand(3, 700)
	if got := s.fill(0); got != "small TRYAGAIN" {
		t.Errorf("with %d bytes used, the others say %s", s.usedBytes(0), got)
	}
	s.reconnect()
	if s.wait(time.Second); !slices.Contains(s.replies, "large OK") {
		t.Errorf("the replies are %q", s.replies)
	}
	s.expectFullShare(0)
}

// Only a bare majority is left, and the two others have claims.
func TestTheRoomOfReplicasThatAreCutOffIsKeptUntilTheirClaimsEnd(t *testing.T) {
	t.Parallel()
	for away, refusal := range map[time.Duration]string{time.Second: "small TRYAGAIN", 7 * time.Second: "small OOM"} {
		t.Run(fmt.Sprint(away), func(t *testing.T) {
			t.Parallel()
			s := newSmallShares(t)
			s.send(3, "warm", 0, manyKeys("a:warm:3:", 10))
			s.send(4, "warm", 0, manyKeys("a:warm:4:", 10))
			s.wait(20 * time.Millisecond)
			s.cutOff = []int{3, 4}
			for _, replica := range s.cutOff {
				s.send(replica, "large", 0, manyKeys(fmt.Sprintf("a:large:%d:", replica), 60))
			}
			if s.wait(away); s.nodes[3].path.Backlog().Batches == 0 || s.nodes[4].path.Backlog().Batches == 0 {
				t.Fatal("no command is held up")
			}
			if got := s.fill(0); got != refusal {
				t.Errorf("with %d bytes used, the others say %s", s.usedBytes(0), got)
			}
			s.reconnect()
			s.wait(2 * time.Second)
			s.expectFullShare(0)
		})
	}
}

func TestAShareHoldsWhileAReplicaWithAClaimLags(t *testing.T) {
	t.Parallel()
	s := newSmallShares(t)
	s.lag = 600 * time.Millisecond
	s.wait(2 * time.Second)
	s.send(4, "large", 5*time.Second, manyKeys("a:large:", 150))
	for until := s.now + 3*time.Second; s.now < until; s.step() {
		if s.unanswered < 4 && s.usedBytes(0) < 40*kib {
			s.send(0, "small", 0, manyKeys(fmt.Sprintf("a:%d:", s.now), 2))
		}
	}
	if !slices.Contains(s.replies, "large OK") {
		t.Errorf("the replica that lags has answered none of %q", slices.Compact(s.replies))
	}
	s.wait(7 * time.Second)
	s.expectFullShare(0)
}

// After its first burst, a tenant's new keys take no longer than those of no tenant.
func TestOrdinaryWritesDoNotWaitForAClaim(t *testing.T) {
	t.Parallel()
	s := newSmallShares(t)
	s.setShare(4 * mib)
	burst := func(prefix string, round int) (took time.Duration) {
		began := s.now
		if reply := s.ask(2, manyKeys(fmt.Sprintf("%s%d:", prefix, round), 500)); reply != "OK" {
			t.Fatalf("burst %d gets %s", round, reply)
		}
		took = s.now - began
		s.wait(300 * time.Millisecond)
		return took
	}
	s.wait(10 * time.Millisecond)
	if first, free := burst("a:", 0), burst("nobody:", 0); first <= free {
		t.Fatalf("the first burst took %v, so it needed no claim", first)
	}
	for round := 1; round < 25; round++ { // for longer than one list of claims lasts
		if took, free := burst("a:", round), burst("nobody:", round); took > free+200*time.Microsecond {
			t.Errorf("burst %d took %v, and %v without a share", round, took, free)
		}
	}
}

func TestAPipelineOfNewKeysIsTakenWhole(t *testing.T) {
	t.Parallel()
	s := newSmallShares(t)
	var pipeline []command.Command
	for i := range 800 {
		pipeline = append(pipeline, manyKeys(fmt.Sprintf("a:%d:", i), 1))
	}
	s.send(1, "new", 0, pipeline...)
	if got := s.finish(); strings.Count(got, "OK") != len(pipeline) {
		t.Errorf("got %q", slices.Compact(s.replies))
	}
}

func TestManyTenantsBurstAtOnceWithFewLists(t *testing.T) {
	t.Parallel()
	const count = 500
	var all []tenant.Tenant
	for i := range count {
		all = append(all, tenant.Tenant{Name: fmt.Sprint(i), Prefixes: []string{fmt.Sprint(i, ":")}, ShareBytes: 64 * kib})
	}
	tenants, err := tenant.NewSet(all)
	s := &smallShares{lockstep: newLockstep(t, 3, tenants)}
	s.check(err)
	s.wait(100 * time.Millisecond)
	for i := range count {
		for replica := range s.nodes {
			s.send(replica, "burst", 0, manyKeys(fmt.Sprintf("%d:%d:", i, replica), 30))
		}
	}
	got := s.finish()
	if lists := s.nodes[0].shared.Totals.Applied - 3*count; strings.Count(got, "OK") != 3*count || lists > count/2 {
		t.Errorf("with %d lists of claims, the replies are %q", lists, slices.Compact(s.replies))
	}
}

func TestAnIdleTenantLeavesNoClaims(t *testing.T) {
	t.Parallel()
	s := newSmallShares(t)
	s.ask(1, manyKeys("a:", 100))
	s.wait(3 * time.Second)
	applied := s.nodes[0].shared.Totals.Applied
	s.wait(3 * time.Second)
	if n := s.nodes[1]; n.shared.Totals.Applied != applied || n.path.Admission().MayClaim(n.executor.Summary()) {
		t.Errorf("%d more commands were applied", n.shared.Totals.Applied-applied)
	}
}

func TestATenantIsServedThroughTheActivation(t *testing.T) {
	t.Parallel()
	s := newSmallSharesIn(t, format.Ten)
	s.setShare(4 * mib)
	s.wait(10 * time.Millisecond)
	activation := &Activation{Format: format.Eleven}
	for round := range 300 {
		if reply := s.ask(round%5, manyKeys(fmt.Sprintf("a:%d:", round), 20)); reply != "OK" {
			t.Fatalf("round %d gets %s", round, reply)
		}
		if s.wait(5 * time.Millisecond); round > 20 {
			_ = activation.Advance(s.nodes[0]) // it is asked until it is in force
		}
	}
	if f := s.nodes[4].executor.Summary().Format; f != format.Eleven {
		t.Errorf("format %d is in force", f)
	}
}
