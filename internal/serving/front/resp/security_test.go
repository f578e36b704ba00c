package resp

import (
	"crypto/tls"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/process/auth"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit/submittest"
	"github.com/tallyhouse/tallyhouse/internal/state/script/values"
)

const (
	secret    = "a-secret-0123456789"
	usersText = `users:
- {name: default, role: admin, secret_file: s}
- {name: gateway, role: spend, prefixes: ["a:"], owns: ["usage:"], plans: [p], secret_file: s}
- {name: viewer, role: read, prefixes: ["a:"], secret_file: s}
- {name: manager, role: admin, prefixes: ["a:"], secret_file: s}
`
)

// guarded is a server with users, and a budget of 100 in a:budget and b:budget.
type guarded struct {
	t         *testing.T
	server    *Server
	addr, dir string
}

func startGuarded(t *testing.T, config Config) *guarded {
	g := &guarded{t: t, dir: t.TempDir()}
	g.write("s", secret)
	config.Users = must(auth.LoadUsers(g.write("users.yaml", usersText)))
	config.Backend = submittest.New(submittest.Options{Now: stoppedClock})
	g.server, g.addr = start(t, config)
	g.login("default").play("MSET a:budget 100 b:budget 100 → OK")
	return g
}

func (g *guarded) write(name, text string) string {
	path := filepath.Join(g.dir, name)
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		g.t.Fatal(err)
	}
	return path
}

func (g *guarded) login(name string) *wire {
	w := dial(g.t, g.addr)
	w.play("AUTH " + name + " " + secret + " → OK")
	return w
}

// denied tries each command alone, in a transaction and under TH.ONCE.
func (g *guarded) denied(name string, lines ...string) {
	g.t.Helper()
	w := g.login(name)
	for _, line := range lines {
		w.send(line, "MULTI", "GET a:budget", line, "EXEC", "TH.ONCE a:id 1000 "+line)
		inOnce := "-NOPERM…"
		if strings.HasPrefix(line, "TH.HOLD") || strings.HasPrefix(line, "TH.CLOSE") {
			inOnce = "-ERR …not allowed inside 'th.once'"
		}
		w.expect("-NOPERM…", "OK", "QUEUED", "-NOPERM…", "-EXECABORT…", inOnce)
	}
	g.login("default").play(`MGET a:budget b:budget → ["100" "100"]` + "\nTTL a:budget → -1\nDBSIZE → 2")
}

// Commands on the key K, by the least role that may run them.
var (
	reading  = []string{"GET K", "MGET a:x K", "EXISTS a:x K", "TYPE K", "TTL K", "PTTL K", "TH.DEBIT K 0"}
	spending = []string{
		"TH.DEBIT K 1", "TH.ADD K -1", "DECR K", "DECRBY K 1", "INCRBY K -1", "TH.RESERVE K h 1 1000", "TH.SETTLE K h 0",
		"TH.TAKE K 0 1 1", "TH.WINDOW K 1 1 1", "TH.SLIDE K 1 1 1", "CL.THROTTLE K 1 1 1 -5", "TH.ALL DEBIT a:x 0 DEBIT K 1",
		"TH.SPEND K 1 PLAN p", "TH.SPEND a:x 1 THEN K",
		"TH.HOLD a:x 1 DEBIT K 1", "TH.HOLD K 1 DEBIT a:x 1", "TH.CLOSE a:x DEBIT K 1", "TH.CLOSE K DEBIT a:x 1",
	}
	managing = []string{
		"TH.ADD K 1", "INCR K", "INCRBY K 1", "DECRBY K -1", "SET K 1000", "SET K 1 NX", "SETNX K 1", "SETEX K 1 1", "PSETEX K 1 1",
		"MSET usage:x 1 K 1", "GETDEL K", "DEL K", "UNLINK usage:x K", "EXPIRE K 1", "PEXPIRE K -1", "EXPIREAT K 1", "PEXPIREAT K 1", "PERSIST K",
		"TH.FORGET K",
	}
)

func on(key string, groups ...[]string) []string {
	return strings.Split(strings.ReplaceAll(strings.Join(slices.Concat(groups...), "\n"), " K", " "+key), "\n")
}

func TestTheRoleListsCoverEveryCommand(t *testing.T) {
	listed := slices.Concat(reading, spending, managing, []string{"TH.ONCE ", "TH.INSPECT "})
	for _, cmd := range commands {
		uses := func(line string) bool { return strings.HasPrefix(line, strings.ToUpper(cmd.name)+" ") }
		// Those that stand alone fit in none of these wrappers. test/rights has them.
		if cmd.plain != nil && !cmd.plain.StandsAlone && !slices.ContainsFunc(listed, uses) {
			t.Errorf("no list has %s", cmd.name)
		}
	}
}

func TestADenialNamesTheJointCommandAndNotItsPart(t *testing.T) {
	w := startGuarded(t, Config{}).login("viewer")
	w.send("TH.HOLD a:x 1 DEBIT a:budget 1", "TH.CLOSE a:x TAKE a:tokens 1 1 1")
	w.expect("-NOPERM…'th.hold' command: this use of it needs the spend role", "-NOPERM…'th.close' command: this use of it needs the spend role")
}

func TestNobodyExceedsTheirRoleOrPrefix(t *testing.T) {
	g := startGuarded(t, Config{})
	g.denied("gateway", on("a:budget", managing)...)
	g.denied("viewer", on("a:budget", spending, managing)...)
	for _, name := range []string{"gateway", "viewer", "manager"} {
		g.denied(name, on("b:budget", reading, spending, managing)...)
		g.denied(name, on("a", reading)...)
	}
}

// TH.INSPECT is in no list, since those are also tried inside other commands.
func TestAReaderInspectsOnlyItsOwnKeys(t *testing.T) {
	startGuarded(t, Config{}).login("viewer").play(`
		TH.INSPECT a:budget        → ["kind" "counter" …
		TH.INSPECT a:rate 5 1000   → […"remaining" 5 "periods" []]
		TH.INSPECT b:budget        → -NOPERM…`)
}

// A script gives a spender no way to raise a budget, in any database.
func TestCallsHaveTheRightsOfTheirCaller(t *testing.T) {
	var readsValues, writesValues []string
	for _, cmd := range values.Commands() {
		line := cmd.Name + " K" + strings.Repeat(" usage:x", max(cmd.Arity, -cmd.Arity)-2)
		if cmd.ReadOnly {
			readsValues = append(readsValues, line)
		} else if !strings.HasSuffix(cmd.Name, "setex") {
			writesValues = append(writesValues, line)
		}
	}
	writesValues = append(writesValues, "SETEX K 1 x", "PSETEX K 1 x", "RENAME usage:x K", "MSET usage:x x K 1000")
	for _, database := range []string{"0", "1"} {
		g := startGuarded(t, Config{})
		login := func(name string) *wire {
			w := g.login(name)
			w.play("SELECT " + database + " → OK")
			return w
		}
		login("default").play("MSET a:budget 100 b:budget 100 usage:x 1000 → OK")
		denied := func(name, key string, groups ...[]string) {
			w := login(name)
			for _, line := range on(key, groups...) {
				keys := " 3 " + key + " a:x usage:x "
				if name != "gateway" {
					keys, line = " 2 "+key+" a:x ", strings.ReplaceAll(line, "usage:x", "a:x")
				}
				w.send(line, "EVAL "+relay+keys+line)
				w.expect("-NOPERM…", "-NOPERM…")
			}
		}
		denied("gateway", "a:budget", managing, writesValues, []string{"TH.ONCE a:x 1000 INCR K"})
		denied("viewer", "a:budget", spending, managing, writesValues, []string{"TH.ONCE a:x 1000 GET K"})
		denied("manager", "b:budget", reading, readsValues, managing)
		login("gateway").play(`
			EVAL RELAY 1 a:budget TH.DEBIT a:budget 1 → [1 99]
			EVAL RELAY 1 usage:h HSET usage:h f 1     → 1
			EVAL RELAY 1 usage:x INCR b:budget        → -NOPERM User gateway has no permissions to access the 'b:budget' key
			EVAL RELAY 1 usage:x TH.ONCE b:id 1 GET usage:x → -NOPERM User gateway has no permissions to access the 'b:id' key
			WATCH b:budget                            → -NOPERM…
			FLUSHDB                                   → -NOPERM…
			FLUSHALL                                  → -NOPERM…
			SCRIPT FLUSH                              → -NOPERM…`)
		login("default").play(`MGET a:budget b:budget → ["99" "100"]`)
	}
}

func TestEveryoneMayDoWhatTheirRoleSays(t *testing.T) {
	g := startGuarded(t, Config{})
	for name, lines := range map[string][]string{
		"viewer":  on("a:budget", reading),
		"gateway": append(on("a:budget", reading, spending), on("usage:k", managing)...),
		"manager": {"TH.ADD a:budget 1", "TH.ONCE a:id 1000 DEL a:budget"},
	} {
		w := g.login(name)
		for _, line := range lines {
			if w.send(line); strings.HasPrefix(w.reply(), "-NO") {
				t.Errorf("%s may not run %s", name, line)
			}
		}
	}
}

func TestOneTenantLearnsNothingOfAnother(t *testing.T) {
	g := startGuarded(t, Config{})
	g.login("default").play(`
		TH.ONCE b:id 1000 TH.DEBIT b:budget 1 → [1 99]
		TH.ONCE a:id 1000 TH.DEBIT b:budget 1 → [1 98]`)
	g.login("gateway").play(`
		TH.ONCE b:id 1000 TH.DEBIT a:budget 1 → -NOPERM User gateway has no permissions to use the id 'b:id'…
		TH.ONCE a:id 1000 TH.DEBIT b:budget 1 → -NOPERM User gateway has no permissions to access the 'b:budget' key
		TH.ONCE a:id 1000 TH.DEBIT a:budget 1 → -ERR …another command
		SCAN 0 COUNT 100                      → ["0" ["a:budget"]]
		SCAN 0 MATCH b:* COUNT 100            → ["0" []]`)
	g.login("viewer").play("TH.ONCE a:new 1000 GET a:budget → -NOPERM…")
}

func TestNothingIsServedWithoutTheRightCredential(t *testing.T) {
	g := startGuarded(t, Config{Native: func(net.Conn, []byte, *auth.User) error { panic("handed over") }})
	w := dial(t, g.addr)
	w.play(`
		AUTH wrong                            → -WRONGPASS invalid username-password pair or user is disabled.
		AUTH gateway ""                       → -WRONGPASS…
		AUTH nobody ` + secret + `            → -WRONGPASS…
		HELLO 3 AUTH gateway ` + secret + `x  → -WRONGPASS…
		HELLO 3 AUTH gateway ` + secret + ` x → -ERR Syntax error…
		HELLO 3                               → -NOAUTH…`)
	for _, cmd := range commands {
		if !slices.Contains([]string{"auth", "hello", "quit"}, cmd.name) {
			w.play(cmd.name + strings.Repeat(" 1", max(cmd.arity, -cmd.arity)-1) + " → -NOAUTH Authentication required.")
		}
	}
	w.play("HELLO 3 AUTH viewer " + secret + " → {…}\nAUTH wrong → -WRONGPASS…\nDEL a:budget → -NOPERM…\nAUTH " + secret + " → OK\nDEL a:budget → 1")
	if stats := g.server.Stats(); stats.AuthFailures != 5 {
		t.Errorf("%+v", stats)
	}
}

func TestAStrangerGetsLittleMemoryAndLittleTime(t *testing.T) {
	t.Parallel()
	g := startGuarded(t, Config{Limits: Limits{StallTimeout: time.Second}})
	large := dial(t, g.addr)
	io.WriteString(large, "*2\r\n$4\r\nAUTH\r\n$100000\r\n")
	large.expect("-ERR Protocol error: invalid bulk length", "closed")
	known, silent, noisy := g.login("viewer"), dial(t, g.addr), dial(t, g.addr)
	go noisy.Write([]byte(strings.Repeat("x\n", 1<<20)))
	peak := int64(0)
	eventually(t, "the strangers are closed", func() bool {
		stats := g.server.Stats()
		peak = max(peak, stats.BufferBytes)
		return stats.ClosedStalled >= 2
	})
	if peak > 4*allowanceBytes {
		t.Errorf("they held %d bytes", peak)
	}
	silent.expect("closed")
	known.play("PING → PONG")
}

func TestRightsAreThoseAtTheTimeOfExec(t *testing.T) {
	g := startGuarded(t, Config{})
	manager, viewer := g.login("manager"), g.login("viewer")
	manager.play("MULTI → OK\nDEL a:budget → QUEUED")
	g.write("users.yaml", "users: [{name: manager, role: read, secret_file: s}]")
	if err := g.server.config.Users.Reload(); err != nil {
		t.Fatal(err)
	}
	manager.play("EXEC → -NOPERM…\nGET a:budget → \"100\"")
	viewer.play("GET a:budget → -NOAUTH…\nSCAN 0 → -NOAUTH…")
}

// newCerts are those of a cluster of its own.
func newCerts(t *testing.T) *auth.Certs {
	subject := auth.Subject{Name: "replica0", Replica: true, Lifetime: time.Hour}
	return must(auth.LoadCerts(must(must(auth.OpenAuthority(t.TempDir())).Issue(subject))))
}

func TestTLS(t *testing.T) {
	t.Parallel()
	certs := newCerts(t)
	s, addr := start(t, Config{TLS: certs.Server(), Limits: Limits{StallTimeout: time.Second}})

	dial(t, addr).play("PING → closed")
	if _, err := tls.Dial("tcp", addr, newCerts(t).Client()); err == nil {
		t.Error("a client of another cluster trusted this one")
	}
	w := wrap(t, must(tls.Dial("tcp", addr, certs.Client())))
	w.send(slices.Repeat([]string{"TH.ADD k 1"}, 5000)...)
	w.expect(slices.Repeat([]string{"OK"}, 5000)...)
	// A nudge interrupts a TLS read, which must survive it.
	eventually(t, "it is trimmed", func() bool { return s.Stats().BufferBytes == firstInputBytes })
	w.play("PING → PONG\nQUIT → OK")
	w.expect("closed")
}
