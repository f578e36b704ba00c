package order

import (
	"bytes"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// combine makes t stand for cmd as well, if it can. t is last in one of cmd's
// queues.
//
// Every command of a ticket arrived before it is sent, and is answered after.
// So they can all take effect at one moment, one right after the other.
func (g *Gate) combine(t *Ticket, tag uint64, cmd command.Command) bool {
	if t.released || t.mode == command.ModeWrite {
		return false
	}
	before := t.sliceBytes()
	if !t.repeatsRead(cmd) && !t.absorbAdd(cmd) {
		return false
	}
	t.tags = append(t.tags, tag)
	g.bytes += t.sliceBytes() - before
	return true
}

// repeatsRead reports that cmd is the same read, with nothing between them on any key.
func (t *Ticket) repeatsRead(cmd command.Command) bool {
	for i := range t.places {
		if t.places[i].behind != nil {
			return false
		}
	}
	return t.mode == command.ModeRead && bytes.Equal(t.cmd, cmd)
}

// absorbAdd adds cmd's amount to t's, if both are plain adds and the sum fits.
func (t *Ticket) absorbAdd(cmd command.Command) bool {
	if t.cmd.Kind() != command.KindAdd || cmd.Kind() != command.KindAdd || cmd.IsStrict() {
		return false
	}
	first, _ := t.cmd.Op()
	both, _ := cmd.Op()
	// The keys are compared because queues go by hash alone.
	if overflows(first.N, both.N) || !bytes.Equal(first.Key, both.Key) {
		return false
	}
	if len(t.amounts) == 0 {
		t.amounts = append(t.amounts, first.N)
	}
	t.amounts = append(t.amounts, both.N)
	both.N += first.N
	t.cmd = both.Append(t.cmd[:0])
	return true
}

func overflows(a, b int64) bool { return (a+b > a) != (b > 0) }
