package resp

import (
	"crypto/tls"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/serving/admit"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// gated keeps its connection from reading while a Submit waits for the gate.
type gated struct {
	submit.Backend
	submit.Source
	entered, gate chan struct{}
}

func (g *gated) Open(deliver func(submit.Pack)) submit.Source {
	g.Source = g.Backend.Open(deliver)
	return g
}

func (g *gated) Overloaded(time.Duration) bool { return true }

func (g *gated) Submit(commands submit.Pack, terms submit.Terms) {
	if entered := g.entered; entered != nil {
		g.entered = nil
		close(entered)
		<-g.gate
	}
	g.Source.Submit(commands, terms)
}

// In an overload, so many commands are sent at once, and lie in the socket for a while.
func TestOldInputIsRefusedInAnOverloadUnlessItIsDeep(t *testing.T) {
	for _, secure := range []bool{false, true} {
		for _, commands := range []int{1, 100, admit.DeepPipeline} {
			entered := make(chan struct{})
			backend := &gated{Backend: constant(command.AppendInt(nil, 7)), entered: entered, gate: make(chan struct{})}
			w := dialEither(t, Config{Backend: backend, Browser: constant(nil)}, secure)
			w.send("GET first")
			<-entered
			var lines []string
			for i := range commands {
				lines = append(lines, fmt.Sprint("GET a-rather-long-key-", i))
			}
			w.send(lines...)
			time.Sleep(50 * time.Millisecond)
			close(backend.gate)

			w.expect("7")
			refused := 0
			for ; refused < commands && strings.HasPrefix(w.reply(), "-TRYAGAIN"); refused++ {
			}
			w.expect(slices.Repeat([]string{"7"}, max(commands-refused-1, 0))...)
			if shallow := commands == 100; refused == commands || shallow && refused < 90 || !shallow && refused > 0 {
				t.Errorf("with TLS %t, %d of %d commands were refused", secure, refused, commands)
			}
		}
	}
}

func dialEither(t *testing.T, config Config, secure bool) *wire {
	if !secure {
		_, addr := start(t, config)
		return dial(t, addr)
	}
	certs := newCerts(t)
	config.TLS = certs.Server()
	_, addr := start(t, config)
	return wrap(t, must(tls.Dial("tcp", addr, certs.Client())))
}

// impatient counts the packs that came without the patience of a deep pipeline.
type impatient struct {
	*gated
	packs atomic.Int64
}

func (i *impatient) Open(deliver func(submit.Pack)) submit.Source {
	i.gated.Open(deliver)
	return i
}

func (*impatient) Overloaded(time.Duration) bool { return false }

func (i *impatient) Submit(commands submit.Pack, terms submit.Terms) {
	if i.entered == nil && !terms.Patient {
		i.packs.Add(1)
	}
	i.gated.Submit(commands, terms)
}

// TLS gives one record at each read, however much lies behind it.
func TestAPipelineThatHasWaitedIsDeepFromItsFirstCommand(t *testing.T) {
	for _, secure := range []bool{false, true} {
		entered := make(chan struct{})
		backend := &impatient{gated: &gated{Backend: constant(command.AppendInt(nil, 7)), entered: entered, gate: make(chan struct{})}}
		w := dialEither(t, Config{Backend: backend, Browser: constant(nil)}, secure)
		w.send("GET first")
		<-entered
		var lines []string
		for i := range admit.DeepPipeline {
			lines = append(lines, fmt.Sprint("GET a-rather-long-key-", i))
		}
		w.send(lines...)
		time.Sleep(50 * time.Millisecond)
		close(backend.gate)
		w.expect(slices.Repeat([]string{"7"}, 1+len(lines))...)
		if packs := backend.packs.Load(); packs > 0 {
			t.Errorf("with TLS %t, %d parts of it could have been refused", secure, packs)
		}
	}
}
