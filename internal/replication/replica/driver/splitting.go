package driver

import (
	"cmp"
	"context"
	"errors"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica"
)

// This file is what a Server does for the split command.

// SplitState fails unless this is a voter that serves.
func (s *Server) SplitState() (state replica.SplitState, err error) {
	looking := s.look(func(n *replica.Node) { state, err = n.SplitState(), n.WhyNotServing() })
	return state, cmp.Or(looking, err)
}

// TakeSplitStep waits a moment for what is in the way to pass.
func (s *Server) TakeSplitStep(ctx context.Context, step replica.SplitStep) (answer replica.SplitAnswer, obstacle error) {
	ctx, cancel := context.WithTimeout(ctx, timeouts.SplitMuster)
	defer cancel()
	amendment := replica.Amendment{SplitStep: step}
	err := s.await(ctx, func(n *replica.Node) bool {
		defer s.mailbox.loop.Wake()
		if obstacle = amendment.Advance(n); errors.Is(obstacle, replica.ErrNoStep) {
			answer.Refusal, obstacle = obstacle.Error(), nil
		} else if obstacle == nil {
			answer.State = n.SplitState()
		}
		return obstacle == nil || obstacle == replica.ErrOtherVersion
	})
	return answer, cmp.Or(obstacle, err)
}

// SaveOwnSlots waits for a Tidying, for as long as the replica serves.
func (s *Server) SaveOwnSlots(ctx context.Context) error {
	var tidying replica.Tidying
	var obstacle error
	err := s.await(ctx, func(n *replica.Node) bool {
		obstacle = n.WhyNotServing()
		return obstacle != nil || tidying.Advance(n)
	})
	return cmp.Or(obstacle, err)
}
