package workload_test

import (
	"context"
	"errors"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/check"
	"github.com/tallyhouse/tallyhouse/internal/lab/workload"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/resp"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit/submittest"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/workloads"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// frontEnd is a RESP server whose connections can be cut.
type frontEnd struct {
	net.Listener
	mu    sync.Mutex
	conns []net.Conn
}

func openFrontEnd(t *testing.T, backend submit.Backend) *frontEnd {
	d := &frontEnd{Listener: must(net.Listen("tcp", "127.0.0.1:0"))}
	server := resp.NewServer(resp.Config{Backend: backend})
	go server.Serve(d)
	t.Cleanup(func() { server.Shutdown(context.Background()) })
	return d
}

func (d *frontEnd) Accept() (net.Conn, error) {
	conn, err := d.Listener.Accept()
	if err == nil {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.conns = append(d.conns, conn)
	}
	// Wrapped, or the server would move it to a descriptor that slam does not have.
	return struct{ net.Conn }{conn}, err
}

func (d *frontEnd) slam() {
	d.Close()
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, conn := range d.conns {
		conn.(*net.TCPConn).CloseWrite()
	}
}

// meddler shows each submission to a hook before the store gets it.
type meddler struct {
	*submittest.Backend
	hook func(commands submit.Pack)
}

type meddledPort struct {
	submit.Source
	hook func(submit.Pack)
}

func (m meddler) Open(deliver func(submit.Pack)) submit.Source {
	return meddledPort{m.Backend.Open(deliver), m.hook}
}

func (p meddledPort) Submit(commands submit.Pack, terms submit.Terms) {
	p.hook(commands)
	p.Source.Submit(commands, terms)
}

func small(name string, frontEnds ...*frontEnd) workload.Config {
	c := workload.Config{Spec: must(workloads.Load(name)), Threads: 2}
	c.Spec.Connections, c.Spec.Phases = 8, []workload.Phase{{Seconds: 0.5, Rate: 4000}}
	for i := range c.Spec.Streams {
		c.Spec.Streams[i].Keys = min(c.Spec.Streams[i].Keys, 300)
	}
	for _, d := range frontEnds {
		c.Addresses = append(c.Addresses, d.Addr().String())
	}
	return c
}

// judged runs a workload, and returns the verdicts of the generator and of check.
func judged(t *testing.T, c workload.Config) (*workload.Report, check.Report) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "record")
	c.Recorder = must(check.CreateRecord(path, 0))
	result, err := workload.Run(t.Context(), c)
	if err = errors.Join(err, c.Recorder.Close()); err != nil {
		t.Fatal(err)
	}
	return result.Report(), must(check.Files(t.Context(), []string{path}, check.FileOptions{}))
}

func TestEveryWorkloadPassesOnARightStore(t *testing.T) {
	for _, name := range workloads.Names() {
		if slices.Contains(workloadsWithAccounts, name) { // which have tests of their own
			continue
		}
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := small(name, openFrontEnd(t, submittest.New(submittest.Options{})))
			report, verdict := judged(t, c)
			if err := errors.Join(report.Err(), verdict.Err()); err != nil {
				t.Fatal(err)
			}
			if n := report.Overall.Requests; n < 1700 || n > 2300 || report.Overall.Failed > 0 {
				t.Errorf("%d requests of about 2000, failures %v", n, report.Failures)
			}
			if report.Audit.Keys == 0 || report.Audit.Leeway != 0 || verdict.Unread > 0 {
				t.Errorf("the audit is not exact: %+v, %d unread", report.Audit, verdict.Unread)
			}
		})
	}
}

// The documents give it a user who may touch nothing else.
func TestSmokeStaysUnderItsPrefix(t *testing.T) {
	var strays atomic.Int64
	judged(t, small("smoke", openFrontEnd(t, meddler{submittest.New(submittest.Options{}), func(commands submit.Pack) {
		if !strings.Contains(string(commands), "smoke:") {
			strays.Add(1)
		}
	}})))
	if n := strays.Load(); n > 0 {
		t.Errorf("%d submissions named no key under smoke:", n)
	}
}

func TestOneDoubleChargeIsCaught(t *testing.T) {
	store := submittest.New(submittest.Options{})
	twin := store.Open(func(submit.Pack) {})
	var submissions atomic.Int64
	c := small("conflicts", openFrontEnd(t, meddler{store, func(commands submit.Pack) {
		if tag, first, _, _ := commands.Next(); submissions.Add(1) == 60 {
			twin.Submit(submit.Pack(nil).Append(tag, first), submit.Terms{})
		}
	}}))
	c.Spec.Phases[0] = workload.Phase{Seconds: 1, Rate: 1000}
	report, verdict := judged(t, c)
	if len(report.Audit.Mismatch) != 1 || verdict.Wrong != 1 {
		t.Fatalf("audit %+v, check %v", report.Audit, verdict.Err())
	}
}

// An answer can only be stale for a request that was sent after another's answer came. So the loop is
// closed, and ends by a count: after a stall, an open loop would send all its requests at once.
func TestReplicasThatDisagreeGiveWrongAnswers(t *testing.T) {
	ctx, enough := context.WithCancel(t.Context())
	defer enough()
	var submissions atomic.Int64
	replica := func() *frontEnd {
		return openFrontEnd(t, meddler{submittest.New(submittest.Options{}), func(submit.Pack) {
			if submissions.Add(1) == 2000 {
				enough()
			}
		}})
	}
	c := small("conflicts", replica(), replica())
	c.Spec.Streams[1].Weight, c.Spec.Phases[0].Seconds, c.Threads, c.Depth = 1000, 60, 1, 1
	if must(workload.Run(ctx, c)).Report().Wrong == 0 {
		t.Fatal("no answer was found wrong")
	}
}

func TestGatewaysMoveOnWhenAnAddressDies(t *testing.T) {
	store := submittest.New(submittest.Options{})
	var doomed atomic.Pointer[frontEnd]
	var submissions atomic.Int64
	doomed.Store(openFrontEnd(t, meddler{store, func(submit.Pack) {
		if submissions.Add(1) == 100 {
			doomed.Load().slam()
		}
	}}))
	c := small("everything", doomed.Load(), openFrontEnd(t, store))
	c.Depth, c.Retries = 2, 1
	c.Spec.Phases[0].Seconds = 1.5
	report, verdict := judged(t, c)
	if err := errors.Join(report.Err(), verdict.Err()); err != nil {
		t.Fatal(err)
	}
	if report.Reconnects != 4 || report.Retries == 0 || verdict.Lost == 0 || report.Audit.Keys == 0 {
		t.Errorf("%d reconnects, %d retries, %d lost, audit %+v", report.Reconnects, report.Retries, verdict.Lost, report.Audit)
	}
}

// A generator that waited for each answer would charge the stall to 8 requests.
func TestAStallCountsAgainstAllThatFellDue(t *testing.T) {
	var stall sync.Once
	var submissions atomic.Int64
	d := openFrontEnd(t, meddler{submittest.New(submittest.Options{}), func(submit.Pack) {
		if submissions.Add(1) >= 40 {
			stall.Do(func() { time.Sleep(300 * time.Millisecond) })
		}
	}})
	for _, giveUp := range []time.Duration{0, 50 * time.Millisecond} {
		stall = sync.Once{}
		submissions.Store(0)
		c := small("everything", d)
		c.Spec.Phases[0].Seconds, c.GiveUp, c.Retries = 1, giveUp, 1
		c.Spec.Streams = c.Spec.Streams[:3]
		report, verdict := judged(t, c)
		if err := errors.Join(report.Err(), verdict.Err()); err != nil {
			t.Fatal(err)
		}
		if report.WorstMissShare < 0.2 || report.LongestGapMs < 200 || (report.Retries > 0) != (giveUp > 0) {
			t.Errorf("giving up after %v: missed %v, gap %d ms, %d retries", giveUp, report.WorstMissShare, report.LongestGapMs, report.Retries)
		}
	}
}

// shedder refuses some kinds of command for a while after the first, and counts those.
type shedder struct {
	submit.Backend
	sheds   func(command.Kind) bool
	until   func() time.Time
	refused *atomic.Int64
}

type sheddingPort struct {
	submit.Source
	shedder shedder
	deliver func(submit.Pack)
}

func (s shedder) Open(deliver func(submit.Pack)) submit.Source {
	return sheddingPort{s.Backend.Open(deliver), s, deliver}
}

func (p sheddingPort) Submit(commands submit.Pack, terms submit.Terms) {
	tag, cmd, _, _ := commands.Next()
	for op := range command.Command(cmd).Ops() {
		if p.shedder.sheds(op.Kind) && time.Now().Before(p.shedder.until()) {
			p.shedder.refused.Add(1)
			p.deliver(submit.Pack(nil).Append(tag, command.AppendError(nil, command.CodeTryAgain, "busy")))
			return
		}
	}
	p.Source.Submit(commands, terms)
}

func TestTheLoaderBacksOffWhileItIsRefused(t *testing.T) {
	t.Parallel()
	until := sync.OnceValue(func() time.Time { return time.Now().Add(1500 * time.Millisecond) })
	store := shedder{submittest.New(submittest.Options{}), func(k command.Kind) bool { return k == command.KindSet }, until, new(atomic.Int64)}
	c := small("conflicts", openFrontEnd(t, store))
	c.Steps, c.Spec.Streams = workload.StepLoad, c.Spec.Streams[:1]
	c.Spec.Streams[0].Keys = 1
	if _, err := workload.Run(t.Context(), c); err != nil {
		t.Fatal(err)
	}
	// A slow machine only makes the tries fewer.
	if n := store.refused.Load(); n < 1 || n > 5 {
		t.Errorf("it tried %d times in a second and a half", n)
	}
}

func TestTheLoaderSetsARefusedPlanAgain(t *testing.T) {
	t.Parallel()
	until := sync.OnceValue(func() time.Time { return time.Now().Add(500 * time.Millisecond) })
	store := shedder{submittest.New(submittest.Options{}), func(k command.Kind) bool { return k != command.KindGet }, until, new(atomic.Int64)}
	c := small("plans", openFrontEnd(t, store))
	c.Steps = workload.StepLoad
	if _, err := workload.Run(t.Context(), c); err != nil || store.refused.Load() == 0 {
		t.Fatalf("after %d refusals: %v", store.refused.Load(), err)
	}
}

func TestGeneratorsMergeIntoOneAudit(t *testing.T) {
	c := small("norrland", openFrontEnd(t, submittest.New(submittest.Options{})))
	c.RunID, c.Generators = "shared", 3
	var merged workload.Result
	var last *workload.Result
	for _, c.Steps = range []workload.Steps{workload.StepLoad, workload.StepSend, workload.StepAudit} {
		for c.Generator = range c.Generators {
			if skipped := merged.Report().Audit.Skipped; skipped == "" {
				t.Fatal("an audit of part of the run")
			}
			path := filepath.Join(t.TempDir(), "result")
			err := must(workload.Run(t.Context(), c)).Save(path)
			last = must(workload.LoadResult(path))
			if err = errors.Join(err, merged.Merge(last)); err != nil {
				t.Fatal(err)
			}
		}
	}
	report := merged.Report()
	if n := report.Overall.Requests; report.Err() != nil || report.Audit.Keys != 700 || n < 1700 || n > 2300 {
		t.Errorf("%d requests, %+v", n, report.Audit)
	}
	if last.RunID = "another"; merged.Merge(last) == nil {
		t.Error("merged another run")
	}
}

func TestSeveralSendsShareOneAudit(t *testing.T) {
	c := small("norrland", openFrontEnd(t, submittest.New(submittest.Options{})))
	c.RunID, c.Spec.Phases[0].Seconds = "shared", 0.1
	var merged workload.Result
	for _, c.Steps = range []workload.Steps{workload.StepLoad, workload.StepSend, workload.StepSend, workload.StepAudit} {
		part := must(workload.Run(t.Context(), c))
		if err := merged.Merge(part); err != nil || c.Steps == workload.StepSend && merged.Merge(part) == nil {
			t.Fatalf("a part must merge just once: %v", err)
		}
	}
	if report := merged.Report(); report.Err() != nil || report.Audit.Keys != 700 || report.Senders != 1 {
		t.Errorf("%d generators, %+v", report.Senders, report.Audit)
	}
}

func TestEchoIsNotMistakenForAStore(t *testing.T) {
	d := &frontEnd{Listener: must(net.Listen("tcp", "127.0.0.1:0"))}
	go workload.ServeEcho(t.Context(), d)
	c := small("everything", d)
	c.Depth, c.Steps = 50, workload.StepSend
	if err := must(workload.Run(t.Context(), c)).Report().Err(); err == nil || !strings.Contains(err.Error(), "wrong answers") {
		t.Errorf("as a store: %v", err)
	}
	c.Echo = true
	if report := must(workload.Run(t.Context(), c)).Report(); report.Err() != nil || report.Overall.Requests < 400 || report.Overall.Failed > 0 {
		t.Errorf("as an echo: %+v", report.Overall)
	}
}

// Pipelines are two deep. Otherwise a slow host would lose a whole backlog of holds, which check cannot decide.
func TestCallsStayExactWhenAnAddressDies(t *testing.T) {
	pace := func(submit.Pack) { time.Sleep(2 * time.Millisecond) }
	for _, retries := range []int{0, 1} {
		store := submittest.New(submittest.Options{})
		var doomed atomic.Pointer[frontEnd]
		var seen atomic.Int64
		doomed.Store(openFrontEnd(t, meddler{store, func(commands submit.Pack) {
			pace(commands)
			if _, first, _, _ := commands.Next(); hasJoint(first) && seen.Add(1) == 100 {
				doomed.Load().slam()
			}
		}}))
		c := small("streaming", doomed.Load(), openFrontEnd(t, meddler{store, pace}))
		c.Spec.Streams[0].HoldMs, c.Spec.Phases[0].Seconds, c.Depth, c.Retries = 30, 1.5, 2, retries
		report, verdict := judged(t, c)
		if err := errors.Join(report.Err(), verdict.Err()); err != nil {
			t.Fatal(err)
		}
		if verdict.Lost == 0 || report.Audit.Keys == 0 || report.Audit.Leeway != 0 {
			t.Errorf("with %d retries: %d lost, audit %+v", retries, verdict.Lost, report.Audit)
		}
	}
}

// The store forgets one receipt, and is then sent that close again.
func TestOneCloseThatChargesTwiceIsCaught(t *testing.T) {
	store := submittest.New(submittest.Options{})
	var once sync.Once
	c := small("calls", openFrontEnd(t, meddler{store, func(commands submit.Pack) {
		if _, first, _, _ := commands.Next(); command.Command(first).JointKind() == command.KindClose {
			once.Do(func() {
				store.Do(first)
				store.Do(command.Op{Kind: command.KindForget, Key: command.Command(first).Touches(nil)[0].Key}.Append(nil))
			})
		}
	}}))
	c.Spec.Streams[0].HoldMs, c.Spec.Streams[0].Amount = 10, [2]int64{1 << 29, 1 << 30} // so that none costs nothing
	c.Spec.Streams[0].Checks, c.Spec.Phases[0].Rate = c.Spec.Streams[0].Checks[:1], 400
	if report, verdict := judged(t, c); len(report.Audit.Mismatch) != 1 || report.Wrong != 1 || verdict.Wrong != 1 {
		t.Fatalf("%d wrong answers, audit %+v, check %v", report.Wrong, report.Audit, verdict.Err())
	}
}

// Each call draws on a user's allowance, then on its team's, and then on its organisation's credit, and a
// whole backlog of them is lost. check can decide neither, so the audit alone judges this.
func TestDeepPipelinesOfSharedSpendsStayExactWhenAnAddressDies(t *testing.T) {
	store := submittest.New(submittest.Options{})
	var doomed atomic.Pointer[frontEnd]
	var seen atomic.Int64
	slam := sync.OnceFunc(func() {
		time.Sleep(50 * time.Millisecond)
		doomed.Load().slam()
	})
	doomed.Store(openFrontEnd(t, meddler{store, func(commands submit.Pack) {
		if _, first, _, _ := commands.Next(); hasJoint(first) && seen.Add(int64(commands.Count())) >= 100 {
			slam()
		}
	}}))
	c := small("plans", doomed.Load(), openFrontEnd(t, store))
	copy(c.Spec.Streams[0].Checks, []workload.Check{
		{Op: "spend", Allowance: 10_000, PeriodMs: 86_400_000}, {Op: "then", SharedBy: 10, Allowance: 100_000}, {Op: "then", SharedBy: 100},
	})
	c.Spec.Streams[0].HoldMs, c.Spec.Phases[0].Seconds, c.Retries = 30, 1.5, 1
	report := must(workload.Run(t.Context(), c)).Report()
	if err := report.Err(); err != nil || seen.Load() < 100 || report.Audit.Keys == 0 || report.Audit.Leeway != 0 {
		t.Errorf("%v after %d commands at that address; the audit is %+v", err, seen.Load(), report.Audit)
	}
}

// hasJoint reports a TH.HOLD or a TH.CLOSE, or a transaction with one.
func hasJoint(c command.Command) bool {
	return slices.ContainsFunc(slices.Collect(c.Parts()), func(part command.Command) bool { return part.JointKind() != 0 })
}
