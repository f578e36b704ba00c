package envoy

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/process/auth"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/ask"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// sumsAtOnce is few enough to get through a flood, and to leave few in doubt in an outage.
const sumsAtOnce = 256

// senders has a goroutine for each track that has had a backlog.
type senders struct {
	mu sync.Mutex
	// added tells each of new sums.
	added map[track]chan struct{}
	// run is nil before start and after stop.
	run     func(on track, added <-chan struct{})
	running sync.WaitGroup
}

func (all *senders) wake(on track) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.added[on] == nil {
		all.added[on] = make(chan struct{}, 1)
		all.launch(on)
	}
	signal(all.added[on])
}

func (all *senders) launch(on track) {
	if run, added := all.run, all.added[on]; run != nil {
		all.running.Go(func() { run(on, added) })
	}
}

func (all *senders) start(r *reports, backend submit.Backend) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	all.mu.Lock()
	defer all.mu.Unlock()
	all.run = func(on track, added <-chan struct{}) {
		(&sender{reports: r, track: on}).run(ctx, backend, added)
	}
	for on := range all.added {
		all.launch(on)
	}
	return func() {
		all.mu.Lock()
		all.run = nil
		all.mu.Unlock()
		cancel()
		all.running.Wait()
	}
}

// sender sends one track's sums, in rounds.
type sender struct {
	reports *reports
	track   track
	line    *ask.Line
	// progress is its own, since the calls' tells a flood from an outage by what they alone have asked.
	progress progress
	// charged says that a sum has been since the latest round began.
	charged bool
}

// resend is one round.
type resend struct{ unanswered int }

func (s *sender) run(ctx context.Context, backend submit.Backend, added <-chan struct{}) {
	answered := make(chan struct{}, 1)
	s.line = ask.NewLine(backend, func() { signal(answered) })
	defer s.line.Close()
	var round *resend // nil between rounds
	var due, overdue <-chan time.Time
	for pause := timeouts.FirstResendOfUsage; ; {
		if round != nil && round.unanswered <= 0 {
			round, overdue, pause = nil, nil, min(2*pause, timeouts.LongestResendOfUsage)
			if s.charged {
				pause = timeouts.FirstResendOfUsage
			}
		}
		if round == nil && due == nil && s.reports.backlog.hasQueued(s.track) {
			due = time.After(pause)
		}
		select {
		case <-ctx.Done():
			return
		case <-added:
		case <-answered:
			s.line.Collect()
		case <-due:
			round, due, overdue = s.sendSome(), nil, time.After(timeouts.LongestResendOfUsage)
		case <-overdue: // a sum that is in doubt can take minutes
			round.unanswered = 0
		}
	}
}

// sendSome sends the sums whose turn it is.
func (s *sender) sendSome() *resend {
	sums := s.reports.backlog.take(s.track, sumsAtOnce, s.reports.now())
	round := &resend{unanswered: len(sums)}
	s.charged = false
	caller := ask.Caller{Arrived: time.Now(), Persistent: true}
	for _, one := range sums {
		if caller.User == nil || caller.User.Name() != one.ID.User {
			caller.User = auth.AlreadyVetted(one.ID.User)
		}
		s.send(caller, one, func() { round.unanswered-- })
	}
	s.line.Flush()
	return round
}

// send looks first whether the sum's group answers. In an outage the sum then stays one
// that surely has not run, and so outlasts both the outage and this process.
func (s *sender) send(caller ask.Caller, one *sum, done func()) {
	r := s.reports
	s.ask(caller, one.look(), func(err error) {
		store, isComplete := r.store()
		mayBeAnothers := one.ID.inherited && !store.owns(one.ID.Store)
		switch {
		case grpcCode(err) == codes.Unavailable, mayBeAnothers && !isComplete:
			r.backlog.putBack(one)
			done()
		case mayBeAnothers && one.End != nil: // a restored store has a new name, but only it has the call
			r.backlog.amend(func() { one.End.isStranger = true })
			s.charge(caller.FromNow(), one, done)
		case mayBeAnothers:
			r.loseLoudly(one, lostRefused, errOtherCluster)
			r.backlog.drop(one)
			done()
		default:
			s.charge(caller.FromNow(), one, done)
		}
	})
}

func (s *sender) charge(caller ask.Caller, one *sum, done func()) {
	r := s.reports
	settle := func(err error) {
		r.settle(one, err)
		s.charged = s.charged || err == nil
		done()
	}
	s.retrace(caller, one, func(present *check, err error) {
		switch {
		case err != nil:
			settle(err)
		case !r.backlog.markSent(one, r.now()):
			done()
		case one.End != nil:
			s.sendEnd(caller.FromNow(), one, settle)
		default:
			s.ask(caller.FromNow(), one.commandUnder(present), settle)
		}
	})
}

func (s *sender) ask(caller ask.Caller, cmd command.Command, done func(error)) {
	s.reports.dater.ask(s.line, caller, time.Now(), []command.Command{cmd}, func(replies []command.Reply, err error) {
		if err == nil {
			err = ask.Failure(replies[0])
		}
		done(err)
	})
}
