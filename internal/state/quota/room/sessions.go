package room

import (
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/price"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/replies"
)

// admitChained is admit for a chained command or a withdrawal.
func (a *Admission) admitChained(c *command.Decoded, reserved bool) Decision {
	if a.summary.Format < format.Eight {
		return Decision{Refusal: command.ChainBroken}
	}
	d := a.admit(c, reserved)
	if d.Refusal.NeedsRunner() {
		d.Refusal = command.ChainBroken
	}
	return d
}

// admitOutcomeAlone is for a chained command that adds to nothing but its session.
func (a *Admission) admitOutcomeAlone(c command.Command, n *command.Numbering, inner command.Parts) Decision {
	before := a.Sessions
	if instead, admitted := a.admitNumber(n, inner); !admitted {
		return instead
	}
	growth := a.Sessions.Minus(before)
	return Decision{Propose: c, GrowthBytes: int(max(growth.MemoryBytes, growth.SnapshotBytes))}
}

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
	pileNumbers = 4 * price.PageNumbers

	// keptForOwnerBytes is kept from replies that may be longer than shortReplyBytes, and half as much from new sessions.
	keptForOwnerBytes, shortReplyBytes = 1 << 10, 256

	// MaxPageOutcomes limits what a client can pile up by giving one number to many
	// commands, since a page is searched from end to end. It counts copies in flight too.
	MaxPageOutcomes = 4 * price.PageNumbers
)

type pageID struct {
	session command.SessionID
	index   uint64
}

// run is some admitted commands that follow each other and fall on one page.
type run struct {
	page     pageID
	commands int
	growth   price.Footprint
}

// openRun is the latest run, with what was looked up when it began.
type openRun struct {
	run
	open    bool
	session *replies.Session // nil if there is none yet, or if the machine has not been consulted
	entry   price.Footprint  // what its first command adds besides its outcome
	// The page's outcomes and the owner's use, with what is in flight outside this run.
	outcomes int
	used     price.Footprint
	// lodged is what the session has not acknowledged, if it is a lodging.
	lodged price.Footprint
}

// admitNumber sets room aside for a command's outcome, or says what to do instead.
func (a *Admission) admitNumber(n *command.Numbering, inner command.Parts) (instead Decision, admitted bool) {
	r := &a.run
	if index := n.Number / price.PageNumbers; !r.open || r.page.index != index || r.page.session != n.Session {
		a.closeRun()
		a.openRun(pageID{n.Session, index})
	}
	replyBytes := price.MaxReplyBytes(inner)
	growth, weight := price.OutcomeGrowth(replyBytes), unitWeight+min(unitWeight*replyBytes/heavyReplyBytes, unitWeight)
	if r.commands == 0 {
		growth = growth.Plus(r.entry)
	}
	if r.session == nil {
		weight = max(weight, newSessionWeight)
	}
	if a.mayPileUp(n) {
		weight = 2 * unitWeight
	}
	// Every other proposer may be doing the same, unseen.
	all, adds := a.limits.Sessions, growth.Times(a.proposers)
	used := r.used.Plus(r.growth.Times(a.proposers))
	free := all.Minus(a.summary.sessions).Minus(a.Sessions.Times(a.proposers))
	tooLarge := !adds.Times(2).Within(all)
	mustWait := !a.Sessions.Plus(growth).Within(a.sessionsLimit) && a.Sessions != (price.Footprint{})
	weighed := used.Times(int64(weight)).Over(unitWeight).Plus(r.lodged.Times(lodgingWeight))
	inShare := r.outcomes+r.commands < MaxPageOutcomes && weighed.Plus(adds).Within(free.Minus(adds))
	if replyBytes > shortReplyBytes {
		inShare = inShare && a.keptForOwners(&a.summary).Plus(adds).Within(free)
	} else if r.session == nil {
		inShare = inShare && a.keptForOwners(&a.summary).Over(2).Plus(adds).Within(free)
	}
	if !inShare && r.session.WaitsFor(n) && r.outcomes+r.commands < MaxPageOutcomes {
		// Nothing behind it can be acknowledged before it has run, so it may have the part that is kept for short replies.
		inShare = used.Plus(growth).Within(free.Minus(adds)) && r.session.ReplyTo(n.Number, a.m.store.HashKeys.IdentityUnder(n, inner[0].Bytes)) == nil
	}
	switch {
	case !tooLarge && !mustWait && inShare:
		r.commands++
		r.growth, a.Sessions = r.growth.Plus(growth), a.Sessions.Plus(growth)
		return Decision{}, true
	case a.m == nil:
		return Decision{Unsure: true}, false
	case tooLarge:
		return Decision{Refusal: replyTooLarge}, false
	case mustWait:
		return Decision{}, false
	}
	if first := r.session.ReplyTo(n.Number, a.m.store.HashKeys.IdentityUnder(n, inner[0].Bytes)); first != nil {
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
	awaited := max(n.Acked, s.Acked) + 1
	if n.Number < awaited+pileNumbers {
		return false
	}
	p := s.PageOf(awaited)
	return p == nil || p.Seen&replies.BitOf(awaited) == 0
}

func (a *Admission) keptForOwners(summary *Summary) price.Footprint {
	return price.Footprint{MemoryBytes: keptForOwnerBytes, SnapshotBytes: keptForOwnerBytes}.Times(summary.sessionOwners).AtMost(a.limits.Sessions.Over(4))
}

// acknowledgement returns a command that only passes on what a refused one
// acknowledges, or nil if that is no news. Acknowledgements ride on commands, so
// without it an owner that has filled its share could never empty it.
func (a *Admission) acknowledgement(n *command.Numbering) command.Command {
	s, last := a.run.session, &a.acked
	if s == nil || n.Acked <= s.Acked || n.Session == last.Session && n.Acked <= last.Acked {
		return nil
	}
	*last = *n
	return command.Acknowledgement(n.Session, n.Acked)
}

func (a *Admission) openRun(page pageID) {
	a.run = openRun{
		run: run{page: page}, open: true, entry: price.EmptyPage.Plus(price.EmptySession),
		outcomes: a.ByPage[page], used: a.ByOwner[page.session.Owner()].Times(a.proposers),
	}
	if a.m == nil {
		a.assumeTheWorst(&a.run)
	} else {
		a.lookUp(&a.run)
	}
}

// assumeTheWorst takes the session to be new, all others to be its owner's, and its page to be as long as any.
func (a *Admission) assumeTheWorst(r *openRun) {
	if r.used = r.used.Plus(a.summary.sessions); r.page.session.IsLodging() {
		r.lodged = a.summary.sessions
	}
	if r.outcomes += price.PageNumbers; a.summary.overfullPages > 0 {
		r.outcomes = MaxPageOutcomes
	}
}

func (a *Admission) lookUp(r *openRun) {
	all := a.m.sessions
	if r.session = all.Find(r.page.session); r.session != nil {
		a.m.sessions.RefreshSession(r.session) // frees what the last barrier allows
		a.summary.sessions, r.entry = all.Footprint, price.EmptyPage
		if bytes := r.session.LiveBytes; r.page.session.IsLodging() {
			r.lodged = price.Footprint{MemoryBytes: int64(price.WithSlack(int(bytes))), SnapshotBytes: bytes}
		}
		if p := r.session.PageOf(r.page.index * price.PageNumbers); p != nil {
			r.entry, r.outcomes = price.Footprint{}, r.outcomes+int(p.Count)
		}
	}
	if stored := all.ByOwner[r.page.session.Owner()]; stored != nil {
		r.used = r.used.Plus(*stored)
	}
}

func (a *Admission) closeRun() {
	if r := &a.run; r.open && r.commands > 0 {
		owner := r.page.session.Owner()
		a.ByOwner[owner] = a.ByOwner[owner].Plus(r.growth)
		a.ByPage[r.page] += r.commands
		a.batch.runs = append(a.batch.runs, r.run)
	}
	a.run = openRun{}
}

func (a *Admission) releaseRun(r *run) {
	owner := r.page.session.Owner()
	a.Sessions = a.Sessions.Minus(r.growth)
	if left := a.ByOwner[owner].Minus(r.growth); left == (price.Footprint{}) {
		delete(a.ByOwner, owner)
	} else {
		a.ByOwner[owner] = left
	}
	if left := a.ByPage[r.page] - r.commands; left == 0 {
		delete(a.ByPage, r.page)
	} else {
		a.ByPage[r.page] = left
	}
}

// RefusesNewSessions reports whether even a user who has no session yet could not
// start one for a single op.
func (a *Admission) RefusesNewSessions(summary Summary) bool {
	adds := price.EmptySession.Plus(price.EmptyPage).Plus(price.OutcomeGrowth(record.OpReplyBytes)).Times(a.proposers)
	return !summary.sessions.Plus(adds).Plus(a.keptForOwners(&summary).Over(2).AtLeast(adds)).Within(a.limits.Sessions)
}
