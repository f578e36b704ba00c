package replica

import (
	"cmp"
	"context"
	"errors"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
)

// This file is what a Server does for the split command.

// SplitState fails unless this is a voter that serves.
func (s *Server) SplitState() (state SplitState, err error) {
	looking := s.look(func(n *Node) { state, err = n.splitState(), n.whyNotServing() })
	return state, cmp.Or(looking, err)
}

// TakeSplitStep waits a moment for what is in the way to pass.
func (s *Server) TakeSplitStep(ctx context.Context, step SplitStep) (answer SplitAnswer, obstacle error) {
	ctx, cancel := context.WithTimeout(ctx, timeouts.SplitMuster)
	defer cancel()
	amendment := Amendment{SplitStep: step}
	err := s.await(ctx, func(n *Node) bool {
		defer s.mailbox.loop.Wake()
		if obstacle = amendment.Advance(n); errors.Is(obstacle, ErrNoStep) {
			answer.Refusal, obstacle = obstacle.Error(), nil
		} else if obstacle == nil {
			answer.State = n.splitState()
		}
		return obstacle == nil || obstacle == errOtherVersion
	})
	return answer, cmp.Or(obstacle, err)
}

// SaveOwnSlots waits for a Tidying, for as long as the replica serves.
func (s *Server) SaveOwnSlots(ctx context.Context) error {
	var tidying Tidying
	var obstacle error
	err := s.await(ctx, func(n *Node) bool {
		obstacle = n.whyNotServing()
		return obstacle != nil || tidying.Advance(n)
	})
	return cmp.Or(obstacle, err)
}
