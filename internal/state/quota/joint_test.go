package quota

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/money"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

// jointOf makes a TH.HOLD or a TH.CLOSE of debits, takes and windows.
func jointOf(kind command.Kind, name string, lifeMs int64, checks ...command.Command) command.Command {
	j := command.Joint{Kind: kind, Name: []byte(name), LifeMs: lifeMs}
	checks = withSourcesApart(checks)
	c := j.AppendHead(nil, len(checks))
	for _, check := range checks {
		op, _ := check.Op()
		c = j.AppendCheck(c, op)
	}
	return c
}

func TestALateCopyOfAJointHoldIsJudgedAsOfItsArrival(t *testing.T) {
	m := NewMachine(capacity.Config{Chunks: 1})
	for _, step := range []struct {
		arrivalMs, atMs int64
		line, want      string
	}{
		{0, 0, "set b 100", "OK"},
		{10, 10, "hold r 1000 debit b 60", "[1 [1 40]]"},
		{1, 900, "hold r 1000 debit b 60", "[1 [1 40]]"},
		{0, 1899, "strict get b", `"40"`}, // the copy has taken no more, and may have been a renewal
		{0, 1900, "strict get b", `"100"`},
		{2020, 2020, "close r 30000 debit b 5", "[0 [1 95]]"},
		{32019, 36000, "close r 30000 debit b 5", "[0 [1 95]]"},
		{32019, 36000, "hold r 1000 debit b 60", "ERR " + money.TextNameTaken},
		{32019, 38000, "close r 30000 debit b 5", command.HeldUp.String()},
		{32019, 38000, "hold r 9000 window w 1 5 1000", command.HeldUp.String()},
	} {
		c := parse(step.line)
		c.SetArrival(at(step.arrivalMs))
		m.Barrier(at(step.atMs))
		sweepAll(m)
		if got := apply(m, c, at(step.atMs)).String(); got != step.want {
			t.Errorf("%+v gets %s", step, got)
		}
	}
}

func TestTheLongestReceiptFitsInItsHoldsRecord(t *testing.T) {
	fromFormat8(t, func(t *testing.T, f format.Number) {
		for _, check := range []string{"debit k%d %d", "take k%d %d 9223372036854775807 3162240000000", "window k%d %d 9223372036854775807 3162240000000"} {
			for _, checks := range []int{1, command.MaxChecks} {
				m := NewMachine(capacity.Config{Chunks: 1})
				m.SetFormat(f)
				recordBytes := func(kind command.Kind, amount int64) int64 {
					var parts []command.Command
					for i := range checks {
						parts = append(parts, parse(fmt.Sprintf(check, i, amount)))
					}
					if reply := apply(m, jointOf(kind, "r", 1000, parts...), epoch); reply.Code() != 0 {
						t.Fatal(reply)
					}
					return m.store.Usage(record.SpaceOnce).ValueBytes
				}
				if open, closed := recordBytes(command.KindHold, 0), recordBytes(command.KindClose, math.MaxInt64/2); closed > open {
					t.Errorf("with %d of %q, the hold takes %d bytes and its receipt %d", checks, check, open, closed)
				}
			}
		}
	})
}

func TestOpenHoldsAreRaisedAndClosedWhereNothingNewIsTaken(t *testing.T) {
	t.Parallel()
	for room, l := range map[string]*lanes{"store": newLanes(leastConfig), "share": newTenantsLanes(sharing(testShareBytes, "a:"))} {
		call := func(verb string, i, amount int) command.Command {
			return parse(fmt.Sprintf("%s a:%0100d 999999 debit a:budget %d, take a:tokens %[3]d 99999999 1, window a:usage %[3]d 99999999 99999999", verb, i, amount))
		}
		l.do(parse("set a:budget 99999999"))
		open := 0
		for l.do(call("hold", open, 5)).Code() == 0 {
			open++
		}
		l.now += command.Second // the bucket ends, and another key takes its room
		l.m.Barrier(l.now)
		l.m.SweepAll()
		l.grab("keys", "a:", new(int))
		if reply := l.do(call("hold", open, 5)); open < 100 || reply.Code() != command.CodeOOM {
			t.Fatalf("after %d holds in a %s, one more gets %v", open, room, reply)
		}
		for i := range open {
			for _, c := range []command.Command{call("hold", i, 9), call("close", i, 7)} {
				if reply := l.do(c); reply.Code() != 0 {
					t.Fatalf("in a full %s, %v gets %v", room, c, reply)
				}
			}
		}
		if got, want := l.do(parse("debit a:budget 0")).String(), fmt.Sprintf("[1 %d]", 99999999-7*open); got != want {
			t.Errorf("in a full %s, the budget is %s and not %s", room, got, want)
		}
	}
}

func TestTheLongestLivesOfAJointHoldAndItsReceipt(t *testing.T) {
	m := NewMachine(capacity.Config{Chunks: 1, MaxIDLife: time.Second, MaxHoldLife: time.Minute})
	for line, want := range map[string]bool{
		"hold r 60000 debit b 1": true, "hold r 60001 window w 1 5 1000": false,
		"close r 30000 debit b 1": true, "close r 30001 debit b 1": false,
	} {
		if admits(m, parse(line)) != want {
			t.Errorf("%s is admitted: %v", line, !want)
		}
	}
	const want = "ERR KEEP (keep_ms) is longer than this cluster allows: a receipt lives at most 30000 ms (--max-id-life)"
	if got := newLanes(m.store.Config).do(parse("close r 30001 debit b 1")); got.String() != want || !got.BreaksRule() {
		t.Errorf("a receipt that is kept too long gets %v", got)
	}
}

// With closes for nothing and no other spending, a balance ends where it began, whatever names and amounts a spender tries.
func TestASpenderCannotRaiseABudget(t *testing.T) {
	for seed := range uint64(2000) {
		w, m := newWorld(seed), NewMachine(worldConfig)
		apply(m, parse("set b 20"), epoch)
		for range 30 {
			w.nowMs += pick[int64](w, 0, 0, 1, 3, 3, 20_000)
			line := pick(w, "hold %s %d debit b %d", "hold %s %d debit b %d", "close %[1]s %[2]d debit b 0", "reserve b %s %[3]d %[2]d", "settle b %[1]s 0", "forget %[1]s")
			apply(m, parse(fmt.Sprintf(line, pick(w, "x", "y"), w.ttlMs(), w.IntN(15))), w.stamp())
			if w.IntN(5) == 0 {
				m.Barrier(w.stamp())
			}
		}
		if got := apply(m, parse("strict get b"), at(w.nowMs+1000)).String(); got != `"20"` {
			t.Fatalf("seed %d: a budget of 20 has become %s", seed, got)
		}
	}
}
