package replica

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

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
