package session

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

const (
	// A hedge is not free: a write's duplicate conflicts with it, so both take
	// the classic path. Hedges and retries together may add a tenth to the
	// load. The savings cover all that one replica has in flight.
	budgetShare       = 0.1
	budgetMost        = 4096
	budgetRefillEvery = 20 * time.Millisecond
)

// retrier sends strays again, and gives them up in the end.
type retrier struct {
	config   *Config
	queue    *admit.Queue
	links    *links
	accounts *accounts
	ledger   *ledger
	strays   *strays
	random   dice
	stats    *Stats

	budget  bucket
	leaving bool // see Client.Leave
	// wayOpened means that a link has become ready since the last review. Commands that had nowhere to go need wait no longer.
	wayOpened bool

	after   []uint64
	names   command.Predecessors
	scratch []byte
}

// send gives a link another copy of a command, unless its line has moved to one that is as good, or it must follow others.
func (r *retrier) send(now time.Duration, cmd *stray, l *link) {
	if !cmd.withdrawing && cmd.hasPredecessors() {
		r.strays.await(cmd)
		return
	}
	if cmd.line != nil {
		l = cmd.line.together(now, cmd, l)
	}
	r.sendBehind(now, cmd, l, nil)
}

// sendBehind sends a copy that names these places of its line, which must be all its predecessors.
func (r *retrier) sendBehind(now time.Duration, cmd *stray, l *link, after []uint64) {
	if cmd.form == unformed {
		r.renumber(now, cmd, after)
	}
	to := r.writeCopy(now, cmd, l, after)
	cmd.sends, cmd.first, cmd.last, cmd.asked = cmd.sends+1, cmp.Or(cmd.first, l), l, cmd.asked|l.bit()
	cmd.waits, cmd.retryAt = false, now+r.links.overdueAfter(cmd.sends)
	r.strays.reviewAt = min(r.strays.reviewAt, cmd.retryAt)
	if cmd.withdrawing {
		cmd.unname()
	} else if cmd.line != nil {
		cmd.line.noteCopy(cmd, to)
	}
}

// renumber gives a form to a stray that has none.
func (r *retrier) renumber(now time.Duration, cmd *stray, after []uint64) {
	switch reads := cmd.body.IsRead(); {
	case len(after) > 0:
		cmd.form, cmd.session = chained, cmd.line.places.at(after[0]).session
	case reads && cmd.goesAlone:
		cmd.form = bare
		return
	default:
		if cmd.form = numbered; reads {
			cmd.form = chained
		}
		cmd.session = r.accounts.sessionWithRoom(now, r.accounts.of(now, cmd.holding), cmd.persistent, cmd.session)
	}
	cmd.number = cmd.session.take(cmd.body, cmd.form)
}

// writeCopy puts a copy, or a withdrawal in its place, in a pack.
func (r *retrier) writeCopy(now time.Duration, cmd *stray, l *link, after []uint64) *pack {
	body, f := cmd.body, cmd.form
	var n command.Numbering
	var from uint64
	if r.names = r.names[:0]; cmd.withdrawing && l.withdraws(cmd) {
		r.scratch = cmd.appendWithdrawal(r.scratch[:0])
		body, f = r.scratch, foreign
	} else if f.hasOurNumber() {
		n = cmd.session.numbering(cmd.number)
	}
	if len(after) > 0 {
		r.names, from = cmd.line.name(r.names, after, cmd.number)
	}
	to := r.links.packFor(now, l, sentFor(cmd.body, cmd.form, cmd.holding, cmd.session), cmd.date, from)
	e := to.write(body, f, &n, r.names)
	if e.stray, e.number = cmd, cmd.life; len(after) > 0 {
		e.marks, cmd.marks = e.marks|namesOthers, cmd.marks|namesOthers
	}
	to.allowUntil(cmd.giveUpAt, r.config.Timeout)
	l.carriesID = l.carriesID || cmd.marks&hasID != 0
	cmd.open++
	return to
}

// reroute finds another way for a command whose copy on from has failed.
func (r *retrier) reroute(now time.Duration, cmd *stray, from *link) {
	if cmd.persistent && cmd.doubtful && cmd.form.hasOurNumber() {
		cmd.session.waitFor(cmd.number)
	}
	if r.strays.reviewAt = now; cmd.hasLaterCopy(from) {
		return
	}
	switch r.waitOutOutage(now, cmd); {
	case !cmd.mayRun() && cmd.refusal != nil && now > cmd.patientUntil:
		r.giveUp(now, cmd)
	case cmd.awaitsRoom && !cmd.mayRun():
	case !cmd.withdrawing && cmd.hasPredecessors():
		if !cmd.mayRun() {
			cmd.dropNumber() // its predecessors may have new ones by the time that it goes
		}
		r.strays.await(cmd)
	case !r.offerElsewhere(now, cmd):
		cmd.retryAt = now + r.random.jitter(min(timeouts.FirstRetry<<min(cmd.sends, 16), timeouts.LongestRetry))
	}
}

// offerElsewhere gives a command to a replica that was not asked yet, at once and free: this copy replaces one, and adds no load.
func (r *retrier) offerElsewhere(now time.Duration, cmd *stray) bool {
	target := r.links.pick(now, cmd.asked, Slow)
	if target != nil {
		r.stats.Reroutes++
		r.send(now, cmd, target)
	}
	return target != nil
}

// reviewAll also drops the strays that are answered, and works out when it is next needed.
func (r *retrier) reviewAll(now time.Duration) {
	ss := r.strays
	if now >= ss.reviewAt {
		ss.reviewAt = never
		for _, cmd := range ss.all {
			if !cmd.done {
				r.review(now, cmd)
			}
			if !cmd.done {
				if ss.reviewAt = min(ss.reviewAt, cmd.retryAt, cmd.giveUpAt); cmd.open == 0 {
					ss.reviewAt = now
				}
			}
		}
		r.wayOpened = false
	}
	ss.all = slices.DeleteFunc(ss.all, func(cmd *stray) bool { return cmd.done })
}

func (r *retrier) review(now time.Duration, cmd *stray) {
	r.waitOutOutage(now, cmd)
	r.persist(now, cmd)
	refusedAllRound, closed := cmd.open == 0 && !cmd.mayRun(), cmd.source.queued.Closed()
	switch {
	case closed && cmd.marks&mayWait != 0 && cmd.open > 0 && now < cmd.giveUpAt:
		// A replica still holds it, so to hang up must not make room for another.
	case closed && now >= cmd.retryAt:
		r.strays.finish(now, cmd, nil) // nobody is waiting, so it is worth no retry
	case refusedAllRound && cmd.awaitsRoom:
		r.beginAnew(now, cmd)
	case now >= cmd.giveUpAt, refusedAllRound && now > cmd.patientUntil:
		r.giveUp(now, cmd)
	case cmd.waits && !cmd.withdrawing:
	case r.wayOpened && cmd.open == 0 && cmd.last.health(now) >= NotReady && r.offerElsewhere(now, cmd):
	case now >= cmd.retryAt:
		r.retry(now, cmd)
	}
}

// waitOutOutage gives a command that no replica could take as long as its caller has. An overload does
// not count, since a command that keeps its number holds back the acknowledgement of all that follow.
func (r *retrier) waitOutOutage(now time.Duration, cmd *stray) {
	if cmd.open > 0 || cmd.mayRun() || cmd.patientUntil <= cmd.giveUpAt || r.leaving || cmd.body.MayReserve() {
		return
	}
	if code := cmd.refusal.Code(); !r.links.anyReady() || code == command.CodeClusterDown || code == command.CodeLoading {
		cmd.giveUpAt = max(cmd.giveUpAt, min(now+r.config.Deadline, cmd.patientUntil))
	}
}

// persist gives a persistent command that may have run more time, for as long as the replicas can know its session.
// A later copy is safe, since a session that they have forgotten is refused by its birth.
func (r *retrier) persist(now time.Duration, cmd *stray) {
	if !cmd.persistent || now < cmd.giveUpAt || !cmd.mayRun() || r.leaving || now-cmd.sentAt > command.DefaultSessionHorizon {
		return
	}
	if !r.links.anyReady() {
		cmd.noteRefusal(nil) // there may be room when the outage ends
	} else if cmd.refusal.Code() == command.CodeOOM && !cmd.withdrawing {
		return // its number holds back its session's acknowledgements, and so the very room that it may be waiting for
	} else if cmd.refusal.IsCrowded() {
		cmd.withdrawing = true // no write needs less room, so none is refused that could run without it
	}
	cmd.giveUpAt = now + r.config.Deadline
	r.ledger.releaseCredit(cmd) // or new commands would wait behind it when the outage ends
	// The outage has spent the budget, which alone would take minutes over thousands of these. One copy in each such time is no storm.
	r.budget.earn(1)
	cmd.retryAt = now
}

// retry sends another copy if the budget allows. If not, the next sweep tries again.
func (r *retrier) retry(now time.Duration, cmd *stray) {
	target := cmp.Or(r.links.pick(now, cmd.last.bit(), Shedding), r.links.pick(now, 0, Silent))
	if target != nil && r.budget.take(now) {
		r.stats.Retries++
		r.send(now, cmd, target)
	}
}

// giveUp is fail, unless the command is of a deep pipeline and has only met a lack of time or room.
func (r *retrier) giveUp(now time.Duration, cmd *stray) {
	if cmd.open > 0 || cmd.doubtful || cmd.refusal.Code() != command.CodeTryAgain || !r.onlySlowed(now, cmd) {
		r.fail(now, cmd)
		return
	}
	cmd.dropNumber()
	cmd.awaitsRoom, cmd.retryAt, r.strays.reviewAt = true, now, now
}

// fail answers a command that has no outcome, with the truth about whether it may have one.
func (r *retrier) fail(now time.Duration, cmd *stray) {
	if cmd.isOurs() && !cmd.isCrowdedGuest() {
		r.ledger.failures.add(now, whyFailed(cmd))
	}
	switch {
	case cmd.mayRun() && !cmd.body.IsRead():
		r.stats.Unknown++
		r.strays.finish(now, cmd, replyUnknown)
	case cmd.mayRun() || cmd.refusal == nil: // a read changes nothing, so it is safe to repeat
		r.stats.Shed++
		r.strays.finish(now, cmd, replyNoAnswer)
	default:
		r.stats.Shed++
		r.strays.finish(now, cmd, cmd.refusal)
	}
}

// onlySlowed reports whether a refusal must be kept from a command's caller. A deep
// pipeline is never refused for lack of time or room, for as long as its user is being served.
func (r *retrier) onlySlowed(now time.Duration, cmd *stray) bool {
	return cmd.patient && now-cmd.holding.ServedAt < r.queue.Outage()
}

// awaitRoom takes a replica's word that it has no room for such a command. More copies
// would only crowd the others too, so those that are out get the time to be refused.
func (r *retrier) awaitRoom(now time.Duration, cmd *stray) {
	cmd.holding.Calls.Restart()
	// A command that may have run keeps its number, and with it the room that it waits for. So its time must end.
	if !cmd.awaitsRoom {
		cmd.awaitsRoom, cmd.giveUpAt = true, now+r.config.Deadline
	}
	if cmd.retryAt = now + r.random.jitter(timeouts.LongestRetry); cmd.open > 0 {
		cmd.retryAt += r.config.Timeout
	}
	r.strays.reviewAt = now
}

// beginAnew sends a command of a deep pipeline as if for the first time, once every copy has been refused. It has
// kept its credit, so that its source sends no more in its place. Its user's limit on calls decides when it goes.
func (r *retrier) beginAnew(now time.Duration, cmd *stray) {
	if r.ledger.releaseCall(cmd); cmd.form != unformed {
		cmd.dropNumber()
	}
	if !r.onlySlowed(now, cmd) {
		r.fail(now, cmd)
		return
	}
	l := r.links.pick(now, 0, Silent)
	if now < cmd.retryAt || l == nil || !r.takeCall(now, cmd) {
		return
	}
	cmd.attempts = attempts{last: l, refusal: cmd.refusal, sentAt: now, retryAt: now, giveUpAt: now + r.config.Deadline}
	if cmd.patientUntil = max(cmd.patientUntil, now+r.config.Timeout); cmd.body.HasCall() {
		l = cmp.Or(r.links.home(now, cmd.body), l)
	}
	r.send(now, cmd, l)
}

// takeCall reports whether a command that begins anew may go. A follower takes no place, which its predecessor might need.
func (r *retrier) takeCall(now time.Duration, cmd *stray) bool {
	if cmd.hasPredecessors() {
		return true
	}
	ok := cmd.holding.Calls.Take(now)
	if ok {
		cmd.marks |= inCallLimit
	}
	return ok
}
