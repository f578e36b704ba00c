package room

import (
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/state/claim"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/store"
	"github.com/tallyhouse/tallyhouse/internal/state/tenant"
)

// claimingRule decides what this proposer may add to the tenants' shares, beside what the others add. It puts a command's demands to a claim.Book.
type claimingRule struct {
	*tenantShares
	book *claim.Book

	// inHand is that of the command being judged, if it has waited.
	inHand *claim.Wait
	// Scratch space.
	wrapped command.Command
	asked   []claim.Demand
	ended   Finding
}

// Book returns this proposer's accounts, in the state of a summary and at the time of a stamp.
func (a *Admission) Book(summary *Summary, stamp command.Time) *claim.Book {
	a.claims.book.See(&summary.ledger, &summary.claims, summary.Clock, stamp)
	return a.claims.book
}

// Accounts is Book for what depends on no state.
func (a *Admission) Accounts() *claim.Book { return a.claims.book }

// MayClaim reports whether the Book could have a List to propose.
func (a *Admission) MayClaim(summary *Summary) bool { return a.claims.book.MayPlan(&summary.claims) }

// Wait is for the command that has just got a Decision with NeedsClaim. It returns nil if waiting would not help.
func (a *Admission) Wait() *claim.Wait {
	s := &a.claims
	s.asked = s.asked[:0]
	for _, d := range s.demands {
		if d.tenant != tenant.None {
			s.asked = append(s.asked, s.ask(d))
		}
	}
	if len(s.asked) == 0 {
		return nil
	}
	return s.book.Wait(s.asked)
}

// WaitFound is Wait for a command of this batch that has not been judged, since it must stay behind one that waits.
func (a *Admission) WaitFound(c command.Command, f Finding) *claim.Wait {
	if c.HasCall() || c.IsRead() {
		return nil
	}
	a.shares.gather(a.decode(c).Parts, f)
	return a.Wait()
}

func (s *claimingRule) ask(d demand) claim.Demand {
	return claim.Demand{Tenant: d.tenant, Bytes: d.bytes, LimitBytes: s.limitFor(d.need, s.ledger.ShareBytes(d.tenant))}
}

// limitFor keeps the limits more than the standing parts apart. So new records cannot take the
// margin from values that grow, nor a few large values from all the small ones, nor those from the closes of holds.
func (s *claimingRule) limitFor(n store.Need, share int64) int64 {
	highest := claim.HighestLimit(share)
	step := (highest - share) / 3
	large, small := share+step, share+2*step
	switch n {
	case store.NeedNew:
		return share
	case store.NeedLargeGrowth:
		return large
	case store.NeedSmallGrowth:
		return small
	}
	return highest
}

func (s *claimingRule) fitsEasily(d demand) bool { return s.book.FitsEasily(s.ask(d)) }

func (s *claimingRule) ample(c command.Parts) bool {
	s.gather(c, nil)
	return !slices.ContainsFunc(s.demands, func(d demand) bool {
		// The common room is listed only if it is full.
		return d.tenant == tenant.None || s.ledger.UsedBytes(d.tenant)+d.bytes > s.ledger.ShareBytes(d.tenant) || !s.fitsEasily(d)
	})
}

func (s *claimingRule) judge(c command.Parts, f Finding) (decision Decision) {
	s.gather(c, f)
	for _, d := range s.demands {
		if d.tenant == tenant.None {
			if refusal := s.commonRefusal(d); refusal != nil {
				return Decision{Refusal: refusal}
			}
			continue
		}
		switch asked := s.ask(d); {
		case s.ledger.UsedBytes(d.tenant)+d.bytes > asked.LimitBytes:
			s.countRefusal(d.tenant)
			return Decision{Refusal: s.fullReplies[d.tenant]}
		case !s.book.Fits(asked, s.inHand):
			decision = Decision{Refusal: command.TenantHurried, NeedsClaim: true} // unless another share has no room at all
		}
	}
	if decision.Refusal == nil && s.conditions.Relies() {
		s.avoidRelying(c, f)
	}
	return decision
}

// avoidRelying charges a command as if its records had ended, if there is room for that. It then runs whatever becomes of them, and an add still commutes.
func (s *claimingRule) avoidRelying(c command.Parts, f Finding) {
	s.ended = s.ended[:0]
	for _, each := range f {
		s.ended = append(s.ended, Found{need: max(each.need, store.NeedRenewal)})
	}
	s.gather(c, s.ended)
	if slices.ContainsFunc(s.demands, func(d demand) bool { return d.tenant != tenant.None && !s.fitsEasily(d) }) {
		s.gather(c, f)
	}
}

func (s *claimingRule) charge(_ *Allotment, c command.Command) command.Command {
	for _, d := range s.demands {
		if d.tenant != tenant.None {
			s.book.Charge(s.ask(d), s.inHand, &s.conditions)
		}
	}
	if s.conditions.Before == 0 && !s.conditions.Relies() {
		return c
	}
	s.wrapped = s.conditions.Wrap(s.wrapped[:0], c)
	return s.wrapped
}
