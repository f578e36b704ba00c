package packages

import (
	"bufio"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
)

const patience = 90 * time.Second

// driver is a program that does through one kind of client what it reads.
type driver struct {
	name string
	args []string
	env  []string
	edge string
}

// newDrivers starts a cluster, and installs both packages.
func newDrivers(t *testing.T) ([]driver, *local.Cluster) {
	p := newPython(t, newRepository(t))
	n := newNode(t, newRepository(t))
	env := []string{"PYTHONPATH=" + p.installWheel()}
	script := filepath.Join(p.repository, "packages/python/tests/driver.py")
	module := filepath.Join(n.install(n.pack()), "dist/driver.mjs")
	cluster := localtest.Start(t, local.Config{Replicas: 3, Edges: 1})
	edge := cluster.Edges[0].Addr
	return []driver{
		{"plain", []string{p.program, script, "plain"}, env, edge},
		{"async", []string{p.program, script, "async"}, env, edge},
		{"node", []string{"node", module}, nil, edge},
	}, cluster
}

// object is settings, with Python's names and in seconds, or options.
type object map[string]any

// gateway is one run of a driver, with a proxy and a customer of its own. The customer has 1,000 to spend.
type gateway struct {
	*testing.T
	*proxy
	driver  driver
	acme    string
	process *exec.Cmd
	stdin   io.WriteCloser
	replies chan string
	logPath string

	lostMu sync.Mutex
	lost   []string
}

func newGateway(t *testing.T, d driver) *gateway {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	g := &gateway{T: t, proxy: newProxy(t, listener, d.edge), driver: d, acme: rand.Text()}
	g.set("allowance", "1000", "lease", "600000", "keep", "600000")
	return g
}

// start leaves the client more time than a busy machine needs, unless the settings say otherwise.
func (g *gateway) start(settings object) {
	all := object{"timeout": 60, "lease": 600, "keep": 600, "idle": 3600, "on_outage": "refuse"}
	maps.Copy(all, settings)
	encoded, err := json.Marshal(all)
	must(g, err)
	g.logPath = filepath.Join(g.TempDir(), "log")
	log, err := os.Create(g.logPath)
	must(g, err)
	defer log.Close()
	g.process = exec.CommandContext(g.Context(), g.driver.args[0], slices.Concat(g.driver.args[1:], []string{g.url, string(encoded)})...)
	g.process.Env = append(os.Environ(), g.driver.env...)
	g.process.Stderr = log
	g.stdin, err = g.process.StdinPipe()
	must(g, err)
	stdout, err := g.process.StdoutPipe()
	must(g, err)
	must(g, g.process.Start())
	g.replies = make(chan string, 8)
	go g.listen(stdout)
	g.Cleanup(func() {
		g.process.Wait()
		if g.Failed() {
			g.Logf("it lost %q, and logged:\n%s", g.losses(), g.logged())
		}
	})
	// A client's first try only learns the store's time, and a short timeout may not be enough for that.
	g.until("the client has reached the store", func() bool { return g.do("account", g.acme, object{"overdraft": 0}) == "ok" })
}

func (g *gateway) listen(stdout io.Reader) {
	defer close(g.replies)
	for lines := bufio.NewScanner(stdout); lines.Scan(); {
		loss, isLoss := strings.CutPrefix(lines.Text(), "lost ")
		if !isLoss {
			g.replies <- lines.Text()
			continue
		}
		g.lostMu.Lock()
		g.lost = append(g.lost, loss)
		g.lostMu.Unlock()
	}
}

func (g *gateway) losses() []string {
	g.lostMu.Lock()
	defer g.lostMu.Unlock()
	return slices.Clone(g.lost)
}

func (g *gateway) logged() string {
	text, _ := os.ReadFile(g.logPath)
	return string(text)
}

func (g *gateway) tell(words ...any) {
	g.Helper()
	must(g, json.NewEncoder(g.stdin).Encode(words))
}

// hear returns "" once the process has ended.
func (g *gateway) hear() string {
	g.Helper()
	return receive(g, g.replies)
}

func (g *gateway) do(words ...any) string {
	g.Helper()
	g.tell(words...)
	return g.hear()
}

// want takes a regular expression, and returns what it has matched.
func (g *gateway) want(outcome string, words ...any) []string {
	g.Helper()
	got := g.do(words...)
	matched := regexp.MustCompile("^" + outcome + "$").FindStringSubmatch(got)
	if matched == nil {
		g.Fatalf("%.200s gave %q, and not %q", fmt.Sprintln(words...), got, outcome)
	}
	return matched
}

func (g *gateway) ok(words ...any) {
	g.Helper()
	g.want("ok", words...)
}

// wantExit waits for the process to end, and takes its status as os.ProcessState spells it.
func (g *gateway) wantExit(status string) {
	g.Helper()
	said := g.hear()
	if said != "" {
		g.Fatalf("it said %q", said)
	}
	g.process.Wait()
	if got := g.process.ProcessState.String(); got != status {
		g.Fatalf("it ended with %q, and not %q", got, status)
	}
}

var isOutage = regexp.MustCompile("^(TRYAGAIN|CLUSTERDOWN|LOADING|UNKNOWN)")

// ask goes straight to the edge. It repeats until it has an answer, so a write must be safe to repeat.
func (g *gateway) ask(t try) (words []string) {
	g.Helper()
	g.until("the store has answered", func() bool {
		store, err := dial(g.edge)
		if err != nil {
			return false
		}
		defer store.Close()
		_, words = store.ask(t)
		return len(words) > 0 && !isOutage.MatchString(words[0])
	})
	return words
}

func (g *gateway) set(options ...string) {
	g.Helper()
	reply := g.ask(append(try{"TH.ACCOUNT", "SET", g.acme}, options...))
	if reply[0] != "OK" {
		g.Fatal(reply)
	}
}

// number returns a field of the customer, by the names that lead to it.
func (g *gateway) number(names ...string) int {
	g.Helper()
	return g.numberOf(g.acme, names...)
}

func (g *gateway) numberOf(path string, names ...string) int {
	g.Helper()
	words := g.ask(try{"TH.ACCOUNT", "GET", path})
	for _, name := range names {
		words = words[slices.Index(words, name)+1:]
	}
	n, err := strconv.Atoi(words[0])
	must(g, err)
	return n
}

// wantBooks waits until no call is open, and at least the cost has been charged. It must be no more.
func (g *gateway) wantBooks(cost int, losses ...string) {
	g.Helper()
	g.until("the calls are charged", func() bool {
		return g.number("calls") == 0 && g.number("used", "cost") >= cost && len(g.losses()) >= len(losses)
	})
	if paid := g.number("used", "cost"); paid != cost || !slices.Equal(g.losses(), losses) {
		g.Fatalf("%d was charged and %q lost, and not %d and %q", paid, g.losses(), cost, losses)
	}
}

func (g *gateway) until(what string, holds func() bool) {
	g.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			g.Fatalf("it never happened that %s", what)
		}
	}
}

func receive[T any](t testing.TB, from <-chan T) (value T) {
	t.Helper()
	select {
	case value = <-from:
	case <-time.After(patience):
		t.Fatal("nothing came")
	}
	return value
}

// story is a row of a table of cases.
type story struct {
	name string
	// waits is set if it mostly sleeps, so that it can run beside all others.
	waits bool
	play  func(g *gateway)
}

func playAll(t *testing.T, drivers []driver, stories []story) {
	var all sync.WaitGroup
	for _, d := range drivers {
		play := func(s story) {
			t.Run(d.name+"/"+s.name, func(t *testing.T) { s.play(newGateway(t, d)) })
		}
		all.Go(func() {
			for _, s := range stories {
				if s.waits {
					all.Go(func() { play(s) })
					time.Sleep(500 * time.Millisecond) // so that not all start at once
				} else {
					play(s)
				}
			}
		})
	}
	all.Wait()
}
