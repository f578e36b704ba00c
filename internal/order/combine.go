package order

import (
	"bytes"
	"iter"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/quota"
)

// combine makes t stand for cmd as well, if it can. t is last in the queue of
// cmd's first key.
//
// Every command of a ticket arrived before it is sent, and is answered after.
// So they can all take effect at one moment, one right after the other.
func (g *Gate) combine(t *Ticket, tag uint64, cmd quota.Command) bool {
	if t.released {
		return false
	}
	before := t.sliceBytes()
	if !t.repeatsRead(cmd) && !t.absorbAdd(cmd) && !t.extendTransaction(cmd) {
		return false
	}
	t.tags = append(t.tags, tag)
	g.bytes += t.sliceBytes() - before
	return true
}

// repeatsRead reports that cmd is the same read, with nothing between them on any key.
func (t *Ticket) repeatsRead(cmd quota.Command) bool {
	for i := range t.places {
		if t.places[i].behind != nil {
			return false
		}
	}
	return t.mode == quota.ModeRead && bytes.Equal(t.cmd, cmd)
}

// absorbAdd adds cmd's amount to t's, if both are plain adds and the sum fits.
func (t *Ticket) absorbAdd(cmd quota.Command) bool {
	if t.mode != quota.ModeAdd || t.cmd.Kind() != quota.KindAdd || cmd.Kind() != quota.KindAdd || cmd.IsStrict() {
		return false
	}
	first, _ := t.cmd.Op()
	both, _ := cmd.Op()
	sum := first.N + both.N
	// The keys are compared because queues go by hash alone.
	if overflows := (sum > first.N) != (both.N > 0); overflows || !bytes.Equal(first.Key, both.Key) {
		return false
	}
	both.N = sum
	t.cmd = both.Append(t.cmd[:0])
	return true
}

// maxParts keeps a transaction's count in one byte, and its size far below a
// command's limit.
const maxParts = 48

// extendTransaction puts a single op behind t's, in one MULTI. That is only for
// a ticket that has to wait anyway, since a transaction commutes with nothing.
func (t *Ticket) extendTransaction(cmd quota.Command) bool {
	single := t.parts > 0 || t.cmd.Kind().IsOp()
	if t.ahead == 0 || !single || !cmd.Kind().IsOp() || t.parts == maxParts {
		return false
	}
	var head [2]byte
	if t.parts == 0 {
		t.cmd, t.parts, t.mode = slices.Insert(t.cmd, 0, head[:]...), 1, quota.ModeWrite
	}
	t.parts++
	copy(t.cmd, quota.AppendGroup(head[:0], quota.KindMulti, int(t.parts)))
	t.cmd = append(t.cmd, cmd...)
	return true
}

// Replies splits the backend's reply into one for each tag, oldest first.
func (t *Ticket) Replies(reply quota.Reply) iter.Seq2[uint64, quota.Reply] {
	return func(yield func(uint64, quota.Reply) bool) {
		// A refusal is the same for all. Otherwise the last tags have a part
		// each, and those before them share the first.
		part, rest, own := reply, quota.Reply(nil), 0
		if t.parts > 0 && reply.Code() == 0 {
			_, rest, _ = reply.Next()
			part, rest, _ = rest.Split()
			own = int(t.parts) - 1
		}
		for i, tag := range t.tags {
			if i >= len(t.tags)-own {
				part, rest, _ = rest.Split()
			}
			if !yield(tag, part) {
				return
			}
		}
	}
}
