package resp

import "github.com/tallyhouse/tallyhouse/internal/state/command"

// An edge can keep a connection's order itself, and order.Chain says when it does. To change ways, commands
// wait in the backlog until all before them are answered. If a chain breaks, the pipeline waits for what is in
// flight, and then starts again from its oldest unanswered command, through the gate.

func (p *pipeline) chained() bool { return p.chain.ID() != 0 }

// steer reports whether a command can go now, in whichever way is best.
func (p *pipeline) steer(tag uint64, s *slot) bool {
	if p.chainer == nil {
		return true
	}
	if s.room.roams {
		p.chain.Pause(tag)
	}
	return p.chain.Steer(tag, p.command(tag), tag == p.head)
}

// admit gives the gate a command that does not roam, and reports whether it has to wait there.
func (p *pipeline) admit(tag uint64, cmd command.Command) (held bool) {
	if p.chained() {
		p.gate.Pass(tag, cmd)
		return false
	}
	held = p.gate.Admit(tag, cmd)
	if p.gate.Conflicted() && p.chainer != nil && p.chainer.Chains() {
		p.chain.NoteConflict(tag)
	}
	return held
}

// breakChain leaves a command unanswered, for the pipeline to send again.
func (p *pipeline) breakChain() {
	p.chain.Pause(p.tail)
	p.mustResend = true
}
