package split

import (
	"context"
	"errors"
	"fmt"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

var errCeded = errors.New("the slots have been given away")

// mayUndo reports that a split has begun, and has given nothing away yet.
func (g *group) mayUndo() bool {
	return g.ownership.OnTrial() || g.ownership.Stage() == slot.StagePlanned
}

// undo takes back the steps that this run has taken or found, and never a rival's.
func (s *run) undo(ctx context.Context) error {
	for {
		if err := s.parent.await(ctx, timeouts.SplitStep, func() error { return nil }); err != nil {
			return err
		}
		if s.parent.hasRival() {
			return errRival
		}
		s.parent.adopt()
		if s.parent.ownership.Stage() == slot.StageCeded {
			return errCeded
		}
		if !s.parent.mayUndo() {
			s.say("no split is under way, and nothing has been changed")
			return nil
		}
		inDoubt := s.parent.asked
		err := s.parent.step(ctx, replica.SplitStep{Verb: slot.VerbUndo})
		if errors.Is(err, errRival) && s.parent.version() == inDoubt { // that step has come first
			s.parent.adopt()
		} else if err != nil {
			return err
		}
	}
}

// undoNothing fails for a group that any split has changed, since that may be the very one which was to be taken back.
func (s *run) undoNothing() error {
	const refusal = "no split is under way, so nothing has been taken back: "
	switch o := s.parent.ownership; {
	case o.IsGroup() && len(o.Children) > 0:
		return fmt.Errorf(refusal+"this group has slots %s, and its last split gave slots %s away for good. Keep that split's replicas", o.Ranges, o.Youngest().Ranges)
	case o.IsGroup() && o.Born != 0:
		return fmt.Errorf(refusal+"a split has made this group, and given it slots %s. Keep its replicas", o.Ranges)
	}
	s.say("no split is under way, and none has ever given slots away")
	return nil
}
