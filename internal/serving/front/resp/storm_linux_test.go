package resp

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/serving/admit"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/limit"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// The rest stay in the kernel's queue, where they cost nothing.
func TestABusyLoopTakesFewNewConnections(t *testing.T) {
	s, addr := start(t, Config{Backend: constant(nil), Browser: constant(nil)})
	busy, free := make(chan struct{}), make(chan struct{})
	go s.config.Loop.Drive(func() (time.Duration, bool) {
		close(busy)
		<-free
		return 0, false
	})
	<-busy
	var clients []*wire
	for range limit.EnteringAtOnce() + 20 {
		clients = append(clients, dial(t, addr))
	}
	time.Sleep(100 * time.Millisecond)
	if accepted := int(s.count.accepted.Load()); accepted > limit.EnteringAtOnce() {
		t.Errorf("%d of %d were accepted", accepted, len(clients))
	}
	close(free)
	for _, w := range clients {
		w.send("PING")
		w.expect("PONG")
	}
}

// Stock clients greet on each new connection, and in a storm they dial one for each try.
func TestAGreetingWaitsForNoSlowCommand(t *testing.T) {
	s, addr := start(t, Config{Backend: constant(nil), Browser: constant(nil)})
	s.answering.Take("another", nil)
	defer s.answering.Release()
	w := dial(t, addr)
	w.send("CLIENT SETINFO LIB-NAME some", "CLIENT SETNAME one")
	w.expect("OK", "OK")
}

// unanswering answers nothing, and passes on the terms of what it gets.
type unanswering struct {
	submit.Backend
	submit.Source
	terms chan submit.Terms
}

func (b *unanswering) Open(func(submit.Pack)) submit.Source     { return b }
func (b *unanswering) Overloaded(time.Duration) bool            { return false }
func (b *unanswering) Close()                                   {}
func (b *unanswering) Submit(_ submit.Pack, terms submit.Terms) { b.terms <- terms }

func TestASecondDeepConnectionOfAUserIsNotPatient(t *testing.T) {
	backend := &unanswering{Backend: constant(command.AppendInt(nil, 7)), terms: make(chan submit.Terms, 1<<16)}
	_, addr := start(t, Config{Backend: backend, Browser: constant(nil)})
	pipeline := slices.Repeat([]string{"INCR k"}, 4*admit.DeepPipeline)
	for range 20 { // a busy host can keep two from overlapping
		dial(t, addr).send(pipeline...)
		last := <-backend.terms
		for time.Sleep(20 * time.Millisecond); len(backend.terms) > 0; {
			last = <-backend.terms
		}
		if !last.Patient {
			return
		}
	}
	t.Error("all were patient")
}
