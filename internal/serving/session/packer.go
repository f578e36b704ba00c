package session

import (
	"cmp"
	"math"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/serving/admit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// shortBody is the longest command that is not held to a part of the links, even though it may need a runner.
const shortBody = 256

// packer takes runs of commands from the queue, and writes them into packs.
type packer struct {
	config   *Config
	queue    *admit.Queue
	links    *links
	cluster  *cluster
	clock    *clock
	accounts *accounts
	ledger   *ledger
	lines    *lines
	hedger   *hedger
	stats    *Stats

	pacer pacer
	hand  inHand
	names command.Predecessors
	// probe is a command of the present fill that has no predecessors.
	probe entryRef
}

// inHand is the run that is being written.
type inHand struct {
	*admit.Run
	now    time.Duration
	source *Source
	// line is nil unless its commands need places.
	line *line
	link *link
	// account and session are nil until a command needs them.
	account *account
	session *session
	// pack is where the last command went, and so its last run is this one.
	pack *pack
	// date is that of those which may reserve. It is zero until one might, and isLate means that they must not be sent.
	date   command.Time
	isLate bool

	sums
}

// dispatch sends queued commands, as credit and the pace allow. It returns
// the time before which it could send no more.
//
// What leaves together goes to one replica, but for commands that belong elsewhere. To deal them out
// to all five would spread the load no better over a millisecond, for five times the packets.
func (p *packer) dispatch(now time.Duration) (hold time.Duration) {
	p.pacer.follow(p.links.trip.mean)
	for p.queue.Len() > 0 {
		l, credit := p.links.pick(now, 0, Silent), p.credit()
		if l == nil || !p.maySend(credit) {
			// Only news from a replica can end this wait.
			return now + sweepEvery
		}
		paced := !p.makeFullPack(min(credit, p.queue.Len()))
		if paced && !p.pacer.take(now) {
			break
		}
		if p.fill(now, l, credit) > 0 {
			p.links.turn = l.replica + 1
		} else if paced {
			p.pacer.earn(1)
		}
	}
	return p.pacer.readyAt()
}

// credit is the cost of the commands that may leave now.
func (p *packer) credit() int {
	if p.ledger.bytes >= p.config.MaxBytes/2 {
		return 0
	}
	return p.queue.RequestCredit()
}

// maySend reports whether a command may leave, with that much credit left.
func (p *packer) maySend(credit int) bool {
	return credit > 0 || p.queue.Favour(admit.Holding{Cost: math.MaxInt, Bytes: p.config.MaxBytes / 2})
}

// makeFullPack reports whether that many of the queued commands need not wait
// for the pace. Bytes count too: few long commands fit in a pack, and the pace
// alone would not carry them away as fast as they come.
func (p *packer) makeFullPack(commands int) bool {
	return commands >= fullPackCommands || commands*(p.queue.Bytes()/p.queue.Len()) >= FullPackBytes
}

// fill sends one pack's worth of queued commands, and returns how many.
func (p *packer) fill(now time.Duration, turn *link, credit int) (sent int) {
	for room := FullPackBytes; room > 0 && p.maySend(credit); {
		r := p.queue.NextRun(now)
		if r == nil {
			break
		}
		p.pickUp(now, r, turn)
		room -= p.writeRun(min(credit, r.Turn), room)
		sent, credit = sent+p.hand.count, credit-p.hand.cost
	}
	p.hand = inHand{}
	p.pacer.commands += sent
	p.hedger.sent(now, sent, p.probe)
	p.probe = entryRef{}
	return sent
}

func (p *packer) pickUp(now time.Duration, r *admit.Run, turn *link) {
	s, h := sourceOf(r.Source), &p.hand
	*h = inHand{Run: r, now: now, source: s, link: turn}
	if s.ordered && (r.Count > 1 || s.line != nil || s.lone.pack != nil) {
		h.line = p.lines.open(s)
		h.link = h.line.steer(now, turn)
	}
}

// writeRun takes commands of the run in hand until it has that much cost, or that many bytes, and returns the bytes.
// If even the first must wait, it sets the source aside.
func (p *packer) writeRun(cost, bytes int) (taken int) {
	h := &p.hand
	rest, count, refusedCost := h.Commands, 0, 0
	for count == 0 || count < h.Count && h.cost < cost && taken < bytes {
		tag, cmd, after, _ := rest.Next()
		t := traitsOf(cmd)
		refusal := p.refusalOf(cmd, t)
		if refusal == nil && !p.write(tag, cmd, t) {
			refusal = p.refusalIfStuck(cmd)
			if refusal == nil {
				break
			}
		}
		if refusal != nil {
			p.queue.Reply(h.Source, tag, refusal)
			refusedCost += t.cost
		}
		rest, count, taken = after, count+1, len(h.Commands)-len(after)
	}
	if h.line != nil {
		p.lines.closeIfEmpty(h.line)
	}
	if count == 0 {
		p.queue.Postpone()
		return 0
	}
	p.ledger.hold(h.Holding, h.bytes)
	p.ledger.fly(h.Holding, h.cost)
	if refusedCost > 0 {
		p.queue.Served(refusedCost)
	}
	p.queue.TakeRun(count, taken, h.cost+refusedCost)
	return taken
}

// refusalOf returns why a command must not be sent at all, or nil.
func (p *packer) refusalOf(cmd command.Command, t traits) command.Reply {
	h := &p.hand
	if t.marks&hasID != 0 && p.clock.cameBeforeTheTime(cmd, h.ArrivedAt) {
		return command.HeldUp
	}
	if !t.mayReserve {
		return nil
	}
	if t.form == foreign && h.ArrivedAt < p.cluster.succeededAt && cmd.Kind() == command.KindNumbered {
		return replyNoReplica // another copy may have run in the cluster that its client meant
	}
	if h.date == 0 || p.clock.hasSkews() {
		h.date, h.isLate = p.clock.dateOfReserve(h.now, h.Run, cmd)
		h.pack = nil
	}
	if h.isLate && cmd.MayReserve() {
		return command.HeldUp
	}
	return nil
}

// write puts a command in a pack, or reports false if it must wait.
func (p *packer) write(tag uint64, cmd command.Command, t traits) bool {
	h := &p.hand
	if p.config.HasUsers && h.Holding.Guest == command.Nobody && h.Holding.Bytes+h.bytes+len(cmd)+commandOverhead > littleBytes {
		p.accounts.makeGuest(h.Holding)
		h.account, h.session = nil, nil
	}
	if t.marks&mayWait != 0 && !p.hasRoomForRunner(t) {
		return false
	}
	var after []uint64
	if h.line != nil {
		if after = p.lines.find(h.line, cmd); len(after) > 0 && !p.mayFollow(cmd, t, after) || h.line.uses.len() >= mostUses {
			return false
		}
	}
	if len(after) > 0 || h.expectsFollowers(cmd, t) {
		t.form = chained
	}
	if t.form.hasOurNumber() && !p.findSession(cmd) || len(after) > 0 && !h.line.canName(after, h.session, h.link) {
		return false
	}
	if t.isCall && h.Patient {
		if t.marks |= inCallLimit; !h.Holding.Calls.Take(h.now) {
			return false
		}
	}
	e := p.encode(cmd, t, after)
	e.tag = tag
	if h.add(e); h.line != nil {
		p.lines.join(h.line, h.pack, e)
	} else if h.source.ordered {
		h.source.lone = entryRef{h.pack, len(h.pack.entries) - 1}
	}
	return true
}

// expectsFollowers reports whether to chain a command that has no predecessors. A read cannot be named otherwise. A write
// can, but only a chained one keeps its followers behind it while a replica that is nearly full looks its keys up.
func (h *inHand) expectsFollowers(cmd command.Command, t traits) bool {
	wanted := t.form == bare && h.now < h.source.conflictsUntil || t.form == numbered && h.line != nil && !cmd.MayNeedRunner()
	return wanted && t.marks&uncommon == 0 && cmd.MayBeChained()
}

func (p *packer) hasRoomForRunner(t traits) bool {
	h := &p.hand
	if t.isCall && p.accounts.invite(h.Holding) {
		h.account, h.session = nil, nil
	}
	return p.links.haveRoom(h.Holding.RunnerBytes, p.ledger.runnerBytes)
}

// mayFollow reports whether a command may go before its predecessors are answered, if it can name them.
func (p *packer) mayFollow(cmd command.Command, t traits, after []uint64) bool {
	h, ln := &p.hand, p.hand.line
	if h.source.conflictsUntil = h.now + conflictsLast; ln.link == nil {
		if l := ln.places.at(after[0]).link; h.link.betterThan(l, h.now) {
			ln.moveTo(h.link)
		} else {
			ln.moveTo(l)
			h.link = l
		}
	}
	return !ln.hasTroubleOn(p.lines.found) && t.marks&uncommon == 0 && cmd.MayBeChained()
}

// findSession gives the run in hand a session with room for a command, or reports false if that must wait.
func (p *packer) findSession(cmd command.Command) bool {
	h := &p.hand
	if h.session == nil || !h.session.hasRoom() {
		if h.account == nil {
			h.account = p.accounts.of(h.now, h.Holding)
		}
		if h.pack = nil; h.line == nil {
			h.session = p.accounts.sessionWithRoom(h.now, h.account, h.Persistent, nil)
		} else {
			h.session = p.accounts.sessionWithRoom(h.now, h.account, h.Persistent, h.line.session)
			h.line.session = h.session
		}
	}
	return !h.account.isLodging || h.account.lodgerHasRoom(cmd)
}

// encode gives a command its number, its date and its entry.
func (p *packer) encode(cmd command.Command, t traits, after []uint64) *entry {
	h := &p.hand
	var n command.Numbering
	var from uint64
	if p.names = p.names[:0]; t.form.hasOurNumber() {
		n = h.session.numbering(h.session.take(cmd, t.form))
	}
	if len(after) > 0 {
		p.names, from = h.line.name(p.names, after, n.Number)
		t.marks |= namesOthers
		p.stats.Chained++
	}
	to := p.packFor(cmd, t, from)
	e := to.write(cmd, t.form, &n, p.names)
	e.number, e.cost, e.run, e.marks = n.Number, uint16(t.cost), uint16(len(to.runs)-1), e.marks|t.marks|holdsCredit
	if to.kept++; h.source.acknowledges != nil {
		e.marks |= isSpecial
	}
	if t.marks&mayWait != 0 {
		p.ledger.holdForRunner(h.Holding, len(cmd)+commandOverhead)
	}
	if cmd.TakesArrival() {
		p.clock.date(to.body(e), h.ArrivedAt)
		to.link.carriesID = to.link.carriesID || t.marks&hasID != 0
	}
	if p.probe.pack == nil && len(after) == 0 {
		p.probe = entryRef{to, len(to.entries) - 1}
	}
	return e
}

// packFor returns the pack in which a command goes, whose last run is then the one in hand.
func (p *packer) packFor(cmd command.Command, t traits, from uint64) *pack {
	h := &p.hand
	l, owner, date := h.link, command.Nobody, command.Time(0)
	if t.isCall {
		l = cmp.Or(p.links.home(h.now, cmd), l)
	}
	if h.Holding.Guest != command.Nobody {
		owner = sentFor(cmd, t.form, h.Holding, h.session)
	}
	if t.mayReserve && !h.isLate {
		date = h.date
	}
	if to := h.pack; to != nil && to.link == l && to.position >= from && to.takes(owner, date) {
		to.Date = cmp.Or(to.Date, date)
		return to
	}
	to := p.links.packFor(h.now, l, owner, date, from)
	if !h.isLate {
		date = h.date
	}
	to.runs = append(to.runs, run{
		source: h.source, holding: h.Holding, session: h.session,
		arrivedAt: h.ArrivedAt, patientUntil: h.Deadline, date: date, patient: h.Patient, persistent: h.Persistent,
	})
	to.allowUntil(h.Deadline, p.config.Timeout)
	h.pack, to.datedBy = to, p.clock.atZero
	return to
}
