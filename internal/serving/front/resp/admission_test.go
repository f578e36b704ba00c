package resp

import (
	"fmt"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/process/auth"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// metered records what a backend's sources are told.
type metered struct {
	submit.Backend

	mu     sync.Mutex
	last   submit.Terms
	closed bool
}

type meteredSource struct {
	submit.Source
	*metered
}

func (m *metered) Open(deliver func(submit.Pack)) submit.Source {
	return meteredSource{m.Backend.Open(deliver), m}
}

func (p meteredSource) Submit(commands submit.Pack, terms submit.Terms) {
	p.mu.Lock()
	p.last = terms
	p.mu.Unlock()
	p.Source.Submit(commands, terms)
}

func (p meteredSource) Close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.closed = true
}

func (m *metered) seen() (last submit.Terms, closed bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.last, m.closed
}

func TestAConnectionNamesItsDeadline(t *testing.T) {
	seven := constant(command.AppendInt(nil, 7))
	backend := &metered{Backend: seven}
	_, addr := start(t, Config{Backend: backend, Browser: seven})
	w := dial(t, addr)
	for _, step := range []struct {
		script string
		want   time.Duration
	}{
		{"INCR a → 7", 0},
		{"TH.DEADLINE 20 → OK\nINCR a → 7", 20 * time.Millisecond},
		{"TH.DEADLINE -1 → -ERR …\nTH.DEADLINE 60001 → -ERR …\nINCR a → 7", 20 * time.Millisecond},
		{"TH.DEADLINE 0 → OK\nINCR a → 7", 0},
	} {
		w.play(step.script)
		if terms, _ := backend.seen(); terms.Timeout != step.want {
			t.Errorf("after %q the terms are %+v", step.script, terms)
		}
	}
}

func TestALoaderDeclaresItsPatienceItselfOrByItsUser(t *testing.T) {
	g := &guarded{t: t, dir: t.TempDir()}
	g.write("s", secret)
	users := usersText + "- {name: loader, role: admin, deadline: none, secret_file: s}\n"
	seven := constant(command.AppendInt(nil, 7))
	backend := &metered{Backend: seven}
	_, g.addr = start(t, Config{Backend: backend, Browser: seven, Users: must(auth.LoadUsers(g.write("users.yaml", users)))})
	for _, c := range []struct {
		user, first string
		patient     bool
	}{
		{"default", "PING → PONG", false},
		{"default", "TH.DEADLINE 0 → OK", true},
		{"default", "TH.DEADLINE 0 → OK\nTH.DEADLINE 60000 → OK", false},
		{"loader", "PING → PONG", true},
		{"loader", "TH.DEADLINE 60000 → OK", false},
	} {
		g.login(c.user).play(c.first + "\nINCR a → 7")
		if terms, _ := backend.seen(); terms.Patient != c.patient {
			t.Errorf("%+v: the terms are %+v", c, terms)
		}
	}
}

func TestTheWaitBehindAnotherCommandCountsAsAge(t *testing.T) {
	byHand := &manual{}
	backend := &metered{Backend: byHand}
	_, addr := start(t, Config{Backend: backend, Browser: constant(nil)})
	dial(t, addr).send("INCR a", "GET a")
	first := byHand.take(t, "incrby a")[0]
	time.Sleep(30 * time.Millisecond)
	first.answer(1)
	byHand.take(t, "get a")
	if terms, _ := backend.seen(); terms.Age < 30*time.Millisecond {
		t.Errorf("the terms are %+v", terms)
	}
}

func TestANewConnectionThatGrowsDeepIsPatient(t *testing.T) {
	byHand := &manual{}
	backend := &metered{Backend: byHand}
	_, addr := start(t, Config{Backend: backend, Browser: constant(nil)})
	w := dial(t, addr)
	key := 0
	// get sends its commands in one write. It then sends another alone, which comes with the verdict on them.
	get := func(commands int, wantDeep bool) (asked []question) {
		t.Helper()
		for _, count := range []int{commands - 1, 1} {
			var lines, texts []string
			for range count {
				key++
				lines, texts = append(lines, fmt.Sprint("GET k", key)), append(texts, fmt.Sprint("get k", key))
			}
			if count > 0 {
				w.send(lines...)
				asked = append(asked, byHand.take(t, texts...)...)
			}
		}
		if terms, _ := backend.seen(); terms.Patient != wantDeep {
			t.Fatalf("%d commands came with %+v", commands, terms)
		}
		return asked
	}
	answer := func(asked []question) {
		for _, a := range asked {
			a.answer(1)
			w.expect("1")
		}
	}
	answer(get(admit.DeepPipeline-1, false))
	asked := get(admit.DeepPipeline+1, true)
	answer(asked[:admit.DeepPipeline])
	answer(append(asked[admit.DeepPipeline:], get(1, true)...))
}

// The others begin when the first has been a pipe for over a second, and so has its user's place.
func TestAPipelineThatOnlyStoresValuesIsPatientBesideAnother(t *testing.T) {
	backend := &metered{Backend: &manual{}}
	onFakeClock(t, Config{Backend: backend}, func(t *testing.T, _ *Server, dial func() *wire) {
		key := 0
		isPatient := func(w *wire, format string, commands int) bool {
			for range commands {
				key++
				w.send(fmt.Sprintf(format, key))
			}
			synctest.Wait()
			terms, _ := backend.seen()
			return terms.Patient
		}
		const deep = admit.DeepPipeline + 1
		first, second := dial(), dial()
		for _, commands := range []int{deep, 1, 1} {
			if time.Sleep(600 * time.Millisecond); !isPatient(first, "INCR k%d", commands) {
				t.Fatal("the first was not patient")
			}
		}
		if !isPatient(second, "SET k%d 1", deep) || !isPatient(dial(), "TH.GRANT k%d welcome 1", deep) {
			t.Error("one that stores was not patient")
		}
		if isPatient(dial(), "INCR k%d", deep) || isPatient(second, "INCR k%d", 1) {
			t.Error("one that counts was patient")
		}
		if !isPatient(dial(), "TH.ACCOUNT SET k%d calls 1", deep) || isPatient(dial(), "TH.ACCOUNT GET k%d", deep) {
			t.Error("setting accounts must be patient, and reading them must not")
		}
	})
}

func TestInputThatIsTooOldIsRefusedInItsPlace(t *testing.T) {
	byHand := &manual{}
	backend := &metered{Backend: byHand}
	config := Config{Backend: backend, Limits: Limits{MaxPipeline: 1}}
	onFakeClock(t, config, func(t *testing.T, _ *Server, dial func() *wire) {
		w := dial()
		w.play("TH.DEADLINE 200 → OK")
		w.send("GET a", "GET b", "PING")
		first := byHand.take(t, "get a")[0]
		time.Sleep(200 * time.Millisecond)
		first.answer(1)
		w.expect("1", "-TRYAGAIN: …", "PONG")
		w.send("GET c")
		byHand.take(t, "get c")
	})
}

// On a socket the kernel dates the input. Only the command that must be refused has a deadline, so no stall can fail this.
func TestInputThatHasGrownOldInASocketIsRefused(t *testing.T) {
	byHand := &manual{}
	_, addr := start(t, Config{Backend: byHand, Browser: constant(nil), Limits: Limits{MaxPipeline: 1}})
	w := dial(t, addr)
	w.send("GET a", "TH.DEADLINE 200", "GET b", "PING")
	first := byHand.take(t, "get a")[0]
	time.Sleep(200 * time.Millisecond)
	first.answer(1)
	w.expect("1", "OK", "-TRYAGAIN: …", "PONG")
}

func TestAResetClosesTheSourceAndAHalfCloseDoesNot(t *testing.T) {
	for _, reset := range []bool{true, false} {
		byHand := &manual{}
		backend := &metered{Backend: byHand}
		_, addr := start(t, Config{Backend: backend, Browser: constant(nil)})
		socket := must(net.Dial("tcp", addr)).(*net.TCPConn)
		w := wrap(t, socket)
		w.send("INCR a", "GET a")
		first := byHand.take(t, "incrby a")[0]
		if reset {
			socket.SetLinger(0)
			socket.Close()
			eventually(t, "the source is closed", func() bool { _, closed := backend.seen(); return closed })
			first.answer(1)
			byHand.take(t)
			continue
		}
		socket.CloseWrite()
		first.answer(1)
		byHand.take(t, "get a")[0].answer(1)
		w.expect("1", "1")
	}
}
