package session

import (
	"bytes"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// A verdict is a refusal that every replica would most likely repeat, such as OOM. It proves nothing while another
// copy may have run, or still run. So the client then sends withdrawals of the command's number in place of copies.
// The first that is applied brings either the outcome, or the certainty that there will be none.

// mostStuckSessions is how many of an account's sessions may be left to wait for a command that is in doubt.
const mostStuckSessions = 4

func isVerdict(code command.Code) bool {
	return code == command.CodeOOM || code == command.CodeNoAuth || code == command.CodeNoPerm
}

// takesChains reports whether the link's server runs chained commands and withdrawals.
func (l *link) takesChains() bool { return l.said.Format >= format.Eight }

// withdraws reports whether the link's server takes a withdrawal of a command.
// An edge with groups gives one group's reply to that, so it cannot speak for a command that all must run.
func (l *link) withdraws(cmd *pending) bool {
	return l.takesChains() && !command.Command(cmd.body).CopiesPlan() || len(l.said.Members) > 0 && !command.Command(cmd.body).IsForEveryGroup()
}

// hearVerdict passes a verdict on if no copy can run, and otherwise sets out to make sure of that.
func (c *Client) hearVerdict(now time.Duration, cmd *pending, from *link, verdict []byte) {
	if !cmd.mayRun() {
		c.passVerdict(cmd, verdict)
		return
	}
	cmd.noteRefusal(verdict)
	switch s := cmd.session; {
	case cmd.withdrawing, cmd.open > 0 && cmd.last != from:
	case from.withdraws(cmd) && !command.Reply(verdict).IsGroupDown():
		cmd.withdrawing, cmd.asked = true, 0
		c.stats.Withdrawals++
	case s != nil && cmd.doubtful:
		// Without a withdrawal it keeps its number until its deadline. Later replies must not pile up behind that.
		s.waitFor(cmd.number)
	}
	c.reroute(now, cmd, from)
}

// withdrawn takes the word that a command's number will never run. If an edge has withdrawn it for
// this client, the reason is in that edge's reply, which may come before this one or after it.
func (c *Client) withdrawn(cmd *pending) {
	if command.Command(cmd.body).IsWithdrawal() { // a Go client's, whose command may have run in a child
		c.moves.noteRun(cmd)
	}
	switch own := cmd.session != nil && cmd.chain == nil; {
	case cmd.withdrawing, own && isVerdict(codeOf(cmd.refusal)):
		c.passVerdict(cmd, cmd.refusal)
	case own && cmd.open > 0:
		cmd.noteRefusal(command.Withdrawn) // if that reply never comes, a retry gets this one again
	default:
		c.passVerdict(cmd, command.Withdrawn)
	}
}

// passVerdict gives none to a chained command, which may have been judged before its predecessors ran.
func (c *Client) passVerdict(cmd *pending, verdict []byte) {
	if cmd.chain != nil {
		verdict = command.ChainBroken
	}
	c.queue.Served(cmd.cost) // it took a place in flight, so the credit must allow for it
	c.finish(cmd, verdict)
}

// noteRefusal keeps the verdict for which a command is being withdrawn, whatever becomes of the withdrawals.
func (cmd *pending) noteRefusal(refusal []byte) {
	if !cmd.withdrawing {
		cmd.refusal = bytes.Clone(refusal)
	}
}

func (cmd *pending) appendWithdrawal(dst []byte) []byte {
	if s := cmd.session; s != nil {
		return command.AppendWithdrawal(dst, s.id, cmd.number, s.finished.first)
	}
	n, _, _ := command.Command(cmd.body).Numbering()
	return command.AppendWithdrawal(dst, n.Session, n.Number, n.Acked)
}
