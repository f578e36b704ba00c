// Package split is the operator's side of a split. It takes the steps of slot/split.go one by one, through
// the replicas' HTTP ports. All that it knows is in the group's state, so another run takes up where one has stopped.
package split

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/process/admin/status"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

// Request has the flags of the split command.
type Request struct {
	HTTP, ChildHTTP []string
	To              []string
	Slots, Tenant   string
	Together        []string
	Watch, Wait     time.Duration

	Check, Force, Undo, ChildLost, AbandonHolds, Unpinned bool
}

// run is one Request being carried out.
type run struct {
	Request
	out    io.Writer
	parent *group
}

// Run tells its progress to out.
func (r Request) Run(ctx context.Context, client status.Client, out io.Writer) error {
	if err := r.validate(); err != nil {
		return err
	}
	s := &run{r, out, &group{client: client, addrs: r.HTTP}}
	if err := s.parent.look(ctx); err != nil {
		return err
	}
	s.parent.adopt()
	if err := s.checkTogether(); err != nil {
		return err
	}
	switch stage := s.parent.ownership.Stage(); {
	case stage == slot.StageCeded && (r.Undo || r.Check), r.Undo && s.parent.ownership.Unconcluded():
		return errors.New("the slots of the last split are its child's already, which cannot be undone: run 'tallyhouse split' alone to finish it")
	case stage != slot.StageCeded && r.ChildLost:
		return errors.New("this group keeps no keys for a child; a group that is lost after its split has ended is restored from its backup")
	case r.Check && s.parent.mayUndo():
		return errors.New("another split or check is under way, and this would stop it: wait for it, or if it was interrupted, run 'tallyhouse split --undo'")
	case r.Undo && !s.parent.mayUndo():
		return s.undoNothing()
	case r.Undo:
		return s.undo(ctx)
	case stage == slot.StageCeded, s.parent.ownership.Unconcluded() && !r.Check:
		return s.resume(ctx)
	case len(r.ChildHTTP) > 0 && !r.Check && r.Slots == "" && r.Tenant == "" && len(r.To) == 0:
		return s.confirmLate(ctx)
	}
	if err := s.begin(ctx); err != nil || r.Check {
		return err
	}
	return s.finish(ctx)
}

func (s *run) say(format string, args ...any) { fmt.Fprintf(s.out, format+"\n", args...) }

// begin cedes the slots, or else leaves the group as it was. To undo also settles a step that is in doubt.
func (s *run) begin(ctx context.Context) error {
	before := s.parent.own
	err := s.cede(ctx)
	if err == nil && !s.Check || errors.Is(err, errRival) || s.parent.own == before && !s.parent.inDoubt {
		return err
	}
	switch undoing := s.undo(context.WithoutCancel(ctx)); {
	case undoing == nil:
		return err
	case errors.Is(undoing, errCeded): // this run's cede was in doubt, and has been taken
		return nil
	case errors.Is(undoing, errRival):
		return errors.Join(err, undoing)
	default:
		return errors.Join(err, fmt.Errorf("the split is unfinished, so run it again, or with --undo: %w", undoing))
	}
}

func (s *run) cede(ctx context.Context) error {
	choice, err := s.choose()
	if err != nil {
		return err
	}
	if err := s.whoIsUnpinned(ctx); err != nil && s.Check {
		s.say("%v", err)
	} else if err != nil {
		return err
	}
	s.noteScattered(choice)
	var followers []string
	if !s.Check {
		if followers, err = s.awaitFollowers(ctx, s.To); err != nil {
			return err
		}
	}
	gift, err := s.count(ctx, choice)
	if err != nil || s.Check {
		return err
	}
	if err := s.try(ctx); err != nil {
		return err
	}
	if err := s.parent.step(ctx, replica.SplitStep{Verb: slot.VerbPlan, Slots: gift, Followers: followers}); err != nil {
		return err
	}
	if err := s.parent.await(ctx, timeouts.SplitMuster, func() error { return s.whoLacksTheChild(ctx) }); err != nil && !s.Force {
		return err
	}
	if err := s.parent.step(ctx, replica.SplitStep{Verb: slot.VerbCede, Followers: followers}); err != nil {
		return err
	}
	if s.parent.ownership.Stage() != slot.StageCeded {
		return errRival
	}
	s.say("slots %s now belong to %s", gift, strings.Join(followers, ","))
	return nil
}

// count returns the slots to give, unless the split would break commands that it has seen.
func (s *run) count(ctx context.Context, c choice) (slot.Set, error) {
	if s.parent.ownership.Stage() == slot.StagePlanned {
		if err := s.parent.step(ctx, replica.SplitStep{Verb: slot.VerbUndo}); err != nil {
			return nil, err
		}
	}
	if !s.parent.ownership.IsGroup() {
		if err := s.parent.step(ctx, replica.SplitStep{Verb: slot.VerbCount, Prefixes: c.Prefixes}); err != nil {
			return nil, err
		}
		if err := sleep(ctx, timeouts.SplitNews); err != nil {
			return nil, err
		}
	}
	var linger time.Duration
	if s.parent.ownership.IsGroup() || s.Force || s.AbandonHolds {
		s.say("watching the commands for %v", s.Watch)
	} else {
		s.say("watching the commands for %v, and until the holds that are open now have ended", s.Watch)
		linger = s.Wait
	}
	seen, err := s.parent.survey(ctx, s.Watch, linger)
	if err != nil {
		return nil, err
	}
	if c.gift == nil {
		c.gift = seen.Half(c.Ranges)
	}
	if load := seen.LoadOf(c.Ranges); load > 0 {
		s.say("slots %s have %.0f%% of %d commands", c.gift, 100*float64(seen.LoadOf(c.gift))/float64(load), load)
	}
	return c.gift, errors.Join(s.judge(seen.Survey, seen.LoadOf(c.Ranges)), c.CheckGift(c.gift))
}

func (s *run) judge(seen *slot.Survey, load uint64) error {
	s.report(seen.Crossed, "would get CROSSSLOT, since their keys are in several slots",
		"Give each command's keys one tag, as in {acme}:a and {acme}:b. Or, at the first split, name their prefix or Envoy domain in --together.")
	s.report(seen.Direct, "could get WRONGGROUP, since their clients would not find the new group",
		"Send Redis and HTTP clients through edges.")
	s.report(seen.Unclosed, "are owed to holds that may have keys in several slots, and would then get CROSSSLOT",
		"Close those holds. If nobody will, or if each has its keys in one slot, give --abandon-holds.")
	switch broken := seen.Crossed.Count + seen.Direct.Count; {
	case broken > 0 && !s.Force:
		return errors.New("a split would refuse commands of the applications; mend those, or give --force")
	case seen.Unclosed.Count > 0 && !s.Force && !s.AbandonHolds:
		return errors.New("a split could keep holds from being closed, and their calls would be free")
	case seen.Unclosed.Count > 0:
	case broken == 0 && load == 0:
		s.say("no command came, so nothing shows whether a split would refuse any")
	case broken == 0:
		s.say("a split would refuse none of them")
	}
	return nil
}

func (s *run) report(t slot.Tally, fate, remedy string) {
	if t.Count > 0 {
		s.say("%d commands %s. For example:\n  %s\n%s", t.Count, fate, strings.Join(t.Examples, "\n  "), remedy)
	}
}

// try has a cluster refuse what crosses slots, while that can still be undone.
func (s *run) try(ctx context.Context) error {
	if s.parent.ownership.IsGroup() {
		return nil
	}
	if err := s.parent.step(ctx, replica.SplitStep{Verb: slot.VerbTry}); err != nil || s.Force {
		return err
	}
	s.say("refusing commands that cross slots, on trial for %v", s.Watch/2)
	seen, err := s.parent.survey(ctx, s.Watch/2, 0)
	if err != nil || seen.Crossed.Count+seen.Direct.Count == 0 {
		return err
	}
	return s.judge(seen.Survey, 0)
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(d):
		return nil
	}
}
