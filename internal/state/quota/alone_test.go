package quota

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/changes"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/deadlines"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

func TestEdgesOfACounterAreTheSameAloneAndInATransaction(t *testing.T) {
	key := []byte("k")
	edges := []int64{math.MinInt64, -5, -1, 0, 1, 5, 6, math.MaxInt64}
	run := func(balance int64, c command.Command, stamp command.Time) (reply command.Reply, state []byte) {
		m := NewMachine(capacity.Config{Chunks: 1})
		m.Apply([]command.Command{command.Op{Kind: command.KindSet, Key: key, N: balance}.Append(nil)}, epoch, nil)
		m.Apply([]command.Command{c}, stamp, func(_ int, r command.Reply) { reply = slices.Clone(r) })
		m.store.Hash(&m.store.PartKey, record.SpaceKeys, key)
		return reply, m.store.Get(&m.store.PartKey)
	}
	for _, kind := range []command.Kind{command.KindAdd, command.KindDebit} {
		for _, balance := range edges {
			for _, n := range edges {
				for _, stamp := range []command.Time{epoch - command.Second, epoch + command.Second} {
					op := command.Op{Kind: kind, Key: key, N: n}
					if op.Append(nil).Validate() != nil {
						continue
					}
					reply, state := run(balance, op.Append(nil).Strict(), stamp)
					wantReply, wantState := run(balance, op.Append(command.AppendGroup(nil, command.KindMulti, 1)), stamp)
					if _, wantReply, _ = wantReply.CutArray(); !bytes.Equal(reply, wantReply) || !bytes.Equal(state, wantState) {
						t.Errorf("%v of %d on %d: got %v and %x, want %v and %x", kind, n, balance, reply, state, wantReply, wantState)
					}
				}
			}
		}
	}
}

// chargeOrUpset draws a charge, or a command that makes its key unusual.
func (w *world) chargeOrUpset() (line string, isCharge bool) {
	counter := func() string { return pick(w, "a:c", "a:d", "b:c", "b:d") }
	amount := func() int64 { return pick[int64](w, 0, 1, 1, 1, 1, 2, 2, 3) }
	option := func() string { return pick(w, "", "", "", "", "", "", "", "", "force", "refund") }
	debit := func() string { return fmt.Sprintf("debit %s %d %s", counter(), amount(), option()) }
	rate := pick(w, "7 10", "7 10", "7 10", "7 10", "14 20", "3 10", "7 3", fmt.Sprint("1 ", int64(command.MaxPeriodMs)))
	switch w.IntN(10) {
	case 0, 1, 2:
		return fmt.Sprintf("take a:t %d %s %s %s", amount(), rate, pick(w, "", "", "4", "1000"), option()), true
	case 3, 4:
		return fmt.Sprintf("window a:w %d %s %s", amount(), rate, option()), true
	case 5:
		return debit(), true
	case 6, 7:
		return "all " + debit() + ", " + debit(), true
	case 8:
		return fmt.Sprintf("set %s %d %s", counter(), w.IntN(12), pick(w, "", "", "", "5")), false
	}
	key := pick(w, counter(), "a:t", "a:w")
	return pick(w, "del "+key, "del a:t", "watch "+key+" 1", "reserve "+counter()+" h 1 5", "hold j 5 take a:t 1 7 10"), false
}

// tracesOnKeys describes all that commands have done to keys since the last call.
func tracesOnKeys(m *Machine) string {
	text := fmt.Sprintln(m.store.Writes.Sum, m.store.FeedSize(), m.store.Feed.SavedBytes(), tallied(m.store.Config.Usage))
	for _, key := range []string{"a:c", "a:d", "b:c", "b:d", "a:t", "a:w"} {
		v := m.store.ValueOf([]byte(key))
		holds := v.Holds.Tree
		if v.Holds.Tree = (deadlines.Tree{}); v.Deadline() > m.store.Clock {
			text += fmt.Sprintln(key, v, holds.Latest)
		}
	}
	for _, block := range m.TakeChanges().Blocks {
		for len(block) > 0 {
			chunk, name, value, rest := changes.Cut(block)
			if block = rest; name[0] == byte(record.SpaceKeys) {
				text += fmt.Sprintf("%d %x\n", chunk, entry.FilterForChanges(m.Moment()).Append(nil, name, value))
			}
		}
	}
	return text
}

func TestAChargeLeavesTheSameAloneAndInATransaction(t *testing.T) {
	t.Parallel()
	for seed := range uint64(100) {
		config := capacity.Config{Chunks: 2, FeedBytes: 1 << 20, Usage: meterOf("a", "b")}
		alone := NewMachine(config)
		config.Usage = meterOf("a", "b")
		w, inside, now := newWorld(seed), NewMachine(config), epoch
		for step := range 200 {
			if now += pick(w, 0, 1, 333_333, command.Millisecond-now%command.Millisecond, 4*command.Millisecond); w.IntN(20) == 0 {
				alone.Barrier(now)
				inside.Barrier(now)
			}
			line, isCharge := w.chargeOrUpset()
			c, stamp := parse(line), now-pick(w, 0, 0, 0, 3*command.Millisecond)
			if c.Validate() != nil {
				continue
			}
			_, want, _ := apply(inside, groupOf(command.KindMulti, c), stamp).CutArray()
			if isCharge && w.IntN(4) == 0 {
				c = onceOf(fmt.Sprint(step), 60_000, c)
			} else if c.Mode() != command.ModeWrite {
				c = c.Strict()
			}
			got := apply(alone, c, stamp)
			alone.SweepAll()
			inside.SweepAll()
			if left, wantLeft := tracesOnKeys(alone), tracesOnKeys(inside); !bytes.Equal(got, want) || left != wantLeft {
				t.Fatalf("seed %d, step %d: %v got %v and left\n%swant %v and\n%s", seed, step, c, got, left, want, wantLeft)
			}
		}
	}
}

func TestACheckSeesTheChargesBeforeItOnItsKey(t *testing.T) {
	for _, check := range []string{"debit k 3", "take t 3 5 60000", "window w 3 5 60000", "slide s 3 5 60000"} {
		m := NewMachine(capacity.Config{Chunks: 1})
		apply(m, parse("set k 5"), epoch)
		for _, try := range []struct {
			checks  string
			granted int64
		}{{check + ", " + check, 0}, {check, 1}} {
			_, elements, _ := apply(m, parse("all "+try.checks), epoch).CutArray()
			if granted, _, _ := elements.CutInt(); granted != try.granted {
				t.Errorf("%s: got %v", try.checks, elements)
			}
		}
	}
}
