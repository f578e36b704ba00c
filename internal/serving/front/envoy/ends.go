package envoy

import (
	"cmp"
	"container/list"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/process/auth"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/ask"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/envoy/rpc"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/envoy/rules"
	"github.com/tallyhouse/tallyhouse/internal/state/account"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// The end of an account's call is a report, and a sum by itself. It differs from the others in two ways.
//
// Only a call's first end is charged, so the estimate must not overtake the real cost. Every end therefore
// enters the backlog before its first try, and waits there for the earlier ones of its call.
//
// It has an id, so it can be sent again though it may have run: as it is while its receipt would
// surely last, and later with IFOPEN. So a killed edge loses none that it had read.
//
// Envoy may repeat it too, to another edge, and then says so. A repeat is in doubt from the start, and so is
// the first attempt until Envoy is known to have its answer.

// ending is stored as part of a sum.
type ending struct {
	Path, ID []byte
	Amounts  account.Amounts
	IfOpen   bool
	// HasPrice means that its rule could charge, so it is meant for a request that was admitted.
	HasPrice bool
	// InDoubt means that an earlier try may have run. TriedMs is when that one was sent, or else the latest.
	InDoubt bool
	TriedMs int64
	// MayBeRepeated means that Envoy may have missed our answer. The backlog's lock guards it.
	MayBeRepeated bool

	// isStranger means that it came for a store of another name.
	isStranger bool
	// caution is that of the try which has been marked as sent.
	caution caution
}

// caution is what a try of an end must do so as not to charge a second time.
type caution uint8

const (
	noCaution caution = iota
	// runSoon is for one that counts on another try's receipt, and so must not wait out an outage.
	runSoon
	onlyIfOpen
)

var errEndInDoubt = errors.New("an earlier try may have charged it, and its call is no longer open")

func newEnd(domain, user string, s *step, at time.Time) *sum {
	end := &ending{Path: s.Path, ID: s.ID, Amounts: s.Amounts, IfOpen: s.IfOpen, TriedMs: at.UnixMilli()}
	end.HasPrice = slices.ContainsFunc(s.rules, func(r *rules.Rule) bool { return r.PerHit != account.Amounts{} })
	call := command.AppendBytes(command.AppendBytes([]byte{0}, s.Path), s.ID) // no limit's target begins with an empty key
	return &sum{ID: sumID{User: user, Target: string(call), Origin: originCall}, Domain: domain, End: end, Reports: 1, CameMs: at.UnixMilli()}
}

// charges is false for an end that only releases a hold, which would lapse anyway. It is also false for nil.
func (e *ending) charges() bool { return e != nil && e.Amounts != account.Amounts{} }

// owes is false if an end that is given up loses nothing. A path or an amount that is refused now has opened no call either.
func (e *ending) owes(cause error) bool {
	return e.charges() && !(e.IfOpen && grpcCode(cause) == codes.InvalidArgument)
}

// noteAttempt takes the call that has just brought the end.
func (e *ending) noteAttempt(call *rpc.Call) {
	e.MayBeRepeated = call.IsRepeatable
	e.TriedMs -= call.Unread.Milliseconds()
	if call.IsRepeat {
		e.InDoubt = true
		e.TriedMs -= cmp.Or(call.Timeout, timeouts.RepeatOfEnd).Milliseconds() // Envoy's attempts all lie within one timeout
	}
}

func (e *ending) noteTry(now time.Time) {
	switch {
	case e.isStranger:
		e.caution = onlyIfOpen
	case !e.InDoubt && !e.MayBeRepeated:
		e.TriedMs = now.UnixMilli()
		e.caution = noCaution
	case e.IfOpen || !e.charges():
		e.caution = noCaution
	case now.Sub(time.UnixMilli(e.TriedMs)).Abs() > timeouts.RepeatOfEnd: // the other try's receipt could end before this one runs
		e.caution = onlyIfOpen
	default:
		e.caution = runSoon
	}
}

// inherit is for an end that an earlier process has left, and which may or may not have been on its way.
func (e *ending) inherit(wasSent bool) {
	e.InDoubt = e.InDoubt || e.MayBeRepeated || wasSent
	e.MayBeRepeated = false
}

func (e *ending) command(ifOpen bool) *account.Command {
	return &account.Command{Op: account.OpEnd, Path: e.Path, ID: e.ID, Amounts: e.Amounts, IfOpen: e.IfOpen || ifOpen}
}

// try is the command of an end that has been marked as sent.
func (e *ending) try() command.Command { return e.command(e.caution == onlyIfOpen).Append(nil) }

func (e *ending) customer() string { return string(e.command(false).Customer()) }

// shown spells a command for redis-cli that cannot charge twice.
func (e *ending) shown(mayHaveRun bool) string {
	text := "TH.END " + quoted(e.Path) + " " + quoted(e.ID)
	if e.IfOpen || e.InDoubt || mayHaveRun {
		text += " IFOPEN"
	}
	return fmt.Sprintf("%s cost %d tokens %d units %d", text, e.Amounts[account.Cost], e.Amounts[account.Tokens], e.Amounts[account.Units])
}

// endOrder has the backlog's ends, oldest first, and is guarded by its lock. Only the first of a call is ever in a queue, or taken.
type endOrder struct {
	ofCall map[string][]*sum
	// ofCustomer has those that charge.
	ofCustomer map[string]*list.List
}

func (o *endOrder) add(s *sum) (isFirst bool) {
	o.ofCall[s.ID.Target] = append(o.ofCall[s.ID.Target], s)
	if customer := s.End.customer(); s.End.charges() {
		if o.ofCustomer[customer] == nil {
			o.ofCustomer[customer] = list.New()
		}
		s.ofCustomer = o.ofCustomer[customer].PushBack(s)
	}
	return len(o.ofCall[s.ID.Target]) == 1
}

// remove takes the first end of a call, and returns the one whose turn it is now, or nil.
func (o *endOrder) remove(s *sum) (next *sum) {
	if customer := s.End.customer(); s.ofCustomer != nil {
		if o.ofCustomer[customer].Remove(s.ofCustomer); o.ofCustomer[customer].Len() == 0 {
			delete(o.ofCustomer, customer)
		}
	}
	rest := slices.Delete(o.ofCall[s.ID.Target], 0, 1)
	if len(rest) == 0 {
		delete(o.ofCall, s.ID.Target)
		return nil
	}
	o.ofCall[s.ID.Target] = rest
	return rest[0]
}

// hasOldEnd reports whether a customer's usage has waited for so long that its hold may have lapsed meanwhile.
func (b *backlog) hasOldEnd(customer []byte, now time.Time) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	waiting := b.ends.ofCustomer[string(customer)]
	return waiting != nil && now.Sub(time.UnixMilli(waiting.Front().Value.(*sum).CameMs)) >= timeouts.LateUsage
}

// addToTry takes a new end. If none of its call is before it, it counts as taken and sent, and the caller must do that.
func (b *backlog) addToTry(s *sum, now time.Time) (hasRoom, isFirst bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	s.owner = b.ownerOf(s)
	if !b.hasRoom(s) {
		return false, false
	}
	if isFirst = b.insert(s); isFirst {
		s.End.noteTry(now)
		s.Sent = true
		b.firstTries[s] = true
	} else {
		b.noteWaiting(s)
	}
	b.count(s.Reports)
	b.copy.update(s, 0)
	return true, isFirst
}

// confirm is for an end whose answer Envoy has got.
func (b *backlog) confirm(s *sum) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.bySerial[s.serial] == s {
		s.End.MayBeRepeated = false
		b.copy.update(s, 0)
	}
}

// confirmEnds follows the answer to a call.
func (h *handler) confirmEnds(call *rpc.Call, checks []*check) {
	if !call.IsRepeatable {
		return
	}
	for _, c := range checks {
		if c.step != nil && c.step.end != nil && c.err != nil {
			kept := c.step.end
			h.conn.AfterDelivery(func() { h.server.reports.backlog.confirm(kept) })
		}
	}
}

// announce comes before the first try of an end, and reports whether its call is to make that. If so, conclude must follow.
func (r *reports) announce(domain *rules.Domain, user *auth.User, call *rpc.Call, c *check) (sends bool) {
	s := newEnd(domain.Name, user.Name(), c.step, r.dateOf(call.Arrived))
	s.End.noteAttempt(call)
	s.ID.Store, _ = r.store()
	hasRoom, isFirst := r.backlog.addToTry(s, r.now())
	if !hasRoom {
		return true
	}
	if c.step.end = s; !isFirst {
		c.err, c.crowdedOut = keptAfter(errFollowsAnEnd), true
	}
	return isFirst
}

// conclude takes any check that has its outcome.
func (r *reports) conclude(c *check) {
	s := c.step.end
	if s == nil {
		return
	}
	if r.settle(s, c.err) {
		c.err = keptAfter(c.err)
	}
}

// sendEnd takes one that has been marked as sent.
func (s *sender) sendEnd(caller ask.Caller, one *sum, done func(error)) {
	caller.Persistent = one.End.caution != runSoon
	s.line.Ask(caller, []command.Command{one.End.try()}, func(replies []command.Reply, err error) {
		if err == nil {
			err = ask.Failure(replies[0])
			s.reports.noteIfNotOpen(one, replies[0])
		}
		done(err)
	})
}

// noteIfNotOpen takes the reply to a try of an end.
func (r *reports) noteIfNotOpen(s *sum, reply command.Reply) {
	switch {
	case s.End.caution != onlyIfOpen || string(reply) != string(command.AppendInt(nil, 0)):
	case s.End.isStranger && !s.End.InDoubt:
		r.lose(s, lostRefused, errOtherCluster)
	default:
		r.lose(s, lostUnknown, errEndInDoubt)
	}
}
