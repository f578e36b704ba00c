package split

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tallyhouse/tallyhouse/internal/base/health"
	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
	"github.com/tallyhouse/tallyhouse/internal/state/account"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

// This file finds what is wrong with a request before any step is taken.

func (r Request) validate() error {
	switch {
	case len(r.HTTP) == 0 || strings.Contains(strings.Join(r.HTTP, ","), "/"):
		return errors.New("give --http the addresses of the one group that is to be split")
	case r.Watch <= 0 || r.Watch > timeouts.LongestSurvey:
		return fmt.Errorf("--watch must be above zero, and at most %v", timeouts.LongestSurvey)
	case r.Wait <= 0:
		return errors.New("--wait must be above zero")
	case len(r.To) == 0:
		return nil
	}
	if err := cmp.Or(roster.CheckAddresses(r.To), roster.CheckSize(len(r.To))); err != nil {
		return fmt.Errorf("--to: %w", err)
	}
	return nil
}

// choice is the group's slots once they are counted, and those to give. That is nil if the load is to decide.
type choice struct {
	*slot.Ownership
	gift slot.Set
}

func (s *run) choose() (c choice, err error) {
	prefixes, isConfigured := s.parent.state.Tenants[s.Tenant]
	if !isConfigured && s.Tenant != "" {
		if last := s.Tenant[len(s.Tenant)-1:]; !strings.Contains(":}/.-_|", last) {
			return c, fmt.Errorf("the users file has no tenant %q; to name keys by their prefix, end it with its separator, as in 'acme:'", s.Tenant)
		}
		prefixes = []string{s.Tenant}
	}
	store, err := slot.NewStore("new", slices.Concat(s.Together, prefixes))
	c.Ownership = &slot.Ownership{Store: store, Ranges: slot.Set{slot.Part(0, 1)}}
	if s.parent.ownership.IsGroup() {
		c.Ownership = s.parent.ownership
	}
	err = cmp.Or(err, requireTogether(c.Ownership, store.Prefixes))
	switch {
	case err != nil:
	case s.Slots != "":
		c.gift, err = slot.ParseSet(s.Slots)
	case s.Tenant != "":
		c.gift = slot.SetOf(func(at slot.Slot) bool {
			return slices.ContainsFunc(prefixes, func(prefix string) bool { return c.OfKey([]byte(prefix)) == at })
		})
		err = c.requireAccountsOf(prefixes)
	default:
		return c, nil
	}
	return c, cmp.Or(err, c.CheckGift(c.gift))
}

func requireTogether(o *slot.Ownership, prefixes []string) error {
	for _, prefix := range prefixes {
		if !o.KeepsTogether([]byte(prefix)) {
			return fmt.Errorf("the keys under %q are in many slots, and a store that has groups cannot change what it keeps together: %q", prefix, o.Prefixes)
		}
	}
	return nil
}

// checkTogether is for every run, also one that only finishes a split.
func (s *run) checkTogether() error {
	if !s.parent.ownership.IsGroup() {
		return nil
	}
	return requireTogether(s.parent.ownership, s.Together)
}

// requireAccountsOf refuses a gift that has a tenant's keys without its accounts, which go by their customer.
func (c choice) requireAccountsOf(prefixes []string) error {
	for _, prefix := range prefixes {
		if customer := account.CustomerOf([]byte(prefix)); len(customer) > 0 && !c.gift.Has(c.OfKey(customer)) {
			return fmt.Errorf("the accounts under %q would stay with their customer: give --tenant %q to move all of that, or --together %[1]q --slots %[3]d to move only the keys",
				prefix, customer, c.OfKey([]byte(prefix)))
		}
	}
	return nil
}

// noteScattered names the tenants that a first split would spread over the slots for good.
func (s *run) noteScattered(c choice) {
	var names []string
	for name, prefixes := range s.parent.state.Tenants {
		if slices.ContainsFunc(prefixes, func(prefix string) bool { return !c.KeepsTogether([]byte(prefix)) }) {
			names = append(names, name)
		}
	}
	if slices.Sort(names); len(names) > 0 && !s.parent.ownership.IsGroup() {
		s.say("--together lacks the prefixes of the tenants %s, so each group will grant their whole shares, and they can never be moved by themselves", strings.Join(names, ", "))
	}
}

// awaitFollowers returns those that are to be the child, once they are ready.
func (s *run) awaitFollowers(ctx context.Context, named []string) (followers []string, err error) {
	if err = s.parent.await(ctx, timeouts.SplitNews, func() error {
		followers, err = chooseFollowers(s.parent.state, named)
		return err
	}); err != nil {
		return nil, err
	}
	if err := whyNotReady(s.parent.state, followers); err != nil {
		s.say("waiting, since %v", err)
	}
	return followers, s.parent.await(ctx, s.Wait, func() error { return whyNotReady(s.parent.state, followers) })
}

func chooseFollowers(state replica.SplitState, named []string) ([]string, error) {
	var all []string
	for _, f := range state.Followers {
		all = append(all, f.Address)
	}
	all = slices.Compact(slices.Sorted(slices.Values(all)))
	for _, address := range named {
		if !slices.Contains(all, address) {
			return nil, fmt.Errorf("%s is not among this group's followers, which are %q", address, all)
		}
	}
	switch {
	case len(named) > 0:
		return named, nil
	case len(all) != len(state.Voters):
		return nil, fmt.Errorf("this group has %d voters and the followers %q: start as many with 'serve --follow', or choose among them with --to", len(state.Voters), all)
	}
	return all, nil
}

func whyNotReady(state replica.SplitState, followers []string) error {
	for _, address := range followers {
		reason := health.NoMajority
		for _, f := range state.Followers {
			if f.Address == address && reason != health.None {
				reason = f.NotReady
			}
		}
		if reason != health.None {
			return fmt.Errorf("the follower %s is not ready (%s)", address, reason.Explain())
		}
	}
	return nil
}
