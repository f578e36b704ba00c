package replica

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

// This file is what a Server does for the split command.

// SurveyAnswer is what one voter has seen.
type SurveyAnswer struct {
	Cluster uint64      `json:"cluster"`
	ID      int         `json:"id"`
	Survey  slot.Survey `json:"survey"`
}

// surveyor counts the commands that the front ends submit. It is no part of the state.
type surveyor struct {
	ownership *slot.Ownership
	// refused is called when a command crosses slots while that is on trial.
	refused func()

	mu sync.Mutex
	// seen is nil once it has ended.
	seen *slot.Survey
}

func (v *surveyor) note(commands submit.Pack, terms submit.Terms) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.seen == nil {
		return
	}
	for _, cmd, rest, ok := commands.Next(); ok; _, cmd, rest, ok = rest.Next() {
		v.seen.Note(&v.ownership.Store, cmd, terms.User, terms.Routed)
	}
	if v.seen.Crossed.Count > 0 && v.ownership.Rule == slot.Tried {
		v.refused()
	}
}

// Survey counts this replica's commands for a while.
func (s *Server) Survey(ctx context.Context, d time.Duration) (answer SurveyAnswer, err error) {
	ctx, cancel := context.WithTimeout(ctx, d)
	defer cancel()
	v := &surveyor{refused: cancel, seen: slot.NewSurvey()}
	err = s.look(func(n *Node) { answer.Cluster, answer.ID, v.ownership = n.Name().Cluster, n.Protocol.ID, n.Ownership() })
	switch {
	case err != nil:
		return answer, err
	case !v.ownership.HasSlots():
		return answer, errors.New("this replica counts no slots")
	case !s.surveyor.CompareAndSwap(nil, v):
		return answer, errors.New("another run of split is watching the commands")
	}
	select {
	case <-ctx.Done():
	case <-s.done:
	}
	s.surveyor.Store(nil)
	v.mu.Lock()
	defer v.mu.Unlock()
	answer.Survey, v.seen = *v.seen, nil
	return answer, nil
}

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
