package envoy

import (
	"slices"
	"sync"

	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
)

// gate is a backend that queues commands until it is opened. Like an edge, it
// drops those of a source that closes meanwhile.
type gate struct {
	submit.Backend

	mu       sync.Mutex
	opened   bool
	commands int
	queue    []func()
}

// shutGate must be called before the server has a connection.
func (f *fixture) shutGate() *gate {
	g := &gate{Backend: f.backend}
	f.server.config.Backend = g
	return g
}

// held counts the commands that came while the gate was shut.
func (g *gate) held() int {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.commands
}

func (g *gate) shut() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.opened = false
}

func (g *gate) open() {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, submit := range g.queue {
		submit()
	}
	g.opened, g.queue = true, nil
}

type gatedSource struct {
	submit.Source
	gate   *gate
	closed bool
}

func (g *gate) Open(deliver func(submit.Pack)) submit.Source {
	return &gatedSource{Source: g.Backend.Open(deliver), gate: g}
}

func (p *gatedSource) Submit(commands submit.Pack, terms submit.Terms) {
	g := p.gate
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.opened {
		p.Source.Submit(commands, terms)
		return
	}
	commands = slices.Clone(commands)
	g.commands += commands.Count()
	g.queue = append(g.queue, func() {
		if !p.closed {
			p.Source.Submit(commands, terms)
		}
	})
}

func (p *gatedSource) Close() {
	p.gate.mu.Lock()
	defer p.gate.mu.Unlock()
	p.closed = true
	p.Source.Close()
}
