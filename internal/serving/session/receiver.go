package session

import (
	"bytes"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/prefetch"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// receiver finds the entry that a reply is for. A short outcome goes straight to its source, and all else to the settler.
type receiver struct {
	queue   *admit.Queue
	links   *links
	clock   *clock
	ledger  *ledger
	lines   *lines
	strays  *strays
	settler *settler

	// ownDelay is as in Client.HearOwnDelay.
	ownDelay time.Duration

	// sums has the outcomes for one run that the ledger has yet to be told of.
	run *run
	sums
}

func (r *receiver) receive(now time.Duration, l *link, replies submit.Pack) {
	l.hear(now)
	for len(replies) > 0 {
		tag, _, rest, ok := replies.Next()
		if !ok {
			return
		}
		if p := l.sentPack(tag >> indexBits); p != nil {
			rest = r.receiveFor(now, p, replies)
		}
		replies = rest
	}
}

// receiveFor takes replies for as long as they are for one pack, and returns the others.
func (r *receiver) receiveFor(now time.Duration, p *pack, replies submit.Pack) submit.Pack {
	// Entries before passed come before one that has had an outcome.
	passed, timed := -1, false
	if p.open == len(p.entries) {
		prefetch.Slice(p.entries)
		for i := range fetchedAhead {
			p.fetchSource(i)
		}
	}
	for tag, reply, rest, ok := replies.Next(); ok && tag>>indexBits == p.position; tag, reply, rest, ok = rest.Next() {
		replies = rest
		index := int(tag % mostEntries)
		if index >= len(p.entries) || p.entries[index].marks&isOpen == 0 {
			continue
		}
		e := &p.entries[index]
		if e.stray == nil && e.marks&uncommon == 0 && isShortOutcome(reply) {
			r.answer(now, entryRef{p, index}, reply)
			passed, timed = max(passed, index), true
		} else if awaited, ran := r.receiveUncommon(now, p, index, reply); ran {
			passed, timed = max(passed, index), timed || awaited
		}
	}
	if r.book(now, p); passed >= 0 {
		r.learnFrom(now, p, passed, timed)
	}
	if p.open == 0 {
		r.links.retire(p)
	}
	return replies
}

// fetchedAhead is how many runs before its replies a source is asked for. Among thousands it has left the cache by then.
const fetchedAhead = 8

func (p *pack) fetchSource(run int) {
	if run < len(p.runs) {
		prefetch.Value(p.runs[run].source)
	}
}

func isShortOutcome(reply command.Reply) bool {
	return len(reply) > 0 && len(reply) <= shortReplyBytes && reply.Code() == 0
}

// answer ends a command on the common way.
func (r *receiver) answer(now time.Duration, at entryRef, reply []byte) {
	p, e := at.pack, &at.pack.entries[at.index]
	if of := &p.runs[e.run]; of != r.run {
		r.book(now, p)
		r.run = of
		p.fetchSource(int(e.run) + fetchedAhead)
	}
	r.sums.add(e)
	e.marks, p.open, p.kept = e.marks&^isOpen, p.open-1, p.kept-1
	if e.form.hasOurNumber() {
		r.run.session.acknowledge(e.number)
	}
	s := r.run.source
	if r.queue.Reply(&s.queued, e.tag, reply); e.marks&inLine != 0 {
		r.lines.leave(s.line, e.place, true)
	} else if s.lone == at {
		s.lone.pack = nil
	}
}

// book tells the ledger of the outcomes in the sums, which are all from one pack.
func (r *receiver) book(now time.Duration, p *pack) {
	if r.run == nil {
		return
	}
	r.ledger.verdicts += uint64(r.count)
	r.ledger.served(now, r.run, r.count, r.cost)
	r.ledger.fly(r.run.holding, -r.credit)
	if r.ledger.hold(r.run.holding, -r.bytes); r.anyNumbered {
		r.run.session.activeAt, r.ledger.failures = r.clock.nanosAt(p.sentAt), failures{}
	}
	r.run, r.sums = nil, sums{}
}

// receiveUncommon reports whether anybody waited for the reply, and whether that shows the replica to work.
func (r *receiver) receiveUncommon(now time.Duration, p *pack, index int, reply command.Reply) (awaited, ran bool) {
	r.book(now, p)
	code, l, e := codeOf(reply), p.link, &p.entries[index]
	if code.IsOutcome() || code == command.CodeOOM {
		r.ledger.verdicts++
	}
	switch {
	case code != 0 && reply.IsHeldUp():
		l.pingAt = now // in case a freeze has put this client's time behind
	case code == command.CodeLoading, code == command.CodeClusterDown:
		r.links.setReady(now, l, false)
	case code == command.CodeTryAgain && !reply.IsCrowded() && l.health(now) < Shedding:
		r.links.rest(now, l, Shedding)
	}
	if bytes.Equal(reply, admit.Overloaded) {
		r.queue.TurnedBack(int(e.cost))
	}
	isNew := e.stray == nil
	if isNew {
		r.strays.borrow(entryRef{p, index})
	}
	cmd := e.liveStray()
	if e.marks, p.open = e.marks&^isOpen, p.open-1; cmd != nil {
		cmd.open--
		r.settler.settle(now, cmd, heard{from: l, reply: reply, code: code, named: e.marks&namesOthers != 0})
	}
	if isNew {
		r.strays.keep(cmd)
	}
	return cmd != nil, code.IsOutcome()
}

// learnFrom takes what an outcome for an entry says about the replica, and about what was sent before it.
func (r *receiver) learnFrom(now time.Duration, p *pack, index int, timed bool) {
	l := p.link
	r.landBefore(l, p.position<<indexBits|uint64(index))
	if p.position < l.front {
		return
	}
	// Only winners are timed, and each counts for little: the backlog of a
	// replica that has just thawed says nothing about how long to wait.
	r.links.noteAnswer(p)
	if l.advance(now, p); !timed {
		return
	}
	r.queue.Timed(r.withoutOwnDelay(now-p.sentAt, l), l.queued)
	if !r.links.isSlowAlone(now, p) {
		r.links.trip.observe(min(now-p.sentAt, 2*r.links.trip.suspectAfter()))
	}
}

// withoutOwnDelay leaves at least the path that is known, since the delay is only an estimate.
func (r *receiver) withoutOwnDelay(trip time.Duration, l *link) time.Duration {
	return max(trip-r.ownDelay, min(trip, r.queue.Path()+l.queued))
}

// landBefore gives back the credit of the commands that an answered one has passed.
// Later ones of its pack keep theirs, since they may still be in the replica's queue.
func (r *receiver) landBefore(l *link, tag uint64) {
	for at := max(l.inFlightFrom, l.packs.first<<indexBits); at < tag; at = (at>>indexBits + 1) << indexBits {
		p := *l.packs.at(at >> indexBits)
		if p == nil || p.open == 0 {
			continue
		}
		end := min(uint64(len(p.entries)), tag-p.position<<indexBits)
		for i := at % mostEntries; i < end; i++ {
			if e := &p.entries[i]; e.isKept() {
				e.marks &^= holdsCredit
				r.ledger.fly(p.runs[e.run].holding, -int(e.cost))
			} else if cmd := e.liveStray(); cmd != nil {
				r.ledger.releaseCredit(cmd)
			}
		}
	}
	l.inFlightFrom = max(l.inFlightFrom, tag)
}

// codeOf is a reply's code, unless that would mislead the client about the replica or the command.
func codeOf(reply command.Reply) command.Code {
	switch code := reply.Code(); {
	case code == 0:
		return 0
	case reply.BreaksRule():
		return command.CodeNoPerm // one replica's rule, which another may not have yet
	case reply.IsTierMissing():
		return command.CodeErr
	case reply.IsHurried(), reply.IsGroupDown():
		return command.CodeOOM // one tenant's or one group's trouble, and no sign that the replica is shedding
	case reply.IsHeldUp(), reply.IsWithdrawn(), reply.IsChainBroken(), reply.IsPlansInDoubt():
		return command.CodeOOM // this command's trouble, which no later try of it can escape
	default:
		return code
	}
}
