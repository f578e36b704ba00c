package split

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

// resume takes up a split whose slots an earlier run has given away.
func (s *run) resume(ctx context.Context) error {
	given := s.parent.ownership.Youngest().Ranges
	child, members := s.child()
	if s.asksForOtherThan(given, members.Addresses()) {
		return fmt.Errorf("another split, which gave slots %s to %s, is unfinished: run 'tallyhouse split' without --slots, --tenant and --to, and then this again",
			given, strings.Join(members.Addresses(), ","))
	}
	s.say("finishing the split that gave away slots %s", given)
	if s.parent.ownership.Stage() == slot.StageCeded {
		return s.finish(ctx)
	}
	return s.conclude(ctx, child)
}

// asksForOtherThan reports a request that would not be met once some slots have gone to those followers. A restored parent knows of none.
func (s *run) asksForOtherThan(given slot.Set, followers []string) bool {
	if s.Slots != "" || s.Tenant != "" {
		if c, _ := s.choose(); !slices.Equal(c.gift, given) { // its error is that they have gone
			return true
		}
	}
	return len(s.To) > 0 && len(followers) > 0 && !s.ChildLost &&
		!slices.Equal(slices.Sorted(slices.Values(s.To)), slices.Sorted(slices.Values(followers)))
}

// confirmLate is for a split of which only the child knows that it is unfinished, as after a restore of either side.
func (s *run) confirmLate(ctx context.Context) error {
	child := &group{client: s.parent.client, addrs: s.ChildHTTP}
	if err := s.confirm(ctx, child); err != nil {
		return err
	}
	if err := s.requireCallers(ctx, child); err != nil {
		return err
	}
	s.say("The split is done.")
	return nil
}
