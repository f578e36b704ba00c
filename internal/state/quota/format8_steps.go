package quota

import (
	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// A SET of format 8 takes no step of time, and so can make strays (see format8_strays.go). A commit takes one in
// every release, so a proposer logs such a SET only inside a commit. A step in a command of its own would not
// do, since another proposer's hold could come between the two.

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
