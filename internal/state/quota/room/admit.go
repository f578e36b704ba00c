package room

import (
	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/claim"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/eval"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/price"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/store"
)

// The replies with which an Admission refuses. Such a command has not run.
var (
	ReplyFull     = command.AppendError(nil, command.CodeOOM, "the configured bound has no room for anything new")
	replyTooLarge = command.AppendError(nil, command.CodeOOM, "the command is too large for the configured bound; split it, or raise the bound")
)

// TooLarge refuses a command that the bounds could not take, however empty the store.
func TooLarge(c command.Command) Decision {
	return orWatchWithoutRoom(Decision{Refusal: replyTooLarge}, c)
}

// Admission keeps one proposer's commands inside the bounds. The machine itself
// never refuses for lack of room: that would depend on other keys, and so on the
// order of commands that are meant to commute.
//
// It cannot know what a command will meet, since other commands and barriers may
// come first. So it counts the most that each could add in any state, from now
// until it has been applied, and allows each proposer an equal part of that.
//
// The machine is usually busy on another goroutine, so an Admission goes by its
// Summary, and assumes the worst of every key and session. That admits nearly all
// commands. It never refuses on that assumption, but asks for a look at the machine.
// For keys, the machine's own goroutine can take that look, and send back a [Finding].
type Admission struct {
	config    capacity.Config
	fixed     price.Footprint // the config's
	limits    capacity.Limits
	proposers int64
	// What one proposer's commands in flight may add, and what they could.
	recordsLimit, sessionsLimit price.Footprint
	Records, Sessions           price.Footprint
	// The last, by owner; and how many of those commands fall on each page.
	ByOwner map[command.Owner]price.Footprint
	ByPage  map[pageID]int
	shares  *tenantShares
	claims  claimingRule

	// Of the batch being filled. m is nil unless the machine has been consulted.
	m       *Finder
	summary Summary
	batch   *Allotment
	stamp   command.Time
	Refused store.Need // the least that there is no room for
	run     openRun
	acked   command.Numbering // the last acknowledgement that was proposed on its own

	// Of the command in hand. finding is valid if found is set.
	finding Finding
	found   bool
	decoded command.Decoded // scratch
}

// decode is for a command that is off the usual way.
func (a *Admission) decode(c command.Command) *command.Decoded {
	a.decoded.Decode(c)
	return &a.decoded
}

// Allotment is the room that is set aside for one batch until it has been applied. The zero value is empty.
type Allotment struct {
	records price.Footprint
	runs    []run
}

// Ticket is what a command holds while it waits for room in a share. The zero value is none.
type Ticket struct {
	Wait *claim.Wait
}

// Decision says what to do with a command. Without Propose or Refusal it must wait
// until an Allotment is released, unless it is Unsure.
type Decision struct {
	// Unsure means that the Summary does not tell. Ask again after Consult.
	Unsure bool
	// NeedsFinding says that it is unsure about keys, so that AdmitFound would do as well.
	NeedsFinding bool
	// NeedsClaim says that the Refusal is only for now: the command may fit after a Wait.
	NeedsClaim bool
	// MayBeStale says that the Refusal is for lack of room, and so is wrong if the machine has yet to hear of a record.
	MayBeStale bool
	// Propose is to be added to the batch, before the next command is admitted. It may have claim.Conditions.
	Propose command.Command
	// Refusal, if set, is the client's reply: an error, or the outcome of a command
	// of which this is a copy. Nobody then waits for Propose. Or it says that the command needs a runner.
	Refusal command.Reply
	// GrowthBytes is the most that Propose can add to the machine's Footprint, of
	// either kind. The proposer counts it against Config.UnsettledBytes.
	GrowthBytes int
}

// NewAdmission returns the admission of proposer self, among that many.
func (fd *Finder) NewAdmission(self, proposers int) *Admission {
	a := &Admission{config: fd.store.Config, proposers: int64(proposers), ByOwner: map[command.Owner]price.Footprint{}, ByPage: map[pageID]int{}}
	a.fixed, a.shares, fd.store.Census.Crowds.Proposers = fd.store.Fixed, new(tenantShares), a.proposers
	a.claims = claimingRule{tenantShares: a.shares, book: claim.NewBook(self, proposers)}
	a.Confine(fd.store.Config.Room())
	return a
}

// Confine has it go by the least [Config.Room] of the replicas, since each must hold what it admits.
func (a *Admission) Confine(room price.Footprint) {
	a.limits = a.config.LimitsWithin(room)
	a.divide()
}

// divide works out this proposer's part of the limits.
func (a *Admission) divide() {
	a.recordsLimit, a.sessionsLimit = a.limits.InFlight.Over(a.proposers), a.limits.Sessions.Over(4*a.proposers)
}

// Fullness is [Machine.Fullness] within the room that it is confined to. If room is kept for tenants, it is that of the common room.
func (a *Admission) Fullness(summary Summary) float64 {
	records, limit := summary.records, a.limits.Records
	if kept := a.keptForTenants(&summary); kept != (price.Footprint{}) {
		records, limit = records.Plus(kept).Minus(summary.ledger.Promised), limit.Minus(summary.ledger.Promised)
	}
	return records.PartOf(limit)
}

// Begin starts a batch, which must be proposed with that stamp. The summary must
// include all commands whose Allotments have been released.
func (a *Admission) Begin(batch *Allotment, stamp command.Time, summary Summary) {
	a.batch, a.stamp, a.summary, a.acked = batch, stamp, summary, command.Numbering{}
	a.Refused = LeastRefused(&a.limits, summary.records)
	commonRefuses := store.NeedEnd
	if kept := a.keptForTenants(&summary); kept != (price.Footprint{}) {
		// The common room stops earlier, and a tenant within its share may go as far as a renewal.
		if commonRefuses = LeastRefused(&a.limits, summary.records.Plus(kept)); a.Refused > store.NeedRenewal {
			a.Refused = store.NeedEnd
		}
	}
	a.shares.begin(&a.summary.ledger, commonRefuses)
	a.Book(&a.summary, stamp)
}

// LeastRefused returns the least need that there is no room for, beside records of that size.
func LeastRefused(l *capacity.Limits, records price.Footprint) store.Need {
	switch {
	case records.Below(l.Records):
		return store.NeedEnd
	case records.Below(l.LargeGrowth):
		return store.NeedNew
	case records.Below(l.SmallGrowth):
		return store.NeedLargeGrowth
	case records.Below(l.Renewals):
		return store.NeedSmallGrowth
	}
	return store.NeedRenewal
}

// Consult lends the Admission the machine that the Summary describes, until End.
func (a *Admission) Consult(m *Finder) {
	a.closeRun()
	a.m = m
}

// Consulting reports whether it has been lent the machine, which it keeps until End.
func (a *Admission) Consulting() bool { return a.m != nil }

// End finishes the batch.
func (a *Admission) End() {
	a.closeRun()
	a.batch, a.m = nil, nil
}

// Release empties an Allotment, once all its commands have been applied. To give up
// waiting for them is not enough.
func (a *Admission) Release(batch *Allotment) {
	a.Records = a.Records.Minus(batch.records)
	for i := range batch.runs {
		a.releaseRun(&batch.runs[i])
	}
	batch.records, batch.runs = price.Footprint{}, batch.runs[:0]
}

// Withdraw ends a Ticket, whatever has become of its command.
func (a *Admission) Withdraw(t Ticket) {
	t.Wait.Withdraw()
}

// Admit decides on the batch's next command, which must be valid.
func (a *Admission) Admit(c *command.Decoded) Decision {
	a.found, a.claims.inHand = false, nil
	return a.decide(c, false)
}

// Reserve sets room aside for a command before its Finding is made, if there is any. A key
// that is found may be deleted and its room be taken, so from then on the command counts as in flight.
func (a *Admission) Reserve(c command.Command) (reserved price.Footprint, ok bool) {
	reserved = price.RecordsGrowth(a.decode(c).Parts)
	if ok = a.Records.Plus(reserved).Within(a.recordsLimit); ok {
		a.Records = a.Records.Plus(reserved)
	}
	return reserved, ok
}

// Unreserve ends a reservation, once its command has been admitted or refused.
func (a *Admission) Unreserve(reserved price.Footprint) { a.Records = a.Records.Minus(reserved) }

// AdmitFound is Admit for a command that has a reservation, and perhaps a Ticket whose wait is over.
func (a *Admission) AdmitFound(c *command.Decoded, f Finding, t Ticket) Decision {
	a.finding, a.found, a.claims.inHand = append(a.finding[:0], f...), true, t.Wait
	return a.decide(c, true)
}

func (a *Admission) decide(c *command.Decoded, reserved bool) Decision {
	if a.summary.Format < format.Eleven && hasWindow(c) {
		return Decision{Refusal: command.WindowNeedsFormat11}
	}
	if c.Numbering.Chained {
		return a.admitChained(c, reserved)
	}
	return orWatchWithoutRoom(a.admit(c, reserved), c.Command)
}

// orWatchWithoutRoom lets a WATCH that was refused go on as a read, so that a full store still takes transactions.
func orWatchWithoutRoom(d Decision, c command.Command) Decision {
	if d.Refusal != nil && d.Propose == nil {
		if watch := c.WatchWithoutRoom(); watch != nil {
			return Decision{Propose: watch}
		}
	}
	return d
}

// find reports whether the command in hand has a Finding, and makes it if it can.
func (a *Admission) find(c command.Parts) bool {
	if a.found {
		return true
	}
	if op := &c[0].Op; op.Kind.IsOp() && !price.MayCreate(op) {
		a.finding, a.found = a.finding[:0], true
	} else if a.m != nil {
		a.finding, a.found = a.m.Find(a.finding[:0], c[0].Bytes, a.stamp), true
	}
	return a.found
}

func (a *Admission) admit(decoded *command.Decoded, reserved bool) Decision {
	c, n, inner, r := decoded.Command, &decoded.Numbering, decoded.Parts, command.NewReader(decoded.Body())
	if acknowledges := n.Acked > 0 && string(decoded.Body()) == command.DoNothing && !n.Chained; !acknowledges && r.IsRead() {
		if n.Chained {
			return a.admitOutcomeAlone(c, n, inner)
		}
		return Decision{Propose: decoded.Body()} // without a number, so that it stores nothing
	}
	if kind := decoded.Kind(); !kind.IsOp() || kind == command.KindReserve {
		if refusal := checkLimits(&a.config, inner); refusal != nil {
			if !a.find(inner) {
				return Decision{Unsure: true, NeedsFinding: true}
			}
			return a.unlessRepeat(inner, Decision{Refusal: refusal})
		}
	}
	if eval.IsTooLate(decoded.Body(), a.summary.Clock) {
		// In the log it would bring on the next barrier, and that would fail the commits behind it.
		return Decision{Refusal: command.AppendNeedsRunner(nil)}
	}
	if a.shares.any() && !a.claims.ample(inner) {
		if !a.find(inner) {
			return Decision{Unsure: true, NeedsFinding: true}
		}
		if d := a.claims.judge(inner, a.finding); d.NeedsClaim && !price.RecordsGrowth(inner).Within(a.recordsLimit) {
			return a.unlessRepeat(inner, Decision{Refusal: replyTooLarge})
		} else if d.Refusal != nil {
			return a.unlessRepeat(inner, d)
		}
	}
	growth := price.RecordsGrowth(inner)
	if tooLarge := !growth.Within(a.recordsLimit); tooLarge || a.Refused != store.NeedEnd || a.summary.anyCrowded {
		if !a.find(inner) {
			return Decision{Unsure: true, NeedsFinding: true}
		}
		if refusal := a.lacksRoom(tooLarge); refusal != nil {
			return a.unlessRepeat(inner, Decision{Refusal: refusal})
		}
	}
	// A command that is too large ever to fit has all its records. It goes alone.
	if fits := reserved || a.Records.Plus(growth).Within(a.recordsLimit); !fits && a.Records != (price.Footprint{}) {
		return Decision{}
	}
	sessionsBefore := a.Sessions
	if decoded.Numbered {
		if d, admitted := a.admitNumber(n, inner); !admitted {
			return d
		}
	}
	if a.shares.any() {
		c = a.claims.charge(a.batch, c)
	}
	if inner[0].Kind == command.KindMulti && store.RulesOf(a.summary.Format).LeavesNamesOpen(inner) {
		c = withClosedNames(c)
	}
	a.Records, a.batch.records = a.Records.Plus(growth), a.batch.records.Plus(growth)
	growth = growth.Plus(a.Sessions.Minus(sessionsBefore))
	return Decision{Propose: c, GrowthBytes: int(max(growth.MemoryBytes, growth.SnapshotBytes))}
}

// unlessRepeat keeps a refusal from telling a caller that what it has charged did not run. A repeat cannot just
// be proposed, since its id may be forgotten first, and it would then take room that is not there. Nor can the
// machine here answer it, which may be behind. So it goes to a runner, whose commit only checks that it is one.
func (a *Admission) unlessRepeat(inner command.Parts, refused Decision) Decision {
	if inner[0].Kind == command.KindCommit || !a.finding.HasRepeat() {
		refused.MayBeStale = refused.Refusal.Code() == command.CodeOOM && price.RecordsGrowth(inner).Within(a.recordsLimit)
		return refused
	}
	return Decision{Refusal: command.AppendNeedsRunner(nil)}
}

func (a *Admission) lacksRoom(tooLarge bool) (refusal command.Reply) {
	switch need := a.finding.Greatest(); {
	case need >= a.Refused:
		return ReplyFull
	case need > store.NeedNothing && tooLarge:
		return replyTooLarge
	}
	return nil
}

// ResizeFeed returns the command that gives the feed the size that it should have, or nil.
func (a *Admission) ResizeFeed(s *Summary) command.Command {
	limit := a.limits.Records
	bytes := max(min(limit.MemoryBytes/capacity.FeedPart, limit.SnapshotBytes/capacity.FeedPart, capacity.MostFeedBytes), a.config.FeedBytes)
	growth := bytes - s.Feed.Bytes
	if growth < 0 || growth > 0 && 2*s.Feed.UsedBytes > s.Feed.Bytes && s.records.Plus(a.keptForTenants(s)).Plus(price.Footprint{MemoryBytes: growth, SnapshotBytes: growth}.Times(4)).Below(limit) {
		return command.ResizeFeed(bytes)
	}
	return nil
}

// withClosedNames sets ClosesNames in the conditions of a command for the log, which may have none yet.
func withClosedNames(c command.Command) command.Command {
	var conditions claim.Conditions
	if c.Kind() == command.KindConditional {
		conditions, c = claim.Unwrap(c)
	}
	conditions.ClosesNames = true
	return conditions.Wrap(nil, c)
}

// Among is for a change of members. What has been admitted goes on counting. Call [Machine.SetProposers] too.
func (a *Admission) Among(self, proposers int) {
	a.proposers = int64(proposers)
	a.claims.book.Among(self, proposers)
	a.divide()
}
