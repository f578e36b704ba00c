package eval

import (
	"bytes"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/txn"
)

// A command that only reads need not find its keys unchanged, if it can be run on them as they were at one
// point of the history. A glance marks such a point: it is a commit that expects nothing and writes nothing,
// so it always succeeds, and is ordered with every write to its keys. Its proposer copies them just there.

// awaitedGlance is one of this replica's own, which has not been applied yet.
type awaitedGlance struct {
	commit command.Command
	see    func(stamp command.Time)
}

// Glance makes one for those reads, which it reorders. The commands that will run in its draft take so many ticks
// and starts together, at most MaxOps. It comes that much later, and so records every end that they can see.
func Glance(serial uint64, stamp command.Time, reads Reads, steps int) command.Command {
	slices.SortFunc(reads, CompareReads)
	reads = slices.CompactFunc(reads, func(a, b command.Op) bool { return CompareReads(a, b) == 0 })
	lead := command.Time(steps) * txn.DraftStep
	head := command.CommitHead{Identity: serial, Stamp: stamp + lead, Timeless: true, Lead: lead, Reply: command.AppendOK(nil)}
	commit := command.AppendCommit(nil, head, len(reads))
	for _, read := range reads {
		commit = command.Op{Kind: read.Kind, Key: read.Key, Hold: read.Hold, N: AnyValue}.Append(commit)
	}
	return commit
}

// HoldEndsWithin reports whether a hold on one of those keys ends after the stamp, within so many ticks and starts.
func (cm *Committer) HoldEndsWithin(reads Reads, stamp command.Time, steps int) bool {
	for i := range reads {
		if reads[i].Kind != command.KindExpectKey {
			continue
		}
		var c record.Cell
		cm.store.Hash(&cm.store.PartKey, record.SpaceKeys, reads[i].Key)
		cm.txn.Fetch(&c, &cm.store.PartKey)
		if cm.store.Deadlines.SumUpTo(c.Holds.Tree, stamp+command.Time(steps)*txn.DraftStep) != cm.store.Deadlines.SumUpTo(c.Holds.Tree, stamp) {
			return true
		}
	}
	return false
}

// AwaitGlance has see called when that glance is applied. It may Begin a Draft at the stamp, and Load it.
func (cm *Committer) AwaitGlance(commit command.Command, see func(stamp command.Time)) {
	cm.Glances = append(cm.Glances, awaitedGlance{commit, see})
}

// ForgetGlance must follow AwaitGlance, whatever has become of the commit.
func (cm *Committer) ForgetGlance(commit command.Command) {
	cm.Glances = slices.DeleteFunc(cm.Glances, func(g awaitedGlance) bool { return bytes.Equal(g.commit, commit) })
}

// showGlance is for a commit that is about to succeed. Only a replica's own are answered.
func (cm *Committer) showGlance(commit []byte, lead command.Time) {
	for _, g := range cm.Glances {
		if cm.txn.Answers && bytes.Equal(g.commit, commit) {
			g.see(cm.txn.Stamp - lead)
		}
	}
}
