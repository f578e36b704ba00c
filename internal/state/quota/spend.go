package quota

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// A SPEND divides one amount among its sources, in their order. Each gives what is left of its plan's allowance, and then
// its balance. The last may go below zero by the overdraft. Each source is then an ordinary budget for its share.
//
// A hold takes its share from the counter alone, which may go below zero meanwhile. The allowance pays only at the close.
// So a lapse gives everything back with no command, and a period's books never wait for a hold.

// spendReplyBytes bounds the reply of a SPEND with one source: [granted, available, amount, renews_after_ms, share].
const spendReplyBytes = 2 + 2 + 11 + 11 + 8 + 11

const _ = uint(partReplyBytes - spendReplyBytes)

// spending is the working space of the SPENDs among some checks.
type spending struct {
	e   *evaluator
	all *checks
	// sources go by check, and accounts by cell.
	sources  []source
	accounts []account
	// draws are nil unless the command is a TH.HOLD or a TH.CLOSE.
	draws []draw
}

// source is one key of a SPEND.
type source struct {
	// asked is the whole SPEND's amount, and end the index that follows its last source.
	asked int64
	end   int
	// share is what this key has given.
	share int64
	// owned is its balance with all that is held of it.
	owned                Int128
	allowance, overdraft int64
	// account has the books in which its share is entered: its own if it has a plan, or else those of the SPEND's first key with one.
	account *account
	// hadFunds means that the command found something left of its allowance, balance or overdraft.
	hadFunds bool
	// verdict is the whole SPEND's.
	verdict verdict
}

// openSpends reads the plans and books that the checks name. draws is nil unless they are a joint command's.
func (e *evaluator) openSpends(all *checks, draws []draw) error {
	if !all.hasSpend {
		return nil
	}
	s := &all.spending
	if s.e == nil {
		*s = spending{e: e, all: all, sources: make([]source, command.MaxChecks), accounts: make([]account, command.MaxChecks)}
	}
	s.draws = draws
	for i := range all.cells {
		s.accounts[i].record, s.accounts[i].changed = nil, false
	}
	for i := range all.ops {
		if all.ops[i].Flags.Any(command.FlagSpend) {
			if err := s.open(i); err != nil {
				return err
			}
		}
	}
	s.reckon()
	s.noteFunds()
	return nil
}

// open readies the sources of the SPEND that begins at an index.
func (s *spending) open(first int) error {
	ops, end := s.all.ops, first+1
	for end < len(ops) && ops[end].Flags.Any(command.FlagThen) {
		end++
	}
	var plan command.Plan
	var firstAccount *account
	for i := first; i < end; i++ {
		src := &s.sources[i]
		if *src = (source{asked: ops[i].N, end: end}); !ops[i].UsesBooks() {
			continue
		}
		if s.hadOtherPlan(i) {
			return errMixedPlans
		}
		if err := s.e.loadTerms(&plan, &ops[i]); err != nil {
			return err
		}
		if src.allowance, src.account = plan.Allowance, &s.accounts[s.all.cellOf[i]]; src.account.record == nil {
			src.account.load(&s.e.keyspace, &ops[i], s.cell(i), &plan)
		}
		firstAccount = cmp.Or(firstAccount, src.account)
	}
	s.sources[end-1].overdraft = plan.Overdraft
	for i := first; i < end; i++ {
		s.sources[i].account = cmp.Or(s.sources[i].account, firstAccount)
	}
	return nil
}

var errMixedPlans = errors.New("two checks give one key different plans; use a key for each")

// hadOtherPlan reports that an earlier check would count its use in the same books.
func (s *spending) hadOtherPlan(i int) bool {
	for earlier := range i {
		if op := &s.all.ops[earlier]; s.all.cellOf[earlier] == s.all.cellOf[i] && op.UsesBooks() && !bytes.Equal(op.Facts, s.all.ops[i].Facts) {
			return true
		}
	}
	return false
}

// loadTerms reads a source's plan, with the calendar that it is to follow.
func (ks *keyspace) loadTerms(p *command.Plan, op *command.Op) error {
	name, calendar := op.PlanNames()
	if err := ks.loadPlanFor(p, name, op.Key); err != nil || calendar == nil {
		return err
	}
	var other command.Plan
	if err := ks.loadPlanFor(&other, calendar, op.Key); err != nil {
		return err
	}
	if other.Unit != p.Unit || other.LengthMs != p.LengthMs {
		return fmt.Errorf("the calendar '%s' has other periods", calendar)
	}
	p.Calendar = other.Calendar
	return nil
}

func (ks *keyspace) loadPlanFor(p *command.Plan, name, key []byte) error {
	if !ks.loadPlan(p, name) {
		return fmt.Errorf("no plan is named '%s'; see TH.PLAN", name)
	}
	if _, inDatabase := command.SplitKey(key); !bytes.HasPrefix(inDatabase, p.Prefix) {
		return fmt.Errorf("plan '%s' is for keys with another prefix", name)
	}
	return nil
}

// The least bound on a group's reply has room for those errors.
const _ = uint(groupReplyBytes + partReplyBytes - 3 - len("no plan is named ''; see TH.PLAN") - command.MaxPlanNameBytes)

func (s *spending) cell(i int) *cell { return &s.all.cells[s.all.cellOf[i]] }

// reckon notes what each source owns, while the counters' holds are in step with their balances.
func (s *spending) reckon() {
	for i := range s.all.ops {
		if s.all.ops[i].IsSource() {
			s.sources[i].owned = s.e.balanceWithHolds(&s.cell(i).value)
		}
	}
}

// allowanceLeft is zero without a plan.
func (src *source) allowanceLeft() int64 {
	if src.allowance == 0 {
		return 0
	}
	return max(src.allowance-src.account.drawn(), 0)
}

// room is what the source can still give.
func (src *source) room(c *cell) int64 { return src.roomBeside(src.owned.minus(c.balance)) }

// roomBeside is room while so much is held. A debt beyond the overdraft leaves the allowance whole, but what is held does not.
func (src *source) roomBeside(held Int128) int64 {
	room := wide(src.allowanceLeft()).minus(held)
	if credit := src.owned.Plus(src.overdraft); credit.positive() {
		room = room.plus(credit)
	}
	if n, fits := room.Int64(); fits || !room.positive() {
		return n * oneIf(room.positive())
	}
	return math.MaxInt64
}

// divide sets each source's N to what it must add to what it holds, so that the shares come to the amount. It returns what is still short.
func (s *spending) divide(first int, cells []cell) (short int64) {
	sources := s.sources[first:s.sources[first].end]
	short = sources[0].asked
	for i := range sources {
		short = max(short-sources[i].share, 0)
	}
	for i := range sources {
		op := &s.all.ops[first+i]
		op.N = min(short, sources[i].room(&cells[s.all.cellOf[first+i]]))
		short -= op.N
	}
	return short
}

// judge is called for each source in turn, as checks are tried on the tentative cells. There a charge counts as if it were held.
func (s *spending) judge(i int) verdict {
	if src := &s.sources[i]; s.all.ops[i].Flags.Any(command.FlagSpend) {
		src.verdict = s.judgeWhole(i)
	} else {
		src.verdict = s.sources[i-1].verdict
	}
	return verdict{wait: s.sources[i].verdict.wait, free: s.all.ops[i].N == 0}
}

func (s *spending) judgeWhole(first int) verdict {
	op, src := &s.all.ops[first], &s.sources[first]
	for i := first; i < src.end && s.draws != nil; i++ {
		s.sources[i].share = s.draws[i].amount
	}
	switch short := s.divide(first, s.all.tentative); {
	case short == 0, op.Flags.Any(command.FlagUpTo) && short < src.asked:
		return verdict{}
	case op.Flags.Any(command.FlagForce):
		s.all.ops[src.end-1].N += short
	default: // the first key stands for the refusal
		for i := first; i < src.end; i++ {
			s.all.ops[i].N = 0
		}
		op.N = short
	}
	return verdict{wait: command.Never}
}

// charge takes the N of a source.
func (s *spending) charge(i int) {
	n := s.all.ops[i].N
	if s.sources[i].share += n; s.draws == nil {
		n = s.enter(i, n)
	}
	if c := s.cell(i); n > 0 {
		c.become(EntryCounter)
		c.balance = c.balance.minus(wide(n))
	}
}

// enter puts a source's cost in the books, and returns the part of it that the counter must pay.
func (s *spending) enter(i int, cost int64) (due int64) {
	src := &s.sources[i]
	covered := min(cost, src.allowanceLeft())
	switch a := src.account; {
	case s.all.ops[i].UsesBooks():
		a.enter(&a.open.allowance, covered)
		a.enter(&a.open.balance, cost-covered)
	case a != nil:
		a.enter(&a.open.others, cost)
	}
	src.owned = src.owned.minus(wide(cost - covered))
	return cost - covered
}

// settle divides the real costs of a TH.CLOSE, and leaves as each source's N what its counter must pay.
// What was held pays first, so a refund goes to the keys that were drawn on last.
func (s *spending) settle() {
	for first := range s.all.ops {
		if !s.all.ops[first].Flags.Any(command.FlagSpend) {
			continue
		}
		unpaid, end := s.sources[first].asked, s.sources[first].end
		for i := first; i < end; i++ {
			src := &s.sources[i]
			if src.share = s.draws[i].amount; s.all.ops[i].UsesBooks() {
				src.share = min(src.share, src.roomBeside(Int128{})) // its allowance may have been cut since
			}
		}
		short := s.divide(first, s.all.cells)
		s.all.ops[end-1].N += short
		for i := first; i < end; i++ {
			op, src := &s.all.ops[i], &s.sources[i]
			src.share = min(src.share+op.N, unpaid)
			op.N, unpaid = s.enter(i, src.share), unpaid-src.share
		}
	}
}

// save writes the books that have changed.
func (s *spending) save() {
	s.noteUse()
	for i := range s.all.cells {
		if a := &s.accounts[i]; a.record != nil {
			a.save(&s.e.recorder, &s.all.cells[i])
		}
	}
}

// keepBooksUntil is for a hold that has been granted.
func (s *spending) keepBooksUntil(deadline command.Time) {
	for i := range s.all.cells {
		if a := &s.accounts[i]; a.record != nil {
			a.keepUntil(&s.e.recorder, deadline)
		}
	}
}

// report appends [granted, available, amount, renews_after_ms, each source's share ...].
func (s *spending) report(dst command.Reply, first int) command.Reply {
	sources := s.sources[first:s.sources[first].end]
	var available, amount int64
	renewsAfterMs := int64(-1)
	for i := range sources {
		src, c := &sources[i], s.cell(first+i)
		available, amount = sumOrMost(available, src.room(c)), sumOrMost(amount, src.share)
		if a := src.account; a != nil && (renewsAfterMs < 0 || a.open.end-c.nowMs() < renewsAfterMs) {
			renewsAfterMs = a.open.end - c.nowMs()
		}
	}
	dst = command.AppendArray(dst, 4+len(sources))
	for _, n := range [...]int64{oneIf(s.all.verdicts[first].room()), available, amount, renewsAfterMs} {
		dst = command.AppendInt(dst, n)
	}
	for i := range sources {
		dst = command.AppendInt(dst, sources[i].share)
	}
	return dst
}
