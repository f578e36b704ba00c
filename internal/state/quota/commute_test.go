package quota

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

// swap runs two commands in both orders after a random past, and says how the outcomes differ.
type swap struct {
	past, future []event
	a, b         event
}

func newSwap(seed uint64) swap {
	w := newWorld(seed)
	var s swap
	for range w.IntN(30) {
		s.past = append(s.past, w.event())
	}
	s.a = event{w.command(), w.stamp()}
	switch s.b = (event{w.command(), w.stamp()}); w.IntN(4) {
	case 0:
		s.b.command = s.a.command // the same command, through another replica
	case 1:
		s.a.command, s.b.command = w.number(w.op(command.KindAdd)), w.number(w.op(command.KindAdd))
	}
	for range w.IntN(4) {
		s.future = append(s.future, w.event())
	}
	for _, key := range []string{"a", "b"} { // no world sends this, since it is never stored or drafted
		s.future = append(s.future, event{parse("inspect " + key), w.stamp()})
	}
	return s
}

func (s swap) difference(t *testing.T) (difference string, replyA, replyB command.Reply) {
	one, other := NewMachine(worldConfig), NewMachine(worldConfig)
	for _, e := range s.past {
		e.applyTo(one)
		e.applyTo(other)
		other.Sweep() // only one of them ever reclaims anything
	}
	replyA, replyB = s.a.applyTo(one), s.b.applyTo(one)
	if b, a := s.b.applyTo(other), s.a.applyTo(other); !bytes.Equal(a, replyA) || !bytes.Equal(b, replyB) {
		return fmt.Sprintf("replies are %v and %v, or %v and %v", replyA, replyB, a, b), replyA, replyB
	}
	for _, e := range s.future {
		if x, y := e.applyTo(one), e.applyTo(other); !bytes.Equal(x, y) {
			return fmt.Sprintf("later, %v gives %v or %v", e.command, x, y), replyA, replyB
		}
	}
	if x, y := snapshot(one), snapshot(other); !slices.Equal(digests(t, x), digests(t, y)) {
		return fmt.Sprintf("the state is %v\nor %v", entries(x), entries(y)), replyA, replyB
	}
	return "", replyA, replyB
}

func shareAKey(a, b command.Command) bool { return command.ConflictOnAKey(a.Strict(), b) }

func TestCommandsDeclaredToCommuteDo(t *testing.T) {
	t.Parallel()
	reached := map[string]int{}
	for seed := range worldSeeds(*seeds) {
		s := newSwap(seed)
		a, b := s.a.command, s.b.command
		difference, replyA, replyB := s.difference(t)
		if command.Conflicts(a, b) != command.Conflicts(b, a) {
			t.Fatalf("seed %d: conflict is not symmetric between %v and %v", seed, a, b)
		}
		if command.ConflictOnAKey(a, b) { // a shared number alone matters only if fingerprints collide
			reached["a conflicting pair that does differ"] += int(record.OneIf(difference != ""))
			continue
		}
		if difference != "" {
			t.Fatalf("seed %d:\n%v at %d\n%v at %d\ndo not commute: %s", seed, a, s.a.stamp-epoch, b, s.b.stamp-epoch, difference)
		}
		numberA, _, numberedA := a.Numbering()
		numberB, _, numberedB := b.Numbering()
		oneSession := numberedA && numberedB && numberA.Session == numberB.Session
		for name, hit := range map[string]bool{
			"adds on one key":                      shareAKey(a, b) && a.Mode() == command.ModeAdd,
			"reads on one key":                     shareAKey(a, b) && a.Mode() == command.ModeRead,
			"adds on either side of a deadline":    shareAKey(a, b) && replyA.IsAgain() != replyB.IsAgain(),
			"copies on either side of a deadline":  oneSession && bytes.Equal(a, b) && replyA.IsAgain() != replyB.IsAgain(),
			"adds on the wrong kind of key":        shareAKey(a, b) && replyA.Code() == command.CodeWrongType,
			"one acknowledges the other":           oneSession && numberA.Number <= numberB.Acked,
			"one number on two commands":           oneSession && numberA.Number == numberB.Number && !shareAKey(a, b),
			"a session that refuses only one":      oneSession && (replyA.Code() == command.CodeSessionExpired) != (replyB.Code() == command.CodeSessionExpired),
			"a group against a write on other key": a.Kind().IsGroup() && b.Mode() == command.ModeWrite,
		} {
			reached[name] += int(record.OneIf(hit))
		}
	}
	for name, times := range reached {
		if t.Logf("%6d %s", times, name); times == 0 {
			t.Errorf("never reached: %s", name)
		}
	}
}

func TestWhatConflicts(t *testing.T) {
	session := command.NewSessionID(epoch, 1)
	for _, c := range []struct {
		a, b command.Command
		want bool
	}{
		{parse("add k 1"), parse("add k -1"), false},
		{parse("get k"), parse("mget j k"), false},
		{parse("ttl k"), parse("debit k 0"), false},
		{parse("debit k 1"), parse("debit j 1"), false},
		{command.AppendNumbered(nil, parse("add k 1"), session, 1, 0), command.AppendNumbered(nil, parse("add k 1"), session, 2, 1), false},
		{parse("once k 5 add j 1"), parse("get k"), false},
		{parse("add k 1"), parse("get k"), true},
		{parse("debit k 128"), parse("get k"), true},
		{parse("incrby k 1"), parse("incrby k 1"), true},
		{parse("add k 1").Strict(), parse("add k 1"), true},
		{command.AppendNumbered(nil, parse("add k 1").Strict(), session, 1, 0), parse("add k 1"), true},
		{parse("once id 5 add j 1"), parse("once id 5 add k 1"), true},
		{parse("once id 5 add k 1"), parse("add k 1"), true},
		{parse("all debit i 1, window k 1 5 10"), parse("exists k"), true},
	} {
		if got := command.Conflicts(c.a, c.b); got != c.want {
			t.Errorf("Conflicts(%v, %v) = %v", c.a, c.b, got)
		}
	}
}
