package driver

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

// This file finds out what a split would refuse.

// surveyor counts the commands that the front ends submit. It is no part of the state.
type surveyor struct {
	ownership *slot.Ownership
	// crossed is called when a command crosses slots. It is nil in one that only covers the time between a survey and the trial.
	crossed func()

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
	if v.seen.Crossed.Count > 0 && v.crossed != nil {
		v.crossed()
	}
}

func (v *surveyor) end() (seen *slot.Survey) {
	v.mu.Lock()
	defer v.mu.Unlock()
	seen, v.seen = v.seen, nil
	return seen
}

// Survey counts this replica's commands for a while. Before a first split it then goes on, for
// up to linger, until it has seen the closes of the holds that were opened before it began.
func (s *Server) Survey(ctx context.Context, watch, linger time.Duration) (answer replica.SurveyAnswer, err error) {
	untilCrossed, crossed := context.WithTimeout(ctx, watch+linger)
	defer crossed()
	v := &surveyor{crossed: crossed, seen: slot.NewSurvey()}
	err = s.look(func(n *replica.Node) {
		answer.Cluster, answer.ID, v.ownership = n.Name().Cluster, n.Shared().Protocol.ID, n.Ownership()
	})
	if err != nil {
		return answer, err
	}
	forgetsBefore, err := s.draftedForgets(ctx)
	if err != nil {
		return answer, err
	}
	earlier := s.surveyor.Load()
	switch {
	case !v.ownership.HasSlots():
		return answer, errors.New("this replica counts no slots")
	case earlier != nil && earlier.crossed != nil, !s.surveyor.CompareAndSwap(earlier, v):
		return answer, errors.New("another run of split is watching the commands")
	}

	watching, cancel := context.WithTimeout(ctx, watch)
	defer cancel()
	var unclosed [][]byte
	var next *surveyor
	switch v.ownership.Rule {
	case slot.Tried:
		defer context.AfterFunc(untilCrossed, cancel)()
		if earlier != nil {
			answer.Survey.Crossed = earlier.end().Crossed
		}
	case slot.Counted:
		unclosed, err = s.awaitCloses(ctx, untilCrossed, &v.ownership.Store)
		answer.SawHolds = true
		next = &surveyor{ownership: v.ownership, seen: slot.NewSurvey()}
	}
	if err == nil && answer.Survey.Crossed.Count == 0 {
		err = s.watchFor(watching, v.ownership.Rule == slot.Tried, forgetsBefore)
	}
	s.surveyor.Store(next)
	if next != nil {
		time.AfterFunc(linger+timeouts.SplitStep, func() { s.surveyor.CompareAndSwap(next, nil) })
	}
	seen := v.end()
	seen.Add(&answer.Survey)
	seen.NoteUnclosed(unclosed)
	forgets, unread := s.draftedForgets(ctx)
	seen.NoteForgets(forgets - min(forgets, forgetsBefore)) // it may have another machine by now
	answer.Survey = *seen
	return answer, errors.Join(err, unread)
}

// watchFor waits until a survey's time is up. A trial also ends once it has refused a script's TH.FORGET.
func (s *Server) watchFor(watching context.Context, isTrial bool, forgetsBefore uint64) error {
	for watching.Err() == nil {
		if forgets, err := s.draftedForgets(context.WithoutCancel(watching)); err != nil || isTrial && forgets > forgetsBefore {
			return err
		}
		s.sleep(watching, timeouts.SplitLook)
	}
	return nil
}

func (s *Server) draftedForgets(ctx context.Context) (count uint64, err error) {
	err = s.browse(ctx, func(m *quota.Machine, _ command.Time) { count = m.DraftedForgets() })
	return count, err
}

func (s *Server) sleep(ctx context.Context, d time.Duration) {
	select {
	case <-ctx.Done():
	case <-s.done:
	case <-time.After(d):
	}
}

// awaitCloses returns the holds that may span slots, and that have lapsed or are still open when its patience ends.
func (s *Server) awaitCloses(ctx, patience context.Context, store *slot.Store) (unclosed [][]byte, err error) {
	open, err := s.findSpanningHolds(ctx, store)
	for last := false; err == nil && len(open) > 0 && !last; {
		s.sleep(patience, timeouts.SplitLook)
		last = patience.Err() != nil
		var still [][]byte
		for names := range slices.Chunk(open, mostAtOnce) {
			err = errors.Join(err, s.browse(ctx, func(m *quota.Machine, _ command.Time) {
				open, lapsed := m.Browser.UnclosedHolds(names)
				still, unclosed = append(still, open...), append(unclosed, lapsed...)
			}))
		}
		open = still
	}
	return append(unclosed, open...), err
}

func (s *Server) findSpanningHolds(ctx context.Context, store *slot.Store) (names [][]byte, err error) {
	err = s.Fence(ctx)
	for cursor, more := uint64(0), true; err == nil && more; more = cursor != 0 {
		err = s.browse(ctx, func(m *quota.Machine, _ command.Time) {
			var page [][]byte
			cursor, page = m.Browser.SpanningHolds(store, cursor, mostAtOnce)
			names = append(names, page...)
		})
	}
	return names, err
}
