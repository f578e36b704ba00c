package session

import (
	"bytes"
	"iter"
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/serving/admit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// stray is a command that has left the common way, and so has a record of its own.
type stray struct {
	run
	body command.Command
	tag  uint64
	cost int
	// marks are those of its first entry, as far as they still hold. namesOthers is for any copy under its number.
	marks marks
	// life changes when its copies cease to matter: when it is answered, and when it gives up its number.
	life uint64
	done bool

	form   form
	number uint64

	// misdated means that the time has leapt since it got its date, and sawLeap that some link has shown a leap, though it may have left before that.
	misdated, sawLeap bool
	datedBy           time.Time

	// line is nil unless it must keep its place there.
	line  *line
	place uint64
	mended

	attempts
}

// attempts is what a stray has gathered since it was first sent.
type attempts struct {
	sends       int
	first, last *link  // where those copies went
	asked       uint64 // the links that were given a copy

	// A copy can have run, or still run, if it is open (no reply yet) or ended
	// in doubt (its link broke, or its replica said UNKNOWN).
	open     int
	doubtful bool
	refusal  command.Reply // the latest reply that refused a copy
	// awaitsRoom means that it begins anew, after a pause, once every copy has been refused.
	awaitsRoom bool
	// withdrawing means that refusal is a verdict, and that withdrawals are sent in place of copies.
	withdrawing bool

	sentAt, retryAt, giveUpAt time.Duration
}

func (cmd *stray) mayRun() bool { return cmd.form != bare && (cmd.open > 0 || cmd.doubtful) }

// isOurs reports whether the client numbers the command, or will again.
func (cmd *stray) isOurs() bool { return cmd.form.hasOurNumber() || cmd.form == unformed }

// hasLaterCopy reports whether a reply from that link leaves a copy that was sent since.
func (cmd *stray) hasLaterCopy(from *link) bool { return cmd.open > 0 && cmd.last != from }

// noteRefusal keeps the verdict for which a command is being withdrawn, whatever becomes of the withdrawals.
func (cmd *stray) noteRefusal(refusal []byte) {
	if !cmd.withdrawing {
		cmd.refusal = bytes.Clone(refusal)
	}
}

// dropNumber is for when no copy can run under it. It would hold back its session's acknowledgements.
func (cmd *stray) dropNumber() {
	if cmd.form.hasOurNumber() {
		cmd.session.acknowledge(cmd.number)
		cmd.form = unformed
	}
	cmd.life, cmd.open, cmd.doubtful, cmd.withdrawing = cmd.life+1, 0, false, false
	cmd.marks &^= namesOthers
	cmd.unname()
}

// strays takes commands out of their packs, keeps them, and gives them their answers.
type strays struct {
	config *Config
	queue  *admit.Queue
	links  *links
	ledger *ledger
	lines  *lines

	// all has some that are answered already. None needs a look before reviewAt.
	all      []*stray
	reviewAt time.Duration
	// mending has the lines in which some wait for their predecessors.
	mending []*line
	moves   moves
}

// borrow makes a stray whose body still lies in the pack. keep must follow before that is retired.
func (ss *strays) borrow(at entryRef) *stray {
	p, e := at.pack, &at.pack.entries[at.index]
	cmd := &stray{run: p.runs[e.run], body: p.body(e), tag: e.tag, cost: int(e.cost), marks: e.marks, form: e.form, number: e.number, datedBy: p.datedBy}
	cmd.attempts = attempts{
		sends: 1, first: p.link, last: p.link, asked: p.link.bit(), open: 1,
		sentAt: p.sentAt, retryAt: p.overdueAt, giveUpAt: p.sentAt + ss.config.Deadline,
	}
	if e.marks&isStrict != 0 {
		cmd.body = cmd.body.Strict()
	}
	if e.marks&inLine != 0 || cmd.source.lone == at {
		cmd.line = ss.lines.open(cmd.source)
		cmd.place = e.place
	}
	e.stray, e.number = cmd, cmd.life
	p.kept--
	return cmd
}

func (ss *strays) keep(cmd *stray) {
	if cmd.done && !cmd.waits {
		return
	}
	cmd.body = slices.Clone(cmd.body)
	ss.all, ss.reviewAt = append(ss.all, cmd), min(ss.reviewAt, cmd.retryAt, cmd.giveUpAt)
}

func (ss *strays) take(at entryRef) *stray {
	cmd := ss.borrow(at)
	ss.keep(cmd)
	return cmd
}

// takePack makes strays of all that a pack has unanswered, and yields each of which it has an open copy, in order.
func (ss *strays) takePack(p *pack) iter.Seq[*stray] {
	for i := 0; p.kept > 0; i++ {
		if p.entries[i].isKept() {
			ss.take(entryRef{p, i})
		}
	}
	return func(yield func(*stray) bool) {
		for i := range p.entries {
			if cmd := p.entries[i].liveStray(); cmd != nil && !yield(cmd) {
				return
			}
		}
	}
}

// packs yields those that still have commands on the common way.
func (ss *strays) packs(yield func(*pack) bool) {
	for i := range ss.links.all {
		l := &ss.links.all[i]
		for position := l.packs.first; position < l.unsent; position++ {
			if p := *l.packs.at(position); p != nil && p.kept > 0 && !yield(p) {
				return
			}
		}
	}
}

// takeAll yields every command that has been sent and is unanswered.
func (ss *strays) takeAll(yield func(*stray) bool) {
	for p := range ss.packs {
		ss.takePack(p)
	}
	for _, cmd := range ss.all {
		if !cmd.done && !yield(cmd) {
			return
		}
	}
}

// takeOverdue empties the packs that have waited long. Their entries stay, for the replies that may yet come.
func (ss *strays) takeOverdue(now time.Duration) {
	for i := range ss.links.all {
		l := &ss.links.all[i]
		for l.reviewed = max(l.reviewed, l.packs.first); l.reviewed < l.unsent; l.reviewed++ {
			p := *l.packs.at(l.reviewed)
			if p == nil {
				continue
			}
			if now-p.sentAt < min(ss.links.leastOverdue(), ss.config.Deadline) {
				break
			}
			ss.takePack(p)
			p.Commands, p.runs = nil, nil
		}
	}
}

// finish gives a command its one answer. If that does not show it to have run, its predecessors get theirs first.
func (ss *strays) finish(now time.Duration, cmd *stray, reply command.Reply) {
	ss.ledger.release(cmd)
	if cmd.done = true; cmd.form.hasOurNumber() {
		cmd.session.acknowledge(cmd.number)
	}
	cmd.life++
	// An error that looks like an outcome may also be that of a server which has rejected the command unseen.
	if ran := len(reply) > 0 && reply.Code() == 0; !ran && cmd.hasPredecessors() {
		cmd.answer = bytes.Clone(reply)
		cmd.unname()
		ss.await(cmd)
		return
	}
	ss.deliver(now, cmd, reply)
}

func (ss *strays) deliver(now time.Duration, cmd *stray, reply command.Reply) {
	if cmd.isMoved {
		ss.moves.add(now, cmd)
	} else {
		ss.queue.Reply(&cmd.source.queued, cmd.tag, reply)
	}
	if ln := cmd.line; ln != nil {
		if cmd.waits = false; cmd.isTroubled {
			ln.countTrouble(cmd.place, -1)
		}
		code := reply.Code()
		ln.allowance++
		ss.lines.leave(ln, cmd.place, code.IsOutcome() || code == command.CodeUnknown)
	}
}

// giveBack lets go of all that is kept only for reuse.
func (ss *strays) giveBack() { ss.all, ss.mending = slices.Clone(ss.all), slices.Clone(ss.mending) }
