package eval

import (
	"bytes"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/store"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/txn"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// Committer applies the commits that runners make, if what they have read still holds.
type Committer struct {
	store     *store.Store
	txn       *txn.Txn
	evaluator *Evaluator
	Contests  Contests
	Glances   []awaitedGlance
}

// Commit runs at the time of its draft, on records that are as the draft found them. So the
// writes do here what they did there, but for moveLives, and the time that a script was told is the time at
// which it took effect. If a barrier or a write to one of its keys has passed that time, the
// commit fails, unless it is timeless. Then it runs later. So it does if its batch was late.
func (cm *Committer) Commit(parts command.Parts) {
	whole := parts[0].Bytes
	h := record.CommitHead(whole)
	cm.moveLives(&h, parts)
	cm.txn.Stamp = cm.stampOfCommit(&h)
	if cm.txn.Stamp = cm.txn.TimeOf(parts, txn.DraftStep+h.Lead); (cm.txn.Stamp == h.Stamp || h.Timeless) && cm.meets(parts) {
		cm.endContests(&h, parts)
		cm.showGlance(whole, h.Lead)
		cm.appendReply(&h, parts)
		cm.commitParts(parts)
	} else {
		cm.beginContests(&h, parts)
		cm.txn.Out = command.AppendNeedsRunner(cm.txn.Out)
	}
}

// appendReply comes before the writes, which may replace the value that it echoes.
func (cm *Committer) appendReply(h *command.CommitHead, parts command.Parts) {
	if !h.Echoes || cm.store.Format < format.Eleven || parts[1].Kind != command.KindExpectKey {
		cm.txn.Out = append(cm.txn.Out, h.Reply...)
		return
	}
	var c record.Cell
	cm.txn.Peek(&c, cm.store.Lookahead.KeyOf(&parts[1].Op))
	cm.txn.Out = command.AppendBulk(cm.txn.Out, c.Data[:min(len(c.Data), h.EchoedBytes())])
}

// IsTooLate reports whether a command without a number is a commit that is sure to fail, at that agreed clock.
func IsTooLate(c command.Command, clock command.Time) bool {
	if c.Kind() != command.KindCommit {
		return false
	}
	h := record.CommitHead(c)
	return !h.Timeless && h.Stamp-h.Lead < clock+txn.DraftStep
}

// meets checks a commit's expectations. It changes nothing, or rivals would fail each other for ever.
func (cm *Committer) meets(parts command.Parts) bool {
	var pool []byte
	for op := range parts.Ops {
		if isPooled(op) {
			pool = cm.addToPool(pool, op)
			if op.Flags.Any(command.FlagFacts) && !bytes.Equal(op.Facts, spellBytes(nil, pool)) {
				return false
			}
		} else if !cm.allows(op) {
			return false
		}
	}
	return true
}

// allows reports whether one part of a commit lets it run. One that is pooled cannot be judged alone, and does not.
func (cm *Committer) allows(op *command.Op) bool {
	switch op.Kind {
	case command.KindExpectKey, command.KindExpectHold, command.KindExpectID:
		return cm.finds(op)
	case command.KindExpectVersion:
		same := cm.txn.Version(cm.store.Lookahead.KeyOf(op)).Time == command.Time(op.N)
		return same != op.Flags.Any(command.FlagNX)
	case command.KindPut:
		return len(op.Hold) <= cm.store.Config.MaxValueBytes() && record.IsWellFormed(op)
	}
	return true
}

func (cm *Committer) commitParts(parts command.Parts) {
	start := len(cm.txn.Out)
	for part := range parts.Inside {
		switch part[0].Kind {
		case command.KindExpectKey:
			cm.RecordDeadlines(cm.store.Lookahead.KeyOf(&part[0].Op))
		case command.KindExpectHold, command.KindExpectID, command.KindExpectVersion:
		default:
			cm.evaluator.Write(part)
		}
		cm.txn.Out = cm.txn.Out[:start]
	}
}

// RecordDeadlines makes a write of a read that has seen something end, so that
// no later command can contradict it.
func (cm *Committer) RecordDeadlines(key *table.Key) {
	var c record.Cell
	if !cm.txn.Look(&c, key) || !cm.store.Holds.LookAt(&c) {
		cm.txn.OpenForWrite(&c, key)
		cm.store.Save(&c)
	}
}

func SetsEnd(op *command.Op) bool {
	return op.Kind == command.KindExpire || op.Kind == command.KindSet && op.TTLMs != 0
}

// BeginsLife reports an op whose TTLMs is the length of one.
func BeginsLife(op *command.Op) bool {
	if op.Kind == command.KindPut {
		return op.Flags.Any(command.FlagLife)
	}
	return op.Kind == command.KindReserve || SetsEnd(op) && op.TTLMs > 0 && !op.Flags.Any(command.FlagAt)
}

// stampOfCommit returns the earliest time at which the commit in hand may run. One that used the time
// fails if that is not its draft's. Its proposer has judged its age as far as the stamp: see IsStaleCommit.
func (cm *Committer) stampOfCommit(h *command.CommitHead) command.Time {
	allowed, wouldCutLives := txn.LateCommit, h.Lives == command.FixedLives && (h.Insists == 0 || !cm.store.Rules.InsistingCutsLives)
	switch {
	case h.Insists == 0 || h.Timeless:
	case !wouldCutLives:
		allowed = txn.LateInsistingCommit + cm.distanceOf(h)
	case cm.txn.Late.By > 0:
		allowed += cm.distanceOf(h)
	}
	if cm.store.Format >= format.Eight && cm.txn.Stamp > h.Stamp+allowed && (h.Timeless || cm.txn.Late.By > 0 || wouldCutLives) {
		return cm.txn.Stamp
	}
	return h.Stamp
}

// moveLives adds to the lives that the commit in hand begins what they have lost since its draft.
func (cm *Committer) moveLives(h *command.CommitHead, parts command.Parts) {
	if h.Lives != command.MovableLives || cm.txn.Stamp <= h.Stamp+txn.LateCommit {
		return
	}
	lostMs := int64(cm.txn.Stamp/command.Millisecond - h.Stamp/command.Millisecond)
	for i := range parts {
		if op := &parts[i].Op; BeginsLife(op) || op.Kind == command.KindOnce && !cm.livesFromArrival(parts[i].Bytes) {
			op.TTLMs = record.SumOrMost(op.TTLMs, lostMs)
		}
	}
}

func (cm *Committer) livesFromArrival(once command.Command) bool {
	return cm.store.Rules.HoldsLiveFromArrival && once.JointKind() == command.KindHold
}

// distanceOf is at most the round trip of a distant runner, which insists for eight of those, rounded up to twice that.
func (cm *Committer) distanceOf(h *command.CommitHead) command.Time {
	if cm.store.Format < format.Nine || !h.Insists.IsRounded() {
		return 0
	}
	return command.Time(h.Insists.Ms()) * command.Millisecond / 16
}
