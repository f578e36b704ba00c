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

func isVerdict(code command.Code) bool {
	return code == command.CodeOOM || code == command.CodeNoAuth || code == command.CodeNoPerm
}

// withdraws reports whether the link's server takes a withdrawal of a command.
// An edge with groups gives one group's reply to that, so it cannot speak for a command that all must run.
func (l *link) withdraws(cmd *stray) bool {
	return l.said.Format >= format.Eight && !cmd.body.CopiesPlan() || len(l.said.Members) > 0 && !cmd.body.IsForEveryGroup()
}

// hearVerdict passes a verdict on if no copy can run, and otherwise sets out to make sure of that.
func (st *settler) hearVerdict(now time.Duration, cmd *stray, from *link, verdict command.Reply) {
	if !cmd.mayRun() {
		st.passVerdict(now, cmd, from, verdict)
		return
	}
	cmd.noteRefusal(verdict)
	switch {
	case cmd.withdrawing, cmd.hasLaterCopy(from):
	case from.withdraws(cmd) && !verdict.IsGroupDown():
		cmd.withdrawing, cmd.asked = true, 0
		st.stats.Withdrawals++
	case cmd.isOurs() && cmd.doubtful:
		// Without a withdrawal it keeps its number until its deadline. Later replies must not pile up behind that.
		cmd.session.waitFor(cmd.number)
	}
	st.retrier.reroute(now, cmd, from)
}

// withdrawn takes the word that a command's number will never run. If an edge has withdrawn it for
// this client, the reason is in that edge's reply, which may come before this one or after it.
func (st *settler) withdrawn(now time.Duration, cmd *stray, from *link) {
	if cmd.body.IsWithdrawal() { // a Go client's, whose command may have run in a child
		st.strays.moves.noteRun(cmd)
	}
	switch own := cmd.form == numbered; {
	case cmd.withdrawing, own && isVerdict(codeOf(cmd.refusal)):
		st.passVerdict(now, cmd, from, cmd.refusal)
	case own && cmd.open > 0:
		cmd.noteRefusal(command.Withdrawn) // if that reply never comes, a retry gets this one again
	default:
		st.passVerdict(now, cmd, from, command.Withdrawn)
	}
}

// passVerdict is for when no copy can run. A chained command may go again instead, under another number.
func (st *settler) passVerdict(now time.Duration, cmd *stray, from *link, verdict command.Reply) {
	if cmd.form == chained {
		cmd.noteVerdict(now, verdict)
	}
	if cmd.form != chained || cmd.verdictStands(verdict) {
		st.passRefusal(now, cmd, verdict)
		return
	}
	cmd.dropNumber()
	if verdict.Code() == command.CodeOOM { // which must not be its answer if its time runs out
		verdict = command.ChainBroken
	}
	cmd.refusal, cmd.asked = bytes.Clone(verdict), 0
	st.retrier.reroute(now, cmd, from)
}

func (cmd *stray) appendWithdrawal(dst []byte) []byte {
	n, _, _ := cmd.body.Numbering()
	if cmd.form.hasOurNumber() {
		n = cmd.session.numbering(cmd.number)
	}
	return command.AppendWithdrawal(dst, n.Session, n.Number, n.Acked)
}
