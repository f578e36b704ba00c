package envoy

import (
	"context"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/grpc/codes"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/process/auth"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/ask"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/envoy/rules"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

const (
	// sumsAtOnce is few enough to get through a flood, and to leave few in doubt in an outage.
	sumsAtOnce = 256
	// lossesLogged in a second. The metric counts them all.
	lossesLogged = 10
)

// keptAfter is the error of a report that is kept. It must not look safe to repeat, so it has the code of a command that may yet run.
func keptAfter(cause error) error {
	return &ask.Error{Code: command.CodeUnknown, Text: "the edge keeps the usage, and will charge it later; its first try got: " + cause.Error()}
}

// Why a report is lost, as the metric's label says it.
const (
	lostNoRoom  = "no_room" // in the backlog
	lostRefused = "refused" // for good, as for a key of another type
	lostUnread  = "unread"  // a call that was shed or too large, and may have been a report
	lostUnknown = "unknown" // it may have run, so to send it again could charge it twice
	lostStopped = "stopped" // the edge ended first
)

// reports charges the reports of usage that their own calls could not. Envoy never repeats
// one, and the usage has happened whatever we answer.
//
// A report is charged at most once, because it joins the backlog only if its command surely did
// not run. While that is in doubt, the backend repeats the command under its one number in a
// session (submit.Terms.Persistent). The same two rules hold for each sum that is sent from here.
type reports struct {
	backlog *backlog
	added   chan struct{}
	now     func() time.Time
	log     *slog.Logger
	lost    *prometheus.CounterVec
	// inCalls counts the calls with reports that have yet to end. seen says that there has been one.
	inCalls atomic.Int64
	seen    atomic.Bool
	// stopping lifts the limit on the log, which is then the only record of what budgets owe.
	stopping atomic.Bool

	mu sync.Mutex
	// So many losses have been logged in that second.
	logged   int
	loggedIn int64
}

func newReports(config Config, m *metrics) *reports {
	r := &reports{backlog: newBacklog(), added: make(chan struct{}, 1), now: config.Now, log: config.Log, lost: m.reportsLost}
	for _, reason := range []string{lostNoRoom, lostRefused, lostUnread, lostUnknown, lostStopped} {
		r.lost.WithLabelValues(reason) // an alert cannot see the first step of a series that is new
	}
	promauto.With(config.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tallyhouse_envoy_reports_waiting",
		Help: "Reports of usage that the edge keeps in memory until the cluster can take them.",
	}, func() float64 { return float64(r.backlog.waiting()) })
	return r
}

// keep takes over the reports among a call's checks that failed, and reports whether it has kept any.
func (r *reports) keep(domain *rules.Domain, user *auth.User, arrived time.Time, checks []*check) (kept bool) {
	for _, c := range checks {
		if !c.isReport() {
			continue
		}
		if r.seen.Store(true); c.err == nil {
			continue
		}
		s := newSum(domain.Name, user, c.op(), r.now().Add(-time.Since(arrived)))
		s.sources, s.id.sources = c.Sources, len(c.Sources)
		if reason, err := vetReport(c, s); reason != "" {
			r.lose(s, reason, err)
		} else if !r.backlog.add(s) {
			r.lose(s, lostNoRoom, c.err)
		} else {
			c.err, kept = keptAfter(c.err), true
			signal(r.added)
		}
	}
	return kept
}

// vetReport says why a report that failed must not be sent again, or nothing if it may be.
func vetReport(c *check, s *sum) (reason string, cause error) {
	if c.keyIsLost {
		return lostUnread, c.err
	}
	if err := ask.Vet(s.user, s.command()); err != nil {
		return lostRefused, err
	}
	return whyLost(c.err), c.err
}

// whyLost returns nothing for an error which says that a command did not run, and may later.
func whyLost(err error) string {
	switch code := grpcCode(err); {
	case err == errTooLarge, code == codes.Unavailable, code == codes.ResourceExhausted:
		return ""
	case code == codes.Unknown:
		return lostUnknown
	}
	return lostRefused
}

// unread notes a call that ends before it is known what it asks for. That matters only where reports come.
func (r *reports) unread(cause error) {
	if !r.seen.Load() {
		return
	}
	if r.lost.WithLabelValues(lostUnread).Inc(); r.mayLog() {
		r.log.Error("a call could not be read; if it reported usage, that is lost", "error", cause)
	}
}

func (r *reports) lose(s *sum, reason string, cause error) {
	r.lost.WithLabelValues(reason).Add(float64(s.reports))
	isBudget := s.op.Kind == command.KindDebit
	if !(isBudget && r.stopping.Load()) && !r.mayLog() {
		return
	}
	// An operator can charge a budget by hand. The key of a rate limit is of no such use, and may hold a visitor's secret.
	key := "(a rate limit)"
	if isBudget {
		key = s.id.key
	}
	r.log.Error("reported usage is lost", "reason", reason, "domain", s.domain, "key", key, "hits", s.op.N, "error", cause)
}

func (r *reports) mayLog() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if second := time.Now().Unix(); second != r.loggedIn {
		r.logged, r.loggedIn = 0, second
	}
	r.logged++
	return r.logged <= lossesLogged
}

// start sends the backlog until stop is called. That waits a little for what is left, and then logs it as lost.
func (r *reports) start(backend submit.Backend) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var sending sync.WaitGroup
	sending.Go(func() { r.send(ctx, backend) })
	return func() {
		r.stopping.Store(true)
		for end := time.Now().Add(timeouts.ShutdownStep); r.unfinished() && time.Now().Before(end); {
			time.Sleep(timeouts.FirstResendOfUsage)
		}
		cancel()
		sending.Wait()
		for _, s := range r.backlog.take(math.MaxInt, r.now()) {
			r.lose(s, lostStopped, context.Canceled)
			r.backlog.drop(s)
		}
	}
}

// unfinished looks at the calls first, since a report moves from them to the backlog.
func (r *reports) unfinished() bool { return r.inCalls.Load() > 0 || r.backlog.waiting() > 0 }

func (r *reports) send(ctx context.Context, backend submit.Backend) {
	woken := make(chan struct{}, 1)
	line := ask.NewLine(backend, func() { signal(woken) })
	defer line.Close()
	for pause := timeouts.FirstResendOfUsage; ; {
		wake := r.added
		var paused <-chan time.Time
		if r.backlog.waiting() > 0 {
			wake, paused = nil, time.After(pause)
		}
		select {
		case <-ctx.Done():
			return
		case <-wake:
		case <-paused:
			if pause = min(2*pause, timeouts.LongestResendOfUsage); r.sendSome(ctx, line, woken) {
				pause = timeouts.FirstResendOfUsage
			}
		}
	}
}

// sendSome sends the oldest sums, waits for their replies, and reports whether any was charged.
func (r *reports) sendSome(ctx context.Context, line *ask.Line, woken <-chan struct{}) (charged bool) {
	sums, now := r.backlog.take(sumsAtOnce, r.now()), time.Now()
	left := len(sums)
	for i, s := range sums {
		caller := ask.Caller{User: s.user, Arrived: now, Persistent: true}
		line.Ask(caller, []command.Command{s.command()}, func(replies []command.Reply, err error) {
			if err == nil {
				err = ask.Failure(replies[0])
			}
			r.settle(s, err)
			sums[i], left, charged = nil, left-1, charged || err == nil
		})
	}
	for line.Flush(); left > 0 && ctx.Err() == nil; line.Collect() {
		select {
		case <-woken:
		case <-ctx.Done():
		}
	}
	for _, s := range sums {
		if s != nil {
			r.settle(s, ctx.Err())
		}
	}
	return charged
}

func (r *reports) settle(s *sum, err error) {
	if err == nil {
		r.backlog.drop(s)
	} else if reason := whyLost(err); reason == "" {
		r.backlog.putBack(s)
	} else {
		r.lose(s, reason, err)
		r.backlog.drop(s)
	}
}

// signal does not block. The channel must have room for one.
func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
