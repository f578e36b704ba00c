package quota

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/claim"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

func TestASettleOfNothingIsAnsweredWhereItsTombstoneHasNoRoom(t *testing.T) {
	m, settle := NewMachine(smallConfig), parse("settle k never 0")
	admit := func(c []byte) Decision {
		a := m.NewAdmission(0, 1)
		a.Begin(new(Allotment), epoch, m.Summary())
		a.Consult(m)
		return a.Admit(command.Command(c).Decoded())
	}
	for i := 0; admit(settle).Propose != nil; i++ {
		apply(m, parse(fmt.Sprint("settle k ", i, " 0")), epoch)
		if i > 1e5 || !m.Footprint().within(m.config.bounds()) {
			t.Fatalf("%d settles are still admitted, and take %v", i, m.Footprint())
		}
	}
	if refusal := admit(settle).Refusal; !refusal.NeedsRunner() {
		t.Fatalf("it gets %v", refusal)
	}
	before := m.Footprint()
	d := draftOf(m, epoch, settle)
	d.Start(ReadsOf(settle), 0)
	d.SpareTombstones()
	reply := d.Apply(nil, settle)
	commit, _ := d.Commit(nil, settle, reply)
	if admit(commit).Propose == nil || apply(m, commit, epoch).NeedsRunner() || reply.String() != "[0 0]" || m.Footprint() != before {
		t.Errorf("a runner answers %v, and the store goes from %v to %v", reply, before, m.Footprint())
	}
}

// Version 0.2 gave no number to a settle, or to a source of which nothing is asked.
func TestConditionsNumberTheRecordsAsFormat8Did(t *testing.T) {
	m := NewMachine(worldConfig)
	m.SetFormat(format.Eight)
	apply(m, parse("set k 1"), epoch)
	var conditions claim.Conditions
	conditions.Rely(0, keyMemoryBytes)
	if reply := apply(m, conditions.Wrap(nil, parse("multi settle j h 0; spend 0 i j; incrby k 1")), epoch); !strings.HasSuffix(reply.String(), " 2]") {
		t.Errorf("got %v", reply)
	}
}

// A connection lets later writes follow at once, unless it knows that this one may take the way through a runner.
func TestASettleThatGoesToARunnerIsKnownToBeOvertaken(t *testing.T) {
	m := NewMachine(worldConfig)
	for _, line := range []string{"settle k h 1", "multi incrby k 1; settle k h 1"} {
		if c := parse(line); m.Find(nil, c, epoch).hasRepeat() != c.MayBeOvertaken() {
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
