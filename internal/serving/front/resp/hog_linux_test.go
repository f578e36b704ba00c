package resp

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// crowd notes whether two callers were ever inside it at once.
type crowd struct {
	constant
	inside   atomic.Int32
	together atomic.Bool
}

func (c *crowd) pass() {
	if c.inside.Add(1) > 1 {
		c.together.Store(true)
	}
	time.Sleep(time.Millisecond)
	c.inside.Add(-1)
}

func (c *crowd) Scan(context.Context, uint64, int) (uint64, [][]byte, error) {
	c.pass()
	return 0, nil, nil
}

// Each has a goroutine, and hundreds that all want a core leave the loop none.
func TestCommandsOffTheLoopTakeTurns(t *testing.T) {
	for _, cmd := range []string{"INFO", "SCAN 0"} {
		work := &crowd{}
		_, addr := start(t, Config{Backend: &manual{}, Browser: work, Info: func() []Field { work.pass(); return nil }})
		var clients []*wire
		for range 50 {
			clients = append(clients, dial(t, addr))
		}
		for _, w := range clients {
			w.send(cmd, "PING")
		}
		for _, w := range clients {
			w.reply()
			w.expect("PONG")
		}
		if work.together.Load() {
			t.Errorf("several %ss ran at once", cmd)
		}
	}
}

// submissions counts the calls of Submit.
type submissions struct {
	submit.Backend
	submit.Source
	count atomic.Int32
}

func (s *submissions) Open(deliver func(submit.Pack)) submit.Source {
	s.Source = s.Backend.Open(deliver)
	return s
}

func (s *submissions) Submit(commands submit.Pack, terms submit.Terms) {
	s.count.Add(1)
	s.Source.Submit(commands, terms)
}

// These errors are light by their bytes, and take milliseconds.
func TestAReadOfCostlyCommandsIsInterrupted(t *testing.T) {
	backend := &submissions{Backend: constant(command.AppendOK(nil))}
	_, addr := start(t, Config{Backend: backend})
	w := dial(t, addr)
	w.play("PING " + strings.Repeat("x", 20_000) + ` → "…"`) // so that the buffer holds what follows
	const mistakes = 5000
	w.send(slices.Concat([]string{"SET a 1"}, slices.Repeat([]string{"x"}, mistakes), []string{"SET b 1"})...)
	for range mistakes + 2 {
		w.reply()
	}
	if backend.count.Load() < 2 {
		t.Error("the whole read ran in one go")
	}
}

func TestConfigPatternsAreShort(t *testing.T) {
	_, addr := start(t, Config{})
	dial(t, addr).play("CONFIG GET " + strings.Repeat("*[abcdefgh] ", 1000) + "→ -ERR …")
}
