package quota

import (
	"errors"
	"fmt"
	"math"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// A replica of the earlier release may propose another copy, as it was sent.
func TestWrappedSetsAreTheSameCommandToTheirSession(t *testing.T) {
	for _, line := range []string{"set k 5", "set k 5 9000", "mset j 1, k 5", "multi set k 5", "multi set j 1; mset i 2, k 5"} {
		m, plain := NewMachine(worldConfig), NewMachine(worldConfig)
		m.SetFormat(format.Eight)
		apply(m, parse("plan set p 99 0 month1"), epoch)
		sent, a := parse("strict 0#1/0 "+line), m.NewAdmission(0, 1)
		wrapped := sent.Decoded()
		a.Begin(new(Allotment), epoch, m.Summary())
		a.WrapSets(wrapped)
		if _, err := wrapped.Command.ValidTouches(nil); err != nil || !wrapped.Command.IsCommit() {
			t.Fatalf("%s is logged as %v: %v", line, wrapped.Command, err)
		}
		want := apply(plain, sent, at(1)).String()
		first := apply(m, wrapped.Command, at(1)).String()
		apply(m, parse("incrby k 1"), at(2))
		if again := apply(m, sent, at(3)).String(); first != want || again != want {
			t.Errorf("%s gets %s and then %s, and not %s", line, first, again, want)
		}
		apply(plain, parse("incrby k 1"), at(2))
		if got, want := apply(m, parse("multi get k; pttl k"), at(4)).String(), apply(plain, parse("multi get k; pttl k"), at(4)).String(); got != want {
			t.Errorf("%s leaves %s, and not %s", line, got, want)
		}
	}
}

// A connection lets later writes follow at once, unless it knows that this one may take the way through a runner.
func TestASetThatGoesToARunnerIsKnownToBeOvertaken(t *testing.T) {
	m := NewMachine(worldConfig)
	m.SetFormat(format.Eight)
	apply(m, parse("plan set p 99 0 month1"), epoch)
	for line, want := range map[string]bool{
		"set k 5": false, "set k 5 nx": false, "multi set k 5 nx; incrby k 1": false, "multi set j 1; set k 5": false,
		"set k 5 xx": true, "set k 5 get": true, "once id 99 set k 5": true, "multi set k 5; incrby k 1": true,
	} {
		a, c := m.NewAdmission(0, 1), parse(line).Decoded()
		a.Begin(new(Allotment), epoch, m.Summary())
		a.WrapSets(c)
		if runs, known := a.Admit(c).Refusal.NeedsRunner(), parse(line).MayBeOvertaken(); runs != want || known != want {
			t.Errorf("%s goes to a runner: %v, and may be overtaken: %v", line, runs, known)
		}
	}
}

func TestATransactionThatTakesAStepAnywayIsLoggedAsItIs(t *testing.T) {
	for _, line := range []string{"multi set k 100; expire k 9000", "multi del other; set k 100", "multi del k; hold c 9000 spend 9 k=p; set k 100"} {
		m := NewMachine(worldConfig)
		m.SetFormat(format.Eight)
		m.ReportStrays(func([]byte) { t.Errorf("%s makes a stray", line) })
		apply(m, parse("plan set p 99 0 month1"), epoch)
		d := decide(m.NewAdmission(0, 1), m, parse(line), new(Allotment), epoch)
		if string(d.Propose) != string(parse(line)) {
			t.Fatalf("%s: %+v", line, d)
		}
		apply(m, parse("hold a 9000 spend 50 k=p"), at(1))
		apply(m, d.Propose, at(1))
		apply(m, parse("hold b 9000 debit k 5"), at(1))
	}
}

// A command that gets no steps goes to a runner.
func TestATransactionThatIsTooSmallForStepsFitsInACommit(t *testing.T) {
	m := machineIn(format.Eight)
	apply(m, parse("plan set p 99 0 month1"), epoch)
	for _, part := range []string{"incrby %059d 1", "reserve %[1]028d %[1]028d 0 99", "once %[1]080d 99 spend 1 %[1]080d=p", "get %0500d"} {
		a, line := m.NewAdmission(0, 1), "0#1/0 multi set k 5"
		a.Begin(new(Allotment), epoch, m.Summary())
		var c command.Command
		for i := 0; a.StepsBefore(parse(line).Decoded(), math.MaxInt, math.MaxInt).Commands == nil; i++ {
			c, line = parse(line), line+"; "+fmt.Sprintf(part, i)
		}
		d := draftOf(m, epoch, c)
		var reply command.Reply
		for part := range c.Decoded().Body().Parts() {
			reply = d.Apply(reply, part)
		}
		if _, fits := d.Commit(nil, c, reply); !fits {
			t.Errorf("one of %q does not fit", part)
		}
	}
}

// Those are the lanes of five replicas with the least bounds.
func TestALargeTransactionWithSetsHasItsStepsInTheLeastBounds(t *testing.T) {
	m, line := machineIn(format.Eight), "multi incrby k 1"
	apply(m, parse("plan set p 99 0 month1"), epoch)
	for i := range 600 {
		line += fmt.Sprintf("; set %060d 1", i)
	}
	a, c := m.NewAdmission(0, 1), parse(line).Decoded()
	a.Begin(new(Allotment), epoch, m.Summary())
	if a.StepsBefore(c, 1<<20, 1<<20); a.Admit(c).Propose == nil {
		t.Error("it is not logged in larger bounds")
	}
	knownbug.Expect(t, "Until format 9 is activated, a tiny store can refuse a transaction of very many SETs.", `goes to a runner`, func() error {
		if a.StepsBefore(c, command.MaxCommandBytes, 160<<10); a.Admit(c).Refusal.NeedsRunner() {
			return errors.New("it goes to a runner, whose commit cannot hold it")
		}
		return nil
	})
}
