package quota

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/deadlines"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/room"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/store"
)

// Each history runs beside keys that have used up the margin for growth too. What it leaves must all go through the admission.
func TestAFullStoreIsEmptiedOfAnyHistory(t *testing.T) {
	t.Parallel()
	l := newLanes(leastConfig)
	for i := 0; room.LeastRefused(&l.m.store.Limits, l.m.store.RecordsFootprint()) > store.NeedSmallGrowth; i++ {
		apply(l.m, parse(fmt.Sprintf("set ballast%0500d 1", i)), epoch)
	}
	ballast, nowMs, removed := l.m.store.Records(), int64(0), map[command.Kind]int{}
	for seed := range worldSeeds(150) {
		w := newBatchedWorld(seed)
		w.nowMs, w.batchStamp = nowMs, at(nowMs)
		var history []command.Command
		for range 150 {
			e := w.event()
			if e.command != nil {
				if e.command = unnumbered(e.command); e.command.CopiesPlan() { // a group keeps a plan's deletion for good
					continue
				}
				history = slices.AppendSeq(history, e.command.Parts())
			}
			e.applyTo(l.m)
		}
		l.now = at(w.nowMs)
		for c := range removals(l.m, w.world, history, l.now) {
			d := l.offer(0, c)
			if l.land(); d.Refusal != nil || d.Propose == nil {
				t.Fatalf("seed %d: %v gets %v", seed, c, d.Refusal)
			}
			removed[c.Kind()]++
		}
		nowMs = w.nowMs + 120_000 // by when the tombstones and the marks of WATCH have ended
		l.m.Barrier(at(nowMs))
		if l.m.SweepAll(); l.m.store.Records() != ballast || l.m.store.Deadlines.Usage() != (deadlines.Usage{}) {
			left := slices.DeleteFunc(entries(stateOf(l.m)), func(e string) bool { return len(e) > 500 })
			t.Fatalf("seed %d: %+v is left, and %v", seed, l.m.store.Deadlines.Usage(), left)
		}
	}
	if len(removed) != 6 {
		t.Errorf("only these were sent: %v", removed)
	}
}

// removals yields the closes of some open holds, and then what a purge and a flush send. Each must run before the next is asked for.
func removals(m *Machine, w *world, history []command.Command, now command.Time) func(func(command.Command) bool) {
	return func(yield func(command.Command) bool) {
		for _, c := range history {
			if c.JointKind() == command.KindHold && w.IntN(2) == 0 && m.hasOpenHold(c, now) && !yield(closeOf(c)) {
				return
			}
		}
		for _, of := range []command.Listed{command.Holds, command.IDs, command.Books, command.Plans} {
			l := command.Listing{Of: of, Count: 1 << 20}
			for _, item := range allListed(m, l, now) {
				removal := l.Removal(item)
				if of == command.Holds && m.finder.Find(nil, removal, now).Lacks() { // no settle finds it
					removal = command.ReleaseOf(item)
				}
				if !yield(removal) {
					return
				}
			}
		}
		for _, c := range history {
			for op := range c.Ops() {
				if !op.Kind.NamesID() && m.store.ValueOf(op.Key).Kind != record.KindNothing && !yield(command.Op{Kind: command.KindDel, Key: op.Key}.Append(nil)) {
					return
				}
			}
		}
	}
}

func (m *Machine) hasOpenHold(hold command.Command, now command.Time) bool {
	p := m.store.Lookahead.DecodeAlone(hold).Parts
	return m.finder.FindOpenHold(record.DecodeRemembered(m.store.Get(m.store.Lookahead.KeyOf(&p[0].Op))), p[1].Bytes, now)
}

func closeOf(hold command.Command) command.Command {
	p := hold.Decoded().Parts
	j := command.Joint{Kind: command.KindClose, Name: p[0].Key, LifeMs: command.ReceiptLifeMs}
	c := j.AppendHead(nil, int(p[1].Count))
	for op := range p.Ops {
		c = j.AppendCheck(c, *op)
	}
	return c
}

func allListed(m *Machine, l command.Listing, now command.Time) (all [][]byte) {
	for more := true; more; more = l.Cursor != 0 {
		var items [][]byte
		l.Cursor, items = m.Browser.List(l, now)
		all = append(all, items...)
	}
	return all
}
