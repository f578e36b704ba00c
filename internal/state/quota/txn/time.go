package txn

import (
	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

// A command has one time, which is chosen before it runs and holds for all its keys:
//
//	max(its stamp, max(the agreed clock, the times of its keys) + a step)
//
// The clock is inside the step because replicas forget, at different moments, the
// times that it has passed. Most commands take no step.
const (
	// RemovalStep is for a command that may remove a key or mark it. What it leaves is then
	// newer than every version of the key, and no later set of holds gets the generation of one that it drops.
	RemovalStep command.Time = 1
	// DraftStep is for a command that a runner runs. Scripts name what they store by
	// TIME, so two that write one key must not be told the same microsecond.
	DraftStep = command.Microsecond
)

func (t *Txn) stepOf(op *command.Op) command.Time {
	if op.Flags&^(command.FlagHeld|command.FlagForce) == 0 && op.Kind <= command.KindSettle { // the usual charge
		return 0
	}
	return t.stepOfUnusual(op)
}

func (t *Txn) stepOfUnusual(op *command.Op) command.Time {
	if op.Kind == command.KindSet && !t.store.Holds.SetsWithoutStep() {
		return RemovalStep
	}
	if op.UsesBooks() && !t.store.Rules.BooksLeaveKeyAlone { // a change may leave its key missing, as a removal does
		return RemovalStep
	}
	return stepInAnyFormat(op)
}

func stepInAnyFormat(op *command.Op) command.Time {
	switch op.Kind {
	case command.KindDel, command.KindGetDel, command.KindExpire, command.KindWatch:
		return RemovalStep
	case command.KindSet, command.KindTake, command.KindWindow, command.KindSlide, command.KindThrottle:
		// An expiry in the past removes a key, and so does a refund that leaves nothing used.
		if op.Flags.Any(command.FlagAt|command.FlagRefund|command.FlagActual) || op.Kind == command.KindThrottle && op.N < 0 {
			return RemovalStep
		}
	}
	return 0
}

// TimeOfJob is the time of a command that is no commit. For one op without a step it leaves the key's time to fetch.
func (t *Txn) TimeOfJob(p command.Parts) command.Time {
	if op := &p[0].Op; op.Kind == command.KindCommit || op.Kind.IsOp() && t.stepOf(op) == 0 {
		return t.Stamp
	}
	return t.TimeOf(p, 0)
}

// TimeOf is the time of a command that takes at least that step.
func (t *Txn) TimeOf(p command.Parts, step command.Time) command.Time {
	ks := t.store
	latest := ks.Clock
	for i := range p {
		if op := &p[i].Op; op.Kind.IsOp() && !op.Kind.NamesID() {
			latest = max(latest, record.TimeOfValue(ks.Get(ks.Lookahead.KeyOf(op))))
			if step < RemovalStep {
				step = t.stepOf(op)
			}
		}
	}
	return max(t.Stamp, latest+step)
}

// UsesTime reports whether an op may do or answer something else at another time, on the same value.
func UsesTime(op *command.Op) bool {
	switch op.Kind {
	case command.KindAdd, command.KindDebit, command.KindIncrBy, command.KindSettle, command.KindSetNX, command.KindPersist,
		command.KindGet, command.KindGetDel, command.KindDel, command.KindExists, command.KindType:
		return op.UsesBooks()
	case command.KindSet:
		return op.TTLMs != 0
	}
	return true
}

// PerishSpan is for the batches that format 7 logged as perishable.
const PerishSpan = command.Time(timeouts.GiveUp)

// Timing says when a batch was proposed, and when its commands run.
type Timing struct {
	Stamp command.Time
	// Delay is not zero if the replicas found the batch late. Its commands then run so long after
	// their stamp, and what they make lives from then on. Their age still counts from the stamp.
	Delay command.Time
	// Perishable commands do nothing once the agreed clock is PerishSpan beyond their stamp. Only format 7 has logged such.
	Perishable bool
}

// RunsAt is the stamp of its commands.
func (t *Timing) RunsAt() command.Time { return min(t.Stamp+t.Delay, command.LatestStamp) }

// SetTime is for the next command, which comes from a batch with that timing.
func (t *Txn) SetTime(batch *Timing, numbered bool) {
	t.Stamp = batch.RunsAt()
	t.Late = Lateness{By: batch.Delay, DatedHere: !numbered}
}

// Lateness is the Delay of the command in hand.
type Lateness struct {
	By command.Time
	// DatedHere means that its proposer gave it its arrival. A numbered command has that from its sender.
	DatedHere bool
}

// ProposedAt is the stamp of the command in hand, without its delay.
func (t *Txn) ProposedAt() command.Time { return t.Stamp - t.Late.By }

// How long after its draft a commit may take effect, and still do so at the draft's time. One that
// insists has failed twice, and gets longer, so that replicas which are slow all round still run scripts.
// That does not go for one whose lives cannot be moved, since they would end early.
const LateCommit, LateInsistingCommit = 30 * command.Second / 1000, 100 * command.Second / 1000

// IsStaleCommit reports whether a valid command is a commit that should run again, and not be proposed at that
// stamp. Its draft used a time from before the stamp last leapt, or has been held up since. One that
// insists may be as old as its insistence, which allows for how long its earlier runs took.
func IsStaleCommit(c command.Command, stamp, leaptTo command.Time) bool {
	if !c.IsCommit() {
		return false
	}
	body := c.Body()
	h := record.CommitHead(body.Rest())
	latest := h.Stamp.PlusMs(max(timeouts.LateDraft.Milliseconds(), h.Insists.Ms()))
	return !h.Timeless && (h.Stamp < leaptTo && leaptTo <= stamp || stamp > latest)
}
