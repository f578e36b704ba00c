//go:build !race

package agreement

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/claim"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/eval"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/price"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/txn"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

// logged is a command as the log has it, and the original's reply.
type logged struct {
	command command.Command
	timing  txn.Timing
	want    command.Reply
}

// settings change only at a barrier.
type settings struct {
	format    format.Number
	ownership *slot.Ownership
}

type barrier struct {
	stamp command.Time
	settings
}

func (b barrier) pass(m *quota.Machine) {
	m.Barrier(b.stamp)
	m.SetFormat(b.format)
	m.SetOwnership(b.ownership)
}

type client struct {
	id            command.SessionID
	number, acked uint64
}

func (w *world) number(c command.Command) command.Command {
	from := &w.clients[w.IntN(len(w.clients))]
	if w.IntN(40) == 0 {
		*from = client{id: command.NewSessionID(w.now, w.Uint64())}
	}
	from.number += among[uint64](w, 1, 1, 1, 1, 2, 11)
	from.acked = max(from.acked, from.number-min(1+w.Uint64N(20), from.number))
	switch {
	case w.IntN(30) == 0:
		return command.AppendWithdrawal(nil, from.id, from.number-min(w.Uint64N(3), from.number-from.acked-1), from.acked)
	case w.IntN(3) == 0 && c.MayBeChained():
		var after command.Predecessors
		if distance := w.Uint64N(3); distance > 0 && distance < from.number {
			after = after.Append(distance)
		}
		return command.AppendChained(nil, c, command.Numbering{Session: from.id, Number: from.number, Acked: from.acked}, after)
	case c.Mode() == command.ModeRead:
		return c
	}
	return command.AppendNumbered(nil, c, from.id, from.number, from.acked)
}

// withConditions relies on some of the command's records, as a proposer does in a nearly full share. They may be missing.
func (w *world) withConditions(c command.Command) command.Command {
	var conditions claim.Conditions
	if w.broad && w.IntN(4) > 0 {
		w.relyExactly(&conditions, c)
	} else if w.IntN(2) == 0 {
		conditions.Rely(w.IntN(3), among(w, 1, 1+w.Int64N(200), 1+w.Int64N(1000)))
	}
	conditions.Before, conditions.ClosesNames = among(w, 0, w.now+5*w.unit()), w.IntN(2) == 0
	return conditions.Wrap(nil, c)
}

// command returns the next one of the log.
func (w *world) command() command.Command {
	switch roll := w.IntN(100); {
	case roll < 15 && len(w.delayed) > 0:
		i := w.IntN(len(w.delayed))
		c := w.delayed[i]
		w.delayed = slices.Delete(w.delayed, i, i+1)
		return c
	case roll < 22 && len(w.sent) > 0:
		c := w.sent[len(w.sent)-1-w.IntN(min(len(w.sent), 8))]
		return among(w, c, c, c.Strict())
	case roll == 22:
		return command.ResizeFeed(w.config.FeedBytes + among[int64](w, 0, 1, 2048, 1<<16))
	case roll == 23:
		return (&claim.List{Proposer: w.IntN(2), Ends: w.now + command.Time(w.IntN(9)-2)*w.unit()}).Command()
	case roll == 24:
		return eval.Glance(w.Uint64(), w.batch.Stamp, eval.ReadsOf(w.opOf(command.KindGet, command.KindSettle, command.KindForget)), w.IntN(3))
	}
	c := w.proposal(w.request())
	if c == nil || new(command.Decoded).DecodeForLog(claim.Bare(c)) != nil {
		return w.command()
	}
	if w.IntN(6) == 0 {
		w.delayed = append(w.delayed, c)
		return w.command()
	}
	return c
}

// request is a valid command, as a replica gets it.
func (w *world) request() command.Command {
	c := w.valid()
	if w.accounts != nil && w.IntN(5) > 0 {
		c = w.onAccounts()
	} else if w.IntN(300) == 0 {
		c = w.longTransaction()
	} else if w.IntN(w.scripted) == 0 {
		c = w.call()
	}
	if c.Validate() != nil {
		return w.request()
	}
	c.SetDoubtfulArrival(w.stamp(), among(w, 0, 0, 0, time.Duration(w.unit())))
	if w.IntN(2) == 0 {
		c = w.number(c)
	}
	if w.IntN(16) == 0 && !c.HasCall() {
		c = c.Strict()
	}
	return c
}

// proposal is what a replica makes of a request. It may be nil.
func (w *world) proposal(c command.Command) command.Command {
	if c.HasCall() {
		c = w.runner.Commit(w.original, c, w.batch.Stamp)
	} else if w.sent = append(w.sent, c); w.IntN(5) == 0 && !c.Decoded().Parts[0].NeedsFormat10() {
		c = w.commitOf(c)
	}
	if c != nil && w.IntN(8) == 0 && !c.IsRead() {
		c = w.withConditions(c)
	}
	return c
}

// opening gives the keys some money, and makes the plans.
func (w *world) opening() (commands []command.Command) {
	for _, key := range w.keys[:w.IntN(len(w.keys)+1)] {
		commands = append(commands, command.Op{Kind: command.KindSet, Key: key, N: among[int64](w, 5, 50)}.Append(nil))
	}
	return append(commands, w.plan(), w.plan(), w.plan())
}

// run gives the original a command.
func (w *world) run(c command.Command) logged {
	l, before := logged{command: c, timing: w.batch}, w.original.ChangedBytes()
	w.original.Applier.ApplyBatches([]quota.Batch{{Commands: []command.Command{c}, Timing: l.timing, Reply: func(_ int, r command.Reply) { l.want = slices.Clone(r) }}})
	if added := w.original.ChangedBytes() - before; !c.Kind().IsUpkeep() && added > int64(price.MaxChangeBytes(claim.Bare(c).Decoded())) {
		panic(fmt.Sprintf("%v makes %d bytes of changes, which is more than it weighs", claim.Bare(c), added))
	}
	return l
}

// era makes the commands up to the next barrier, and runs them on the original.
func (w *world) era() (era []logged) {
	if w.IntN(8) == 0 {
		w.planless = among(w, 1, 2, 1000, 1000)
	}
	if w.large != nil && w.IntN(2) == 0 {
		era = w.flood()
	}
	for i := range w.crowd * w.IntN(among(w, 3, 12, 40)) {
		if i%w.crowd == 0 {
			w.now += w.unit() * command.Time(among(w, 0, 0, 0, 0, 0, 1, 1, 2))
		}
		if w.IntN(3) == 0 {
			w.batch = txn.Timing{Stamp: w.stamp()}
			if w.IntN(12) == 0 {
				w.batch.Delay = among(w, 40*command.Millisecond, 3*w.unit())
			}
		}
		if c := w.command(); w.avoids == nil || !w.avoids(c) {
			era = append(era, w.run(c))
		}
	}
	return era
}

// endEra passes a barrier at the original. That may activate a format, or take a step of a split.
func (w *world) endEra(mayChangeSettings bool) barrier {
	if w.IntN(10) == 0 {
		w.now += w.unit() * command.Time(among(w, 5, 12, 30))
	}
	switch s := &w.inForce; {
	case !mayChangeSettings:
	case w.IntN(80) == 0 && !s.ownership.Splitting():
		s.format = w.newest
	case w.splits && w.IntN(3) == 0:
		s.ownership = w.afterAStep(s.ownership)
	}
	b := barrier{w.stamp() - among(w, 0, 0, 0, 3*w.unit()), w.inForce}
	b.pass(w.original)
	return b
}

var nextVerb = map[slot.Stage]slot.Verb{
	slot.StageWhole: slot.VerbCount, slot.StageCounted: slot.VerbTry, slot.StageTried: slot.VerbPlan,
	slot.StagePlanned: slot.VerbCede, slot.StageCeded: slot.VerbRelease,
}

// afterAStep takes a split a step further, and may go on as its child.
func (w *world) afterAStep(o *slot.Ownership) *slot.Ownership {
	verb, unfinished := nextVerb[o.Stage()]
	if !unfinished {
		return o
	} else if verb == slot.VerbRelease && w.IntN(2) == 0 {
		return o.OfChild()
	}
	child := slot.Child{Ranges: slot.Set{slot.Part(w.IntN(2), 2)}}
	next, err := o.After(slot.Step{Verb: verb, Version: o.VersionOrZero() + 2, Cluster: 1, Prefixes: []string{"a:", "b:"}, Child: child})
	if err != nil {
		panic(err)
	}
	return next
}

func conflictInTheLog(a, b command.Command) bool {
	if a.Kind().IsUpkeep() || b.Kind().IsUpkeep() {
		return a.Kind() == b.Kind() && (a.Kind() == command.KindResizeFeed || bytes.Equal(claim.ConflictKey(a), claim.ConflictKey(b)))
	}
	return command.Conflicts(claim.Bare(a), claim.Bare(b))
}

// reordered returns another order that keeps all conflicting commands in theirs.
func (w *world) reordered(era []logged) (order []logged) {
	const farthest = 64 // which only a flood can pass
	for _, l := range era {
		earliest := len(order)
		for earliest > max(len(order)-farthest, 0) && !conflictInTheLog(order[earliest-1].command, l.command) {
			earliest--
		}
		order = slices.Insert(order, among(w, earliest, earliest+w.IntN(len(order)-earliest+1)), l)
	}
	return order
}
