package quota

import (
	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// A SET of format 8 takes no step of time, and so can make strays (see format8_strays.go). A commit takes one in
// every release, so a proposer logs such a SET inside a commit. If its command may be too large for that, it
// is logged as it is, just behind a WATCH of its keys, which takes the step: see Steps.

// lacksStep reports whether a command could drop holds without a step. Without a plan, no SET drops any.
func (a *Admission) lacksStep(p command.Parts) bool {
	return a.summary.Format == format.Eight && a.summary.Plans != 0 && setsWithoutAnyStep(p)
}

// setsWithoutAnyStep is for format 8. The step of any one op holds for the whole command.
func setsWithoutAnyStep(p command.Parts) (replaces bool) {
	if p[0].Kind == command.KindCommit {
		return false
	}
	for op := range p.Ops {
		if stepInAnyFormat(op) != 0 {
			return false
		}
		replaces = replaces || op.MayReplace()
	}
	return replaces
}

// WrapSets comes before Admit, which sends a SET that lacks its step to a runner. Most need
// none: it turns those into a commit that expects nothing, and does and answers just what they would.
func (a *Admission) WrapSets(c *command.Decoded) {
	if !a.lacksStep(c.Parts) || c.Numbering.Chained || !c.Body().OnlyOverwrites() {
		return
	}
	var commit command.Command
	head, parts := command.CommitHead{Timeless: true}, 1
	if c.Numbered {
		commit, head.Identity = c.Numbering.Append(nil), a.summary.fingerprints.Sum(c.Body())&^formerBit
	}
	if c.Kind() == command.KindMulti {
		parts = int(c.Parts[0].Count)
		head.Reply = command.AppendArray(nil, parts)
	}
	for range parts {
		head.Reply = command.AppendOK(head.Reply)
	}
	commit = command.AppendCommit(commit, head, parts)
	for part := range c.Body().WithoutStrict().Parts() {
		commit = append(commit, part...)
	}
	if len(commit) <= maxCommitBytes {
		c.Decode(commit)
	}
}

// A command within both of these fits in a commit, with all that it reads and its reply.
const surelyCommittedOps, surelyCommittedBytes = 128, 8 << 10

// Steps are to be logged in one batch with a command, just before it. No other proposer's hold can come between the
// second and that command. Each of the two conflicts with an earlier one of its batch, so neither is ever chosen
// fast, and an extension takes the rest of a batch in one piece. The first is there only to conflict.
type Steps struct {
	Commands []command.Command
	// ChangeBytes is their MaxChangeBytes.
	ChangeBytes int
}

// StepsBefore comes between WrapSets and Admit, which relies on the caller to log them. It returns none if the
// command needs none, or if together they would take more of the log, or add more, than a lane has.
func (a *Admission) StepsBefore(c *command.Decoded, mostLoggedBytes, mostAddedBytes int) Steps {
	a.hasSteps = false
	if len(c.Parts) <= surelyCommittedOps && len(c.Command) <= surelyCommittedBytes || !a.lacksStep(c.Parts) {
		return Steps{}
	}
	var first, all command.Command
	count := 0
	for op := range c.Parts.Ops {
		if op.MayReplace() {
			all, count = command.Op{Kind: command.KindWatch, Key: op.Key}.Append(all), count+1
		}
		if first == nil {
			first = all
		}
	}
	all = append(command.AppendGroup(nil, command.KindMulti, count), all...)
	changeBytes := MaxChangeBytes(first.Decoded()) + MaxChangeBytes(all.Decoded())
	if len(first)+len(all)+len(c.Command) > mostLoggedBytes || changeBytes+MaxAddedBytes(c) > mostAddedBytes {
		return Steps{}
	}
	a.hasSteps = true
	return Steps{[]command.Command{first, all}, changeBytes}
}
