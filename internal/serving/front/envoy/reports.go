package envoy

import (
	"context"
	"log/slog"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/grpc/codes"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/process/auth"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/ask"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/envoy/leftover"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/envoy/rpc"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/envoy/rules"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// lossesLogged in a second. The metric counts them all.
const lossesLogged = 10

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
	lostUndated = "undated" // it came in a pause of the edge, before or after the end of its window
	lostUnsaved = "unsaved" // one for each power cut, since nothing tells how many had not reached the disk
	lostNoRule  = "no_rule" // a call of an account whose domain has no rules of accounts, which may have been an end
)

// reports charges the reports of usage that their own calls could not. Envoy never repeats
// one, and the usage has happened whatever we answer.
//
// A report is charged at most once, because it joins the backlog only if its command surely did
// not run. While that is in doubt, the backend repeats the command under its one number in a
// session (submit.Terms.Persistent). The same two rules hold for each sum that is sent from here.
type reports struct {
	server  *Server
	backlog *backlog
	senders senders
	saver   saver
	dater   dater
	config  Config
	now     func() time.Time
	log     *slog.Logger
	lost    *prometheus.CounterVec
	// inCalls counts the reports whose calls have yet to end. seen says that there has been one.
	inCalls atomic.Int64
	seen    atomic.Bool
	// stopping lifts the limit on the log, which may then be the only record of what budgets owe.
	stopping     atomic.Bool
	lastClusters atomic.Pointer[string]
	// places are where this edge's processes may have left files.
	places []leftover.Place

	mu sync.Mutex
	// So many losses have been logged in that second.
	logged   int
	loggedIn int64
}

func newReports(s *Server) *reports {
	config, m := s.config, s.metrics
	r := &reports{server: s, senders: senders{added: map[track]chan struct{}{}}, config: config, now: config.Now, log: config.Log, lost: m.reportsLost}
	r.backlog = newBacklog(r.ownerOf, r.senders.wake)
	r.saver.backlog = r.backlog
	r.saver.expectsReports = r.areExpected
	r.dater.config = &r.config
	r.lastClusters.Store(new(""))
	for _, reason := range []string{lostNoRoom, lostRefused, lostUnread, lostUnknown, lostStopped, lostUndated, lostUnsaved, lostNoRule} {
		r.lost.WithLabelValues(reason) // an alert cannot see the first step of a series that is new
	}
	promauto.With(config.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tallyhouse_envoy_reports_waiting",
		Help: "Reports of usage that the edge keeps until the cluster can take them.",
	}, func() float64 { return float64(r.backlog.waiting()) })
	return r
}

// keep takes over the reports among a call's checks that failed, and reports whether it has kept any.
func (r *reports) keep(domain *rules.Domain, user *auth.User, call *rpc.Call, checks []*check) (kept bool) {
	for _, c := range checks {
		if !c.isReport() {
			continue
		}
		if r.seen.Store(true); c.err == nil || c.isStep() && c.step.end != nil {
			continue
		}
		came, isUndated := call.Arrived, r.mayHaveLapsed(call, c)
		if isUndated {
			came = came.Add(-call.Unread)
		}
		s := c.sum(domain.Name, user.Name(), r.dateOf(came))
		s.ID.Store, _ = r.store()
		s.noteRefusal(c.err)
		if s.End != nil {
			s.End.noteAttempt(call)
		}
		if denial := c.vetReporter(user); denial != nil {
			r.deny(s, denial)
		} else if reason, err := r.vetReport(user, c, s); reason != "" {
			r.lose(s, reason, err)
		} else if isUndated && r.sureHits(call, c) == 0 {
			r.lose(s, lostUndated, errUndated)
		} else if !r.backlog.add(s) {
			r.lose(s, lostNoRoom, c.err)
		} else {
			c.err, kept = keptAfter(c.err), true
			if s.End != nil {
				c.step.end = s
			}
		}
	}
	return kept
}

// sum takes a check that is a report.
func (c *check) sum(domain, user string, came time.Time) *sum {
	var s *sum
	if c.isStep() {
		s = newEnd(domain, user, c.step, came)
	} else {
		s = newSum(domain, user, c.op(), c.Sources, came)
	}
	if c.hitsAreBad {
		s.unpriced = "(no number)"
	} else if c.isStep() && c.barred {
		s.unpriced = strconv.FormatInt(c.hits, 10)
	}
	if c.History != nil {
		s.ID.Origin, s.Trail = originFile, c.Trail
	}
	return s
}

var errUsageIsStuck = &ask.Error{Code: command.CodeTryAgain, Text: "the budget's earlier usage cannot be charged yet, for want of room or of a right"}

// noteOwed tells the looks at budgets of the usage that their balances still lack.
// It refuses those whose usage is stuck, which would find an allowance that never falls.
func (r *reports) noteOwed(checks []*check) {
	for _, c := range checks {
		if !c.limited() || c.barred || !c.looksAtBudget() {
			continue
		}
		var stuck bool
		if c.owed, stuck = r.backlog.owedBy(c.Key, c.Sources); stuck {
			c.bar(errUsageIsStuck)
		}
	}
}

// vetReport says why a report that failed must not be sent again, or nothing if it may be.
func (r *reports) vetReport(user *auth.User, c *check, s *sum) (reason string, cause error) {
	if c.keyIsLost {
		return lostUnread, c.err
	}
	if c.isStep() && c.barred {
		return lostRefused, c.err
	}
	if err := ask.Vet(user, s.command()); err != nil {
		return lostRefused, err
	}
	return r.whyLost(s, c.err), c.err
}

// whyLost returns nothing for an error which says that a command did not run, and may later.
func (r *reports) whyLost(s *sum, err error) string {
	switch code := grpcCode(err); {
	case err == errTooLarge, code == codes.Unavailable, code == codes.ResourceExhausted:
		return ""
	case code == codes.PermissionDenied && s.Sources != nil && r.backlog.mayAwaitRight(s): // the edge's own user may yet be given the plan
		return ""
	case code == codes.Unknown:
		return lostUnknown
	}
	return lostRefused
}

func (r *reports) areExpected() bool { return r.seen.Load() || r.config.Rules.Rules().TakesReports() }

// unread notes a call that ends before it is known what it asks for. That matters only where reports come.
func (r *reports) unread(cause error) {
	if !r.areExpected() {
		return
	}
	r.countForNext(1)
	if r.lost.WithLabelValues(lostUnread).Inc(); r.mayLog() {
		r.log.Error("a call could not be read; if it reported usage, that is lost", "error", cause)
	}
}

// noteUnruled counts a request once if it names a call of an account that no rule takes. Another edge, or an earlier
// process, may have begun that call. Only the rules could tell its end from its begin, and what it costs.
func (r *reports) noteUnruled(user *auth.User, checks []*check) {
	first := slices.IndexFunc(checks, (*check).isUnruledCall)
	if first < 0 {
		return
	}
	r.countForNext(1)
	r.lost.WithLabelValues(lostNoRule).Inc()
	if c := checks[first]; r.mayLog() {
		r.log.Error("a call of an account has no rules, and is not charged", "user", user.Name(), "account", string(c.Key), "call", string(c.Call), "hits", c.hits)
	}
}

func (r *reports) lose(s *sum, reason string, cause error) {
	if s.End != nil && !s.End.owes(cause) {
		return
	}
	r.countForNext(s.Reports)
	r.countAndLog(s, reason, cause)
}

// deny is lose for a report that its user may not make. Anybody can send one, so its line must not tell the operator to charge it.
func (r *reports) deny(s *sum, denial error) {
	if s.isRelease() {
		return
	}
	r.countForNext(s.Reports)
	r.lost.WithLabelValues(lostRefused).Add(float64(s.Reports))
	if r.mayLog() {
		r.log.With(s.described(r.config.Backend)...).Warn("a report was denied to its user, and is not charged", "error", denial)
	}
}

// countForNext has the next process count what a stopping one loses, since nobody may read this one's metrics again.
func (r *reports) countForNext(lost int) {
	if r.stopping.Load() {
		r.backlog.copy.unfinished.Add(int64(lost))
	}
}

func (r *reports) countAndLog(s *sum, reason string, cause error) {
	if s.isMoney() && (r.stopping.Load() || s.ID.inherited) || r.mayLog() {
		r.loseLoudly(s, reason, cause)
	} else {
		r.lost.WithLabelValues(reason).Add(float64(s.Reports))
	}
}

// loseLoudly is for losses that no visitor can bring about.
func (r *reports) loseLoudly(s *sum, reason string, cause error) {
	r.lost.WithLabelValues(reason).Add(float64(s.Reports))
	r.log.With("reason", reason).With(s.shown(r.config.Backend, reason == lostUnknown)...).Error("reported usage is lost", "error", cause)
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

// start sends the backlog until stop is called. That waits a little for what is left, and then logs it.
func (r *reports) start() (stop func()) {
	stopSending := r.senders.start(r, r.config.Backend)
	ctx, stopTending := context.WithCancel(context.Background())
	var tending sync.WaitGroup
	tending.Go(func() { r.tendFiles(ctx) })
	return func() {
		r.stopping.Store(true)
		for end := time.Now().Add(timeouts.ShutdownStep); r.unfinished() && time.Now().Before(end); {
			time.Sleep(timeouts.FirstResendOfUsage)
		}
		stopSending()
		stopTending()
		tending.Wait()
		r.bequeath()
	}
}

func (r *reports) countInCalls(reports int64) {
	r.backlog.copy.unfinished.Add(reports)
	r.inCalls.Add(reports)
}

// unfinished looks at the calls first, since a report moves from them to the backlog.
func (r *reports) unfinished() bool { return r.inCalls.Load() > 0 || !r.backlog.isEmpty() }

// settle takes the outcome of a sum that was taken, and reports whether it will be sent again.
func (r *reports) settle(s *sum, err error) (isKept bool) {
	switch {
	case err == nil:
	case s.isRelease() && lasts(err) && r.now().Sub(time.UnixMilli(s.CameMs)) > timeouts.RepeatOfEnd: // its call is not open, and no begin is so late
	case s.needsShorterReceipt(err):
		r.backlog.amend(s.shortenReceipt)
		isKept = true
	case s.End != nil && grpcCode(err) == codes.Unknown:
		r.backlog.amend(func() { s.End.InDoubt = true })
		isKept = true
	default:
		if reason := r.whyLost(s, err); reason != "" {
			r.lose(s, reason, err)
		} else {
			r.backlog.amend(func() { s.noteRefusal(err) })
			isKept = true
		}
	}
	if isKept && r.backlog.putBack(s) {
		return true
	}
	if isKept {
		r.lose(s, lostNoRoom, err)
	}
	r.backlog.drop(s)
	return false
}

// signal does not block. The channel must have room for one.
func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
