package driver

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/health"
	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/shared"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/events"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
)

// A listing reads this replica's own keys, and is no command. Two things keep it from showing a state that is too old:
// it begins after a Fence, and each later cursor names a barrier, which any replica must have passed to go on from it.

var (
	errCutOff   = errors.New("this replica cannot reach a majority, so its keys may be out of date")
	errUnfenced = errors.New("this replica could not confirm in time that its keys are up to date")
	errBehind   = errors.New("this replica is behind the one that gave the cursor")
)

// Fence returns once this replica has every command that any replica had acknowledged before the call.
func (s *Server) Fence(ctx context.Context) error {
	if err := s.whyNoFence(); err != nil {
		return err
	}
	return s.fences.wait(ctx, s.passFence)
}

// passFence waits for a barrier of its own.
func (s *Server) passFence() error {
	ctx, cancel := context.WithTimeout(context.Background(), s.settings.GiveUp)
	defer cancel()
	var f replica.ListingFence
	var obstacle error
	err := s.await(ctx, func(n *replica.Node) bool {
		if obstacle = s.whyNoFence(); obstacle != nil {
			return true
		}
		defer s.mailbox.loop.Wake() // to send the barrier
		return f.Advance(n)
	})
	if errors.Is(err, context.DeadlineExceeded) {
		return errUnfenced
	}
	return cmp.Or(obstacle, err)
}

// whyNoFence knows the troubles that are not worth waiting out.
func (s *Server) whyNoFence() error {
	switch s.NotReady() {
	case health.Loading, health.Joining, health.Unverified, health.StateDiffers, health.Halted:
		return shared.ErrLoading
	case health.NoMajority:
		return errCutOff
	case health.OldFormat:
		return errOldFormat
	case health.Unreleased:
		return errors.New(health.Unreleased.Explain())
	}
	return nil
}

// sharedFences lets all who wait at one time share a fence, and rests between fences. A barrier
// conflicts with every command, and any user may list, so a flood of listings must not become one of barriers.
type sharedFences struct {
	mu sync.Mutex
	// next has not begun, so it will do for whoever comes now. It is nil if nobody waits for it.
	next    *fenceRound
	running bool
	// restsUntil belongs to run.
	restsUntil time.Time
}

type fenceRound struct {
	done chan struct{}
	err  error
}

// restPerFence is the rest that a fence calls for, as a multiple of the time that it took.
const restPerFence = 10

// wait returns the result of a call of pass that begins after this one.
func (f *sharedFences) wait(ctx context.Context, pass func() error) error {
	f.mu.Lock()
	if f.next == nil {
		f.next = &fenceRound{done: make(chan struct{})}
	}
	round := f.next
	if !f.running {
		f.running = true
		go f.run(pass)
	}
	f.mu.Unlock()
	select {
	case <-round.done:
		return round.err
	case <-ctx.Done():
		return errUnfenced
	}
}

func (f *sharedFences) run(pass func() error) {
	for more := true; more; {
		time.Sleep(time.Until(f.restsUntil))
		f.mu.Lock()
		round := f.next
		f.next = nil
		f.mu.Unlock()

		began := time.Now()
		round.err = pass()
		close(round.done)
		if earliest := time.Now().Add(-timeouts.FenceRest); f.restsUntil.Before(earliest) {
			f.restsUntil = earliest
		}
		f.restsUntil = f.restsUntil.Add(min(restPerFence*time.Since(began), timeouts.FenceRest))

		f.mu.Lock()
		more = f.next != nil
		f.running = more
		f.mu.Unlock()
	}
}

// mostAtOnce limits a page of Scan or List, since commands wait meanwhile.
const mostAtOnce = 1000

// browse runs work on the machine, in the executor's queue. There may be thousands of
// clients, and they queue apart, so that commands wait for one of them and not for all.
func (s *Server) browse(ctx context.Context, work func(m *quota.Machine, stamp command.Time)) error {
	select {
	case s.browsing <- struct{}{}:
		defer func() { <-s.browsing }()
	case <-ctx.Done():
		return ctx.Err()
	}
	sound := make(chan bool, 1)
	var joined bool
	err := s.look(func(n *replica.Node) {
		stamp := n.Stamp()
		joined = n.Browse(func(m *quota.Machine) { work(m, stamp) }, func(isSound bool) { sound <- isSound })
	})
	if !joined {
		return cmp.Or(err, shared.ErrLoading)
	}
	s.mailbox.loop.Wake()
	if !<-sound { // a Node finishes its executor's work even if it ends
		return shared.ErrLoading
	}
	return nil
}

// page is browse for work that goes on from a cursor.
func (s *Server) page(ctx context.Context, cursor uint64, work func(m *quota.Machine, stamp command.Time)) error {
	short := quota.IsShortCursor(cursor)
	if err := s.whyNoFence(); err != nil && (short || s.NotReady() == health.Unreleased || s.NotReady() == health.OldFormat) {
		return err
	}
	var reached bool
	err := s.browse(ctx, func(m *quota.Machine, stamp command.Time) {
		if reached = m.Browser.Reached(cursor); reached {
			work(m, stamp)
		}
	})
	if err != nil || reached {
		return err
	}
	if !short {
		return errBehind
	}
	if err := s.Fence(ctx); err != nil {
		return err
	}
	return s.browse(ctx, work)
}

// Scan implements submit.Browser.
func (s *Server) Scan(ctx context.Context, cursor uint64, count int) (next uint64, keys [][]byte, err error) {
	if cursor == command.FreshScan {
		if err := s.passFence(); err != nil {
			return 0, nil, err
		}
	}
	for {
		err = s.page(ctx, cursor, func(m *quota.Machine, _ command.Time) { next, keys = m.Browser.Scan(cursor, min(count, mostAtOnce)) })
		// Only a flush waits to catch up. Anybody can make up another cursor, and others wait for its turn.
		if err != errBehind || !command.IsFresh(cursor) || ctx.Err() != nil {
			return next, keys, err
		}
		time.Sleep(timeouts.LookEvery)
	}
}

// List implements submit.Browser.
func (s *Server) List(ctx context.Context, l command.Listing) (next uint64, items [][]byte, err error) {
	l.Count = min(l.Count, mostAtOnce)
	err = s.page(ctx, l.Cursor, func(m *quota.Machine, stamp command.Time) {
		next, items = m.Browser.List(l, stamp)
	})
	return next, items, err
}

// Events implements submit.Browser. Commands run between its steps.
func (s *Server) Events(ctx context.Context, q events.Query) (events.Page, error) {
	const mostSteps = 32
	// A replica that is cut off must not pass for one with no news.
	r, err := q.Begin(events.FeedOf(s.Presence().Cluster)), s.whyNoFence()
	for steps := 0; err == nil && !r.Done() && steps < mostSteps; steps++ {
		if failed := s.browse(ctx, func(m *quota.Machine, _ command.Time) { err = m.Browser.ReadEvents(r) }); failed != nil {
			return events.Page{}, failed
		}
	}
	return r.Page(), err
}

// mostCounted keeps a count from holding up other users' listings for long.
const mostCounted = 250_000

var errUncounted = errors.New("this group has too many keys to count until it has freed those that a split has moved")

// Keys implements submit.Browser.
func (s *Server) Keys(ctx context.Context) (keys int64, err error) {
	for cursor, more := uint64(0), true; err == nil && more; more = cursor != 0 {
		var found, records int64
		err = s.browse(ctx, func(m *quota.Machine, _ command.Time) {
			records = m.Browser.RecordsToCount()
			cursor, found = m.Browser.CountKeys(cursor, mostAtOnce)
		})
		if records > mostCounted {
			return 0, errUncounted
		}
		keys += found
	}
	return keys, err
}

var errOldFormat = errors.New(health.OldFormat.Explain())
