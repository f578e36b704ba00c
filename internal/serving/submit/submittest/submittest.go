// Package submittest is a backend for tests: the real state machine, in memory,
// with no replication. It can take every liberty that package submit allows, so
// that a front end which relies on more is caught.
package submittest

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/events"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
	"github.com/tallyhouse/tallyhouse/internal/state/script"
	"github.com/tallyhouse/tallyhouse/internal/state/tenant/usage"
)

// Options are all optional. With none, commands are run and answered in order,
// from inside Submit.
type Options struct {
	// MaxDelay makes each command wait a random time up to this before it runs,
	// and its reply likewise, so that both get out of order.
	MaxDelay time.Duration
	// OrdersWrites keeps writes in order in spite of MaxDelay, as a replica does.
	OrdersWrites bool
	// Now replaces the clock.
	Now func() time.Time
	// Usage counts the verdicts.
	Usage *usage.Meter
}

// Backend is a submit.Backend and a submit.Browser.
type Backend struct {
	options Options

	mu      sync.Mutex
	machine *quota.Machine
	runner  script.Local
}

// New returns an empty backend. It needs no closing.
func New(options Options) *Backend {
	if options.Now == nil {
		options.Now = time.Now
	}
	return &Backend{options: options, machine: quota.NewMachine(quota.Config{Chunks: 4, FeedBytes: 64 << 10, Usage: options.Usage})}
}

// SetFormat moves it from the newest format to another.
func (b *Backend) SetFormat(f format.Number) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.machine.SetFormat(f)
}

// Do runs one command at once, for a test to set up or look at the state.
func (b *Backend) Do(cmd command.Command) command.Reply {
	if err := cmd.Validate(); err != nil {
		panic(fmt.Sprintf("submittest: command %x is invalid: %v", []byte(cmd), err))
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.runner.Run(b.machine, cmd, command.Time(b.Now().UnixNano()))
}

func (b *Backend) OrdersWrites() bool { return b.options.OrdersWrites }
func (b *Backend) KnowsTime() bool    { return true }
func (b *Backend) Now() time.Time     { return b.options.Now() }

func (b *Backend) Scan(_ context.Context, cursor uint64, count int) (uint64, [][]byte, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	next, keys := b.machine.Browser.Scan(cursor, count)
	return next, keys, nil
}

func (b *Backend) List(_ context.Context, l command.Listing) (next uint64, items [][]byte, err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	next, items = b.machine.Browser.List(l, command.Time(b.Now().UnixNano()))
	return next, items, nil
}

// Events passes a barrier first.
func (b *Backend) Events(_ context.Context, q events.Query) (events.Page, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.machine.Barrier(command.Time(b.Now().UnixNano()))
	r := q.Begin(0)
	err := b.machine.Browser.ReadEvents(r)
	return r.Page(), err
}

func (b *Backend) Keys(context.Context) (int64, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.machine.Keys(), nil
}

func (b *Backend) Open(deliver func(submit.Pack)) submit.Source {
	return &source{backend: b, deliver: deliver}
}

type source struct {
	backend *Backend

	mu      sync.Mutex
	deliver func(submit.Pack) // nil once closed
}

func (p *source) Submit(commands submit.Pack, _ submit.Terms) {
	var replies submit.Pack
	for tag, cmd, rest, ok := slices.Clone(commands).Next(); ok; tag, cmd, rest, ok = rest.Next() {
		if p.backend.options.MaxDelay > 0 {
			p.runLate(tag, cmd)
		} else {
			replies = replies.Append(tag, p.backend.Do(cmd))
		}
	}
	p.send(replies)
}

func (p *source) runLate(tag uint64, cmd command.Command) {
	later := func(f func()) { time.AfterFunc(rand.N(p.backend.options.MaxDelay), f) }
	run := func() {
		reply := p.backend.Do(cmd)
		later(func() { p.send(submit.Pack{}.Append(tag, reply)) })
	}
	if p.backend.OrdersWrites() && cmd.Mode() == command.ModeWrite && !cmd.MayBeOvertaken() {
		run()
	} else {
		later(run)
	}
}

func (p *source) send(replies submit.Pack) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.deliver != nil && len(replies) > 0 {
		p.deliver(replies)
	}
}

func (p *source) Overloaded(time.Duration) bool { return false }

func (p *source) Close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.deliver = nil
}
