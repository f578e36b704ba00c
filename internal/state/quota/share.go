package quota

import (
	"math/bits"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// How client sessions share their part of the bound.
//
// An owner's sessions may hold no more than is left free afterwards. So one owner
// gets half, a second half of the rest, and there is room for a newcomer whoever
// came before, without any replica having to know how many users there are.
//
// As others take theirs, an owner may find itself beyond its share. Nothing that it
// sends then prolongs its sessions, so what it does not give back by acknowledging
// ends with them, within the horizon.
//
// Inside an owner's share, long replies and new sessions are refused first. An
// edge's clients all use the edge's share, and this keeps its short commands going.
// A session that an edge keeps for one of them, a lodging, counts against itself several
// times more. So it leaves room even for the long replies of the others.
//
// A session that piles up replies behind a number which has not run is refused as early as long replies are.
// Its client may die before it can acknowledge them, and its owner must then have room for the next.
//
// A crowd of owners would leave next to nothing, however little each took. So some room
// is kept for each, which only short replies in sessions that exist can take.

const (
	// An owner's use is weighed in these units: singly for the shortest reply,
	// rising to double for one of heavyReplyBytes.
	unitWeight = 16
	// newSessionWeight leaves the last fifth of a share to the sessions that exist.
	newSessionWeight = unitWeight * 3 / 2
	heavyReplyBytes  = 8 << 10
	// lodgingWeight gives a lodging a sixth or a seventh of what is free. It is not for
	// replies that only wait for a barrier, or a user who acknowledges promptly would be refused.
	lodgingWeight = 4
	// A session piles up once it is pileNumbers beyond a number that has not run.
	pileNumbers = 4 * pageNumbers

	// keptForOwnerBytes is kept from replies that may be longer than shortReplyBytes, and half as much from new sessions.
	keptForOwnerBytes, shortReplyBytes = 1 << 10, 256

	// maxPageOutcomes limits what a client can pile up by giving one number to many
	// commands, since a page is searched from end to end. It counts copies in flight too.
	maxPageOutcomes = 4 * pageNumbers
)

type pageID struct {
	session command.SessionID
	index   uint64
}

// run is some admitted commands that follow each other and fall on one page.
type run struct {
	page     pageID
	commands int
	growth   Footprint
}

// openRun is the latest run, with what was looked up when it began.
type openRun struct {
	run
	open    bool
	session *session  // nil if there is none yet, or if the machine has not been consulted
	entry   Footprint // what its first command adds besides its outcome
	// The page's outcomes and the owner's use, with what is in flight outside this run.
	outcomes int
	used     Footprint
	// lodged is what the session has not acknowledged, if it is a lodging.
	lodged Footprint
}

// admitNumber sets room aside for a command's outcome, or says what to do instead.
func (a *Admission) admitNumber(n *command.Numbering, inner command.Parts) (instead Decision, admitted bool) {
	r := &a.run
	if index := n.Number / pageNumbers; !r.open || r.page.index != index || r.page.session != n.Session {
		a.closeRun()
		a.openRun(pageID{n.Session, index})
	}
	replyBytes := maxReplyBytes(inner)
	growth, weight := outcomeGrowth(replyBytes), unitWeight+min(unitWeight*replyBytes/heavyReplyBytes, unitWeight)
	if r.commands == 0 {
		growth = growth.plus(r.entry)
	}
	if r.session == nil {
		weight = max(weight, newSessionWeight)
	}
	if a.mayPileUp(n) {
		weight = 2 * unitWeight
	}
	// Every other proposer may be doing the same, unseen.
	all, adds := a.limits.sessions, growth.times(a.proposers)
	used := r.used.plus(r.growth.times(a.proposers))
	free := all.minus(a.summary.sessions).minus(a.sessions.times(a.proposers))
	tooLarge := !adds.times(2).within(all)
	mustWait := !a.sessions.plus(growth).within(a.sessionsLimit) && a.sessions != (Footprint{})
	weighed := used.times(int64(weight)).over(unitWeight).plus(r.lodged.times(lodgingWeight))
	inShare := r.outcomes+r.commands < maxPageOutcomes && weighed.plus(adds).within(free.minus(adds))
	if replyBytes > shortReplyBytes {
		inShare = inShare && a.keptForOwners(&a.summary).plus(adds).within(free)
	} else if r.session == nil {
		inShare = inShare && a.keptForOwners(&a.summary).over(2).plus(adds).within(free)
	}
	if !inShare && r.session.waitsFor(n) && r.outcomes+r.commands < maxPageOutcomes {
		// Nothing behind it can be acknowledged before it has run, so it may have the part that is kept for short replies.
		inShare = used.plus(growth).within(free.minus(adds)) && r.session.replyTo(n.Number, a.m.identityUnder(n, inner[0].Bytes)) == nil
	}
	switch {
	case !tooLarge && !mustWait && inShare:
		r.commands++
		r.growth, a.sessions = r.growth.plus(growth), a.sessions.plus(growth)
		return Decision{}, true
	case a.m == nil:
		return Decision{Unsure: true}, false
	case tooLarge:
		return Decision{Refusal: replyTooLarge}, false
	case mustWait:
		return Decision{}, false
	}
	if first := r.session.replyTo(n.Number, a.m.identityUnder(n, inner[0].Bytes)); first != nil {
		// A copy is owed its outcome. To propose it would prolong the session.
		return Decision{Refusal: slices.Clone(first)}, false
	}
	return Decision{Propose: a.acknowledgement(n), Refusal: command.SessionsCrowded}, false
}

// mayPileUp assumes the worst, unless the machine has been consulted.
func (a *Admission) mayPileUp(n *command.Numbering) bool {
	s := a.run.session
	if s == nil {
		return n.Number-n.Acked > pileNumbers
	}
	awaited := max(n.Acked, s.acked) + 1
	if n.Number < awaited+pileNumbers {
		return false
	}
	p := s.pageOf(awaited)
	return p == nil || p.seen&bitOf(awaited) == 0
}

func (a *Admission) keptForOwners(summary *Summary) Footprint {
	return Footprint{keptForOwnerBytes, keptForOwnerBytes}.times(summary.sessionOwners).AtMost(a.limits.sessions.over(4))
}

// waitsFor reports whether a number is the lowest that its client has no reply to, and higher ones have run. The session may be nil.
func (s *session) waitsFor(n *command.Numbering) bool {
	if s == nil || len(s.pages) == 0 || n.Number != max(n.Acked, s.acked)+1 {
		return false
	}
	last := &s.pages[len(s.pages)-1]
	return last.seen != 0 && last.index*pageNumbers+uint64(bits.Len16(last.seen))-1 > n.Number
}

// acknowledgement returns a command that only passes on what a refused one
// acknowledges, or nil if that is no news. Acknowledgements ride on commands, so
// without it an owner that has filled its share could never empty it.
func (a *Admission) acknowledgement(n *command.Numbering) command.Command {
	s, last := a.run.session, &a.acked
	if s == nil || n.Acked <= s.acked || n.Session == last.Session && n.Acked <= last.Acked {
		return nil
	}
	*last = *n
	return command.Acknowledgement(n.Session, n.Acked)
}

func (a *Admission) openRun(page pageID) {
	a.run = openRun{
		run: run{page: page}, open: true, entry: emptyPage.plus(emptySession),
		outcomes: a.byPage[page], used: a.byOwner[page.session.Owner()].times(a.proposers),
	}
	if a.m == nil {
		a.assumeTheWorst(&a.run)
	} else {
		a.lookUp(&a.run)
	}
}

// assumeTheWorst takes the session to be new, all others to be its owner's, and its page to be as long as any.
func (a *Admission) assumeTheWorst(r *openRun) {
	if r.used = r.used.plus(a.summary.sessions); r.page.session.IsLodging() {
		r.lodged = a.summary.sessions
	}
	if r.outcomes += pageNumbers; a.summary.overfullPages > 0 {
		r.outcomes = maxPageOutcomes
	}
}

func (a *Admission) lookUp(r *openRun) {
	all := a.m.sessions
	if r.session = all.find(r.page.session); r.session != nil {
		a.m.sessions.refreshSession(r.session) // frees what the last barrier allows
		a.summary.sessions, r.entry = all.Footprint, emptyPage
		if bytes := r.session.liveBytes; r.page.session.IsLodging() {
			r.lodged = Footprint{int64(withSlack(int(bytes))), bytes}
		}
		if p := r.session.pageOf(r.page.index * pageNumbers); p != nil {
			r.entry, r.outcomes = Footprint{}, r.outcomes+int(p.count)
		}
	}
	if stored := all.byOwner[r.page.session.Owner()]; stored != nil {
		r.used = r.used.plus(*stored)
	}
}

func (a *Admission) closeRun() {
	if r := &a.run; r.open && r.commands > 0 {
		owner := r.page.session.Owner()
		a.byOwner[owner] = a.byOwner[owner].plus(r.growth)
		a.byPage[r.page] += r.commands
		a.batch.runs = append(a.batch.runs, r.run)
	}
	a.run = openRun{}
}

func (a *Admission) releaseRun(r *run) {
	owner := r.page.session.Owner()
	a.sessions = a.sessions.minus(r.growth)
	if left := a.byOwner[owner].minus(r.growth); left == (Footprint{}) {
		delete(a.byOwner, owner)
	} else {
		a.byOwner[owner] = left
	}
	if left := a.byPage[r.page] - r.commands; left == 0 {
		delete(a.byPage, r.page)
	} else {
		a.byPage[r.page] = left
	}
}

// RefusesNewSessions reports whether even a user who has no session yet could not
// start one for a single op.
func (a *Admission) RefusesNewSessions(summary Summary) bool {
	adds := emptySession.plus(emptyPage).plus(outcomeGrowth(opReplyBytes)).times(a.proposers)
	return !summary.sessions.plus(adds).plus(a.keptForOwners(&summary).over(2).atLeast(adds)).within(a.limits.sessions)
}

// SessionsFullness is how much of their part of the bound all client sessions take.
// One user can bring it to a half.
func (m *Machine) SessionsFullness() float64 { return m.sessions.partOf(m.limits.sessions) }

// WantsBarrier reports that many replies have been acknowledged, and are kept
// only because no barrier has passed since.
func (m *Machine) WantsBarrier() bool {
	return m.sessions.freeableBytes > min(m.limits.sessions.MemoryBytes, m.limits.sessions.SnapshotBytes)/8 ||
		m.feed != nil && m.feed.WantsBarrier()
}
