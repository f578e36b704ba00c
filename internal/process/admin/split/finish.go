package split

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

// finish takes a split on from where the slots have been ceded.
func (s *run) finish(ctx context.Context) error {
	if s.ChildLost {
		if err := s.whyNotLost(ctx); err != nil {
			return err
		}
		if err := s.replace(ctx, s.To); err != nil {
			return err
		}
	}
	s.say("waiting for the new group's first checkpoint")
	var child *group
	err := s.parent.await(ctx, s.Wait, func() (err error) {
		child, err = s.saveChild(ctx)
		return err
	})
	if err != nil {
		return fmt.Errorf("the new group has not saved its keys, so the old one keeps them: start its replicas and run this again, or see --child-lost: %w", err)
	}
	if err := s.parent.step(ctx, replica.SplitStep{Verb: slot.VerbRelease, KeepMembers: true}); err != nil {
		return err
	}
	return s.conclude(ctx, child)
}

// conclude follows the release. Its last step keeps a later run from taking this split for unfinished.
func (s *run) conclude(ctx context.Context, child *group) error {
	if err := s.confirm(ctx, child); err != nil {
		return fmt.Errorf("the new group has not heard that its slots are its own for good: start its replicas and run this again, with --child-http if they have moved: %w", err)
	}
	s.say("freeing the room of the keys that have moved")
	if err := s.parent.await(ctx, s.Wait, func() error { return s.parent.save(ctx, s.Wait) }); err != nil {
		return err
	}
	if err := child.await(ctx, timeouts.SplitNews, child.whoIsAway); err != nil {
		s.say("in the new group, %v: start it, or replace it as any lost machine", err)
	}
	if err := s.requireCallers(ctx, child); err != nil {
		return err
	}
	s.say(`The split is done, and edges and Go clients use the new group.
Backups fail until you add this to their --http. Add it to that of status too:
  /%s
Before a machine is replaced, also give
  the new group's replicas  --id N --peers %s in place of --follow, with N from 0
  the edges                 --replicas ../%s --cluster %s`,
		child.list(func(c roster.Contact) string { return c.HTTP }),
		child.list(func(c roster.Contact) string { return c.Address }),
		child.list(func(c roster.Contact) string { return c.Clients }), s.parent.ownership.Name)
	if !s.parent.ownership.Unconcluded() { // as after a restore
		return nil
	}
	return s.parent.step(ctx, replica.SplitStep{Verb: slot.VerbConclude})
}

// confirm tells a child that its parent has released it.
func (s *run) confirm(ctx context.Context, child *group) error {
	return child.await(ctx, timeouts.SplitStep, func() error {
		switch {
		case !s.parent.ownership.HasReleased(child.ownership):
			return fmt.Errorf("%s is of no group that has been split from this one", child.speaker)
		case child.ownership.Provisional:
			child.adopt()
			return child.step(ctx, replica.SplitStep{Verb: slot.VerbConfirm})
		}
		return nil
	})
}

// child returns the group that has the ceded slots, which has yet to be looked at, and its first members.
func (s *run) child() (*group, roster.Roster) {
	members, _ := roster.Parse([]byte(s.parent.ownership.Youngest().Members))
	child := &group{client: s.parent.client, addrs: s.ChildHTTP}
	for _, m := range members.Members {
		child.addrs = append(child.addrs, m.HTTP)
		child.state.Voters = append(child.state.Voters, replica.SplitVoter{Contact: m.Contact})
	}
	return child, members
}

func (s *run) isChild(g *group) bool {
	return g.ownership != nil && g.ownership.Born == s.parent.ownership.Leaving().Born
}

// saveChild founds the child anew if all its members have missed their barrier, and are still followers.
func (s *run) saveChild(ctx context.Context) (*group, error) {
	if s.parent.ownership.Stage() != slot.StageCeded {
		return nil, errRival
	}
	child, members := s.child()
	switch err := child.look(ctx); {
	case len(child.addrs) == 0:
		return nil, lasting{errors.New("name its replicas in --child-http")}
	case err != nil && len(members.Members) > 0 && s.parent.state.ChildMissed && whyNotReady(s.parent.state, members.Addresses()) == nil:
		return nil, errors.Join(err, s.replace(ctx, members.Addresses()))
	case err != nil:
		return nil, err
	case !s.isChild(child):
		return nil, fmt.Errorf("%s is of another group", child.speaker)
	}
	return child, child.save(ctx, s.Wait)
}

func (s *run) replace(ctx context.Context, named []string) error {
	followers, err := s.awaitFollowers(ctx, named)
	if err == nil {
		err = s.parent.step(ctx, replica.SplitStep{Verb: slot.VerbReplace, Followers: followers, ChildLost: s.ChildLost})
	}
	if err == nil {
		s.say("the slots now belong to %s, with the keys as they were when they left", strings.Join(followers, ","))
	}
	return err
}
