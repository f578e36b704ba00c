package quota

import (
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// A command has one time, which is chosen before it runs and holds for all its keys:
//
//	max(its stamp, max(the agreed clock, the times of its keys) + a step)
//
// The clock is inside the step because replicas forget, at different moments, the
// times that it has passed. Most commands take no step.
const (
	// removalStep is for a command that may remove a key or mark it. What it leaves is then
	// newer than every version of the key, and no later set of holds gets the generation of one that it drops.
	removalStep command.Time = 1
	// draftStep is for a command that a runner runs. Scripts name what they store by
	// TIME, so two that write one key must not be told the same microsecond.
	draftStep = command.Microsecond
)

// latestTime leaves a year for steps beyond the latest stamp, and still a century for what follows.
const latestTime = command.LatestStamp + 365*24*3600*command.Second

func (ks *txn) stepOf(op *command.Op) command.Time {
	if op.Kind == command.KindSet && !ks.setsWithoutStep() {
		return removalStep
	}
	if op.UsesBooks() && !ks.rules.booksLeaveKeyAlone { // a change may leave its key missing, as a removal does
		return removalStep
	}
	return stepInAnyFormat(op)
}

func stepInAnyFormat(op *command.Op) command.Time {
	switch op.Kind {
	case command.KindDel, command.KindGetDel, command.KindExpire, command.KindWatch:
		return removalStep
	case command.KindSet, command.KindTake, command.KindWindow, command.KindSlide, command.KindThrottle:
		// An expiry in the past removes a key, and so does a refund that leaves nothing used.
		if op.Flags.Any(command.FlagAt|command.FlagRefund|command.FlagActual) || op.Kind == command.KindThrottle && op.N < 0 {
			return removalStep
		}
	}
	return 0
}

// timeOfJob is the time of a command that is no commit. For one op without a step it leaves the key's time to fetch.
func (e *txn) timeOfJob(p command.Parts) command.Time {
	if op := &p[0].Op; op.Kind == command.KindCommit || op.Kind.IsOp() && e.stepOf(op) == 0 {
		return e.stamp
	}
	return e.timeOf(p, 0)
}

// timeOf is the time of a command that takes at least that step.
func (e *txn) timeOf(p command.Parts, step command.Time) command.Time {
	latest := e.clock
	for op := range p.Ops {
		if !op.Kind.NamesID() {
			latest, step = max(latest, timeOfValue(e.table.Get(e.keyOf(op)))), max(step, e.stepOf(op))
		}
	}
	return max(e.stamp, latest+step)
}

// timeOfReads is the time of a command that a runner runs at that stamp.
func (ks *keyspace) timeOfReads(reads Reads, stamp command.Time) command.Time {
	latest := ks.clock
	for i := range reads {
		if reads[i].Kind == command.KindExpectKey {
			latest = max(latest, ks.timeOfKey(reads[i].Key))
		}
	}
	return max(stamp, latest+draftStep)
}

func (ks *keyspace) timeOfKey(name []byte) command.Time {
	var key table.Key
	ks.table.Hash(&key, spaceKeys, name)
	return timeOfValue(ks.table.Get(&key))
}

// usesTime reports whether an op may do or answer something else at another time, on the same value.
func usesTime(op *command.Op) bool {
	switch op.Kind {
	case command.KindAdd, command.KindDebit, command.KindIncrBy, command.KindSettle, command.KindSetNX, command.KindPersist,
		command.KindGet, command.KindGetDel, command.KindDel, command.KindExists, command.KindType:
		return op.UsesBooks()
	case command.KindSet:
		return op.TTLMs != 0
	}
	return true
}
