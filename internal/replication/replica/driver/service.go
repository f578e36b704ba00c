package driver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/base/health"
	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/members"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/propose"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/shared"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/checkpoint"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
)

// Open implements submit.Backend.
func (s *Server) Open(deliver func(submit.Pack)) submit.Source {
	p := &serverSource{server: s}
	p.source.Deliver = func(replies submit.Pack) {
		if !p.closed.Load() {
			deliver(replies)
		}
	}
	return p
}

// OrdersWrites implements submit.Backend: conflicting commands keep the order of their lane.
func (s *Server) OrdersWrites() bool { return true }

type serverSource struct {
	server *Server
	source propose.Source
	closed atomic.Bool
}

func (p *serverSource) Submit(commands submit.Pack, terms submit.Terms) {
	if v := p.server.surveyor.Load(); v != nil {
		v.note(commands, terms)
	}
	terms.Epoch = p.server.env.Start
	p.server.mailbox.postCommands(&p.source, commands, terms)
}

func (p *serverSource) Overloaded(within time.Duration) bool {
	return p.source.Overloaded(within)
}

func (p *serverSource) Queued() time.Duration { return p.source.Queued() }

func (p *serverSource) Close() {
	if !p.closed.Swap(true) {
		p.server.mailbox.postClosed(&p.source)
	}
}

// look runs f between two turns, if a voter with keys is running.
func (s *Server) look(f func(*replica.Node)) error {
	if s.Follows() {
		return propose.ErrFollower
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.node == nil || !s.node.HasState() {
		return shared.ErrLoading
	}
	f(s.node)
	return nil
}

// await looks at the Node until the condition holds.
func (s *Server) await(ctx context.Context, condition func(*replica.Node) bool) error {
	for {
		var met bool
		if err := s.look(func(n *replica.Node) { met = condition(n) }); met || err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(timeouts.LookEvery):
		}
	}
}

// Now implements submit.Browser.
func (s *Server) Now() time.Time {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.node == nil { // while loading, its own clock is all it has
		return time.Unix(0, int64(s.env.Wall()))
	}
	return time.Unix(0, int64(s.node.Stamp()))
}

// KnowsTime implements submit.Browser.
func (s *Server) KnowsTime() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.node != nil && s.node.KnowsTime()
}

// NotReady returns why an ordinary write cannot succeed here now, or health.None.
// It does not wait for the loop.
func (s *Server) NotReady() health.Reason { return s.notReady.Load().(health.Reason) }

// Format is the newest that the cluster is known to have chosen.
func (s *Server) Format() format.Number { return s.settings.Format() }

// publishReadiness stores only a change, since storing allocates.
func (s *Server) publishReadiness(reason health.Reason) {
	if reason != s.NotReady() {
		s.notReady.Store(reason)
	}
}

// Status describes the replica.
func (s *Server) Status() replica.Status {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.node != nil {
		return s.node.Status()
	}
	ties := s.ties.Load()
	status := replica.LoadingStatus(&s.settings, ties.ID, ties.Voters)
	if status.Following != nil {
		status.Following.LagSeconds = (s.env.Now() - s.settings.Handover.CurrentAt).Seconds()
	}
	return status
}

// FrontBytes is the memory that the front ends may use for their connections.
func (s *Server) FrontBytes() int64 { return s.settings.Bounds.FrontBytes }

// Checkpoint asks every replica for a checkpoint, and waits until it is merged here.
func (s *Server) Checkpoint(ctx context.Context) error {
	return s.await(ctx, new(replica.CheckpointRequest).Merge)
}

// Activate puts a format in force, or says what is in the way. It waits a moment for that to pass.
func (s *Server) Activate(ctx context.Context, f format.Number) error {
	ctx, cancel := context.WithTimeout(ctx, s.settings.GiveUp)
	defer cancel()
	activation := replica.Activation{Format: f}
	var obstacle error
	err := s.await(ctx, func(n *replica.Node) bool {
		obstacle = activation.Advance(n)
		return obstacle == nil || errors.Is(obstacle, replica.ErrNotActivatable)
	})
	return cmp.Or(obstacle, err)
}

// Follows reports whether the process is a follower at present. It does not wait for the loop.
func (s *Server) Follows() bool { return s.ties.Load().ID == roster.Nobody }

// WatchTies calls tell whenever the voters, the planned ones or this process's role may have changed. It returns when the replica stops.
func (s *Server) WatchTies(tell func(*shared.Ties)) {
	for {
		select {
		case <-s.done:
			return
		case <-s.retied:
			tell(s.ties.Load())
		}
	}
}

// VotersHTTP returns their HTTP ports. Those are known only once the voters have been changed.
func (s *Server) VotersHTTP() []string {
	_, addresses := s.ties.Load().Voters.OtherPorts()
	return addresses
}

// SetMembers makes the processes at some peer ports the voters, and returns once they all serve. It waits a while for them to get ready.
// Once they are ready, and their addresses have gone out to the clients, it asks approve until that has no objection.
func (s *Server) SetMembers(ctx context.Context, addresses []string, approve func(next roster.Roster) error) error {
	change, obstacle := members.NewChange(addresses)
	if obstacle != nil {
		return obstacle
	}
	change.NeedsApproval = true
	for began := time.Now(); !errors.Is(obstacle, members.ErrUnchanged); time.Sleep(timeouts.LookEvery) {
		if obstacle = s.advance(change); obstacle == members.ErrUnapproved {
			if obstacle = approve(change.Planned); obstacle == nil {
				change.Approved = change.Planned.Key()
				continue
			}
		}
		switch waited := time.Since(began); {
		case obstacle == nil:
			return nil
		case obstacle == propose.ErrFollower:
			return fmt.Errorf("the process that was asked does not vote, so %w: ask another", members.ErrUnchanged)
		case change.InDoubt() && waited < 2*timeouts.Muster && ctx.Err() == nil, waited < timeouts.Muster && ctx.Err() == nil:
		case errors.Is(obstacle, members.ErrInForce):
			return obstacle
		case change.InDoubt():
			return members.ErrProposed
		default:
			return fmt.Errorf("%w; %w", obstacle, members.ErrUnchanged)
		}
	}
	return obstacle
}

func (s *Server) advance(change *members.Change) error {
	defer s.mailbox.loop.Wake()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.node == nil {
		return shared.ErrLoading
	}
	return change.Advance(s.node.Members())
}

// Vouch is Node.Vouch.
func (s *Server) Vouch() (needed bool, err error) {
	defer s.mailbox.loop.Wake()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.node == nil {
		return false, shared.ErrLoading
	}
	return s.node.Vouch()
}

// Backup waits for the merge to a new checkpoint, and streams its result as that grows. It pins
// nothing, so it fails if the reader is so slow that the following merge overtakes it.
// It ends the backup only once the peers have the same digest.
func (s *Server) Backup(ctx context.Context, w io.Writer) error {
	var request replica.BackupRequest
	var store *checkpoint.Store
	var progress checkpoint.Progress
	err := s.await(ctx, func(n *replica.Node) bool {
		progress = request.Advance(n)
		store = request.Store()
		return progress.Chunks > 0
	})
	if err != nil {
		return err
	}
	return store.Backup(w, progress, func() (checkpoint.Progress, error) {
		before := progress
		err := s.await(ctx, func(n *replica.Node) bool {
			progress = request.Advance(n)
			return progress.Chunks != before.Chunks || progress.Cut.ID != before.Cut.ID
		})
		return progress, err
	}, func() (verdict error) {
		err := s.await(ctx, func(n *replica.Node) (agreed bool) {
			agreed, verdict = request.Agreed(n)
			return agreed || verdict != nil
		})
		return cmp.Or(verdict, err)
	})
}

// Drain refuses new commands, hands coordination over, and waits until the
// commands in flight are answered and another replica coordinates. Then it saves the state.
func (s *Server) Drain(ctx context.Context) {
	s.mu.Lock()
	s.draining = true
	s.mu.Unlock()
	s.mailbox.loop.Wake()
	briefly, cancel := context.WithTimeout(ctx, s.settings.GiveUp)
	defer cancel()
	_ = s.await(briefly, (*replica.Node).Drained) // it stops either way
	_ = s.await(ctx, new(replica.LastSave).Advance)
}
