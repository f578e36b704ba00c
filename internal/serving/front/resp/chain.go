package resp

import "github.com/tallyhouse/tallyhouse/internal/state/command"

// An edge can keep a connection's order itself, and order.Chain says when it does. To change ways, commands
// wait in the backlog until all before them are answered. If a chain breaks, the pipeline waits for what is in
// flight, and then starts again from its oldest unanswered command, through the gate.

func (p *pipeline) chained() bool { return p.chain.ID() != 0 }

// changesWays reports that whatever waits in the backlog does so for that. The connection then goes on reading,
// since input that piled up in its socket would be taken for a sign of overload.
func (p *pipeline) changesWays() bool {
	return (p.chained() || p.chain.Awaited(p.tail)) && len(p.parked) == 0 && !p.mustRestart && p.tail >= p.carefulUntil
}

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
	if p.chained() || tag == p.head && !p.slot(tag).room.viaRunner {
		p.bypass.isLone = !p.chained()
		p.bypassGate(tag)
		return false
	}
	if p.bypass.isLone {
		p.placeLone()
	}
	held = p.gate.Admit(tag, cmd)
	if p.gate.Conflicted() && p.chainer != nil && p.chainer.Chains() {
		p.chain.NoteConflict(tag)
	}
	return held
}

// chainIfUnsent takes the gate's commands out again for a chain, if none has been sent. So the first burst
// with a conflict goes whole. In two parts it would lose a round trip, and look like a growing backlog.
func (p *pipeline) chainIfUnsent() {
	if p.inFlight == 0 && p.released == nil && p.chain.Awaited(p.tail) {
		p.restart()
		p.admitBacklog()
	}
}

// breakChain leaves a command unanswered, for the pipeline to send again.
func (p *pipeline) breakChain() {
	p.chain.Pause(p.tail)
	p.mustResend = true
}
