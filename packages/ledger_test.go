package packages

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
)

var rounds = flag.Int("rounds", 1, "how often TestEachRequestIsChargedOnceThroughFaults plays its faults")

// Each request has a level of its own, so the store's books can be compared with what its caller saw, one by one.
// The callers hang up and are redirected. A proxy drops, delays and holds tries, and the store's processes are killed and paused.
// At the end each gateway gets SIGTERM. One that got SIGKILL would lose its open calls and its waiting ends.
func TestEachRequestIsChargedOnceThroughFaults(t *testing.T) {
	drivers, cluster := newDrivers(t)
	var started, played sync.WaitGroup
	var isOver atomic.Bool
	started.Add(len(drivers))
	played.Go(func() {
		defer isOver.Store(true)
		started.Wait()
		for range *rounds {
			playFaults(t, cluster)
		}
	})
	playAll(t, drivers, []story{{name: "ledger", play: func(g *gateway) {
		hasStarted := sync.OnceFunc(started.Done)
		defer hasStarted()
		l := ledger{gateway: g, due: map[string]int{}}
		g.start(object{"timeout": 2})
		callers, request := l.callers()
		g.follow(l.mistreat)
		hasStarted()
		var load sync.WaitGroup
		for range callers {
			load.Go(func() {
				for ; !isOver.Load(); time.Sleep(20 * time.Millisecond) {
					request(l.nextLevel())
				}
			})
		}
		for payment := 0; !isOver.Load(); payment++ { // too little for all requests
			g.ask(try{"TH.GRANT", g.acme, strconv.Itoa(payment), "1000"})
			time.Sleep(500 * time.Millisecond)
		}
		load.Wait()
		l.check()
	}}})
	played.Wait()
}

func playFaults(t *testing.T, cluster *local.Cluster) {
	edge := cluster.Edges
	majority := cluster.Replicas[:2]
	start := func(p *local.Process) {
		if err := p.Start(); err != nil {
			t.Error(err)
		}
	}
	for _, fault := range []struct {
		victims  []*local.Process
		do, undo func(*local.Process)
	}{
		{edge, (*local.Process).Kill, start},
		{edge, (*local.Process).Freeze, (*local.Process).Thaw},
		{majority, (*local.Process).Kill, start},
		{majority, (*local.Process).Freeze, (*local.Process).Thaw},
	} {
		time.Sleep(3 * time.Second)
		for _, victim := range fault.victims {
			fault.do(victim)
		}
		time.Sleep(3 * time.Second)
		for _, victim := range fault.victims {
			fault.undo(victim)
		}
	}
}

// ledger has what each request of one gateway should cost.
type ledger struct {
	*gateway
	mu     sync.Mutex
	due    map[string]int
	levels int
	held   []try
}

// inDoubt is due for a charge whose error has said that it may have run.
const inDoubt = -1

func (l *ledger) nextLevel() string {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.levels++
	return strconv.Itoa(l.levels)
}

func (l *ledger) note(level string, cost int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.due[level] = cost
}

func (l *ledger) mistreat(t try, send func(try) string) string {
	switch rand.N(100) {
	case 0:
		return loseReply(t, send)
	case 1:
		l.mu.Lock()
		defer l.mu.Unlock()
		l.held = append(l.held, t)
		return hangUp
	case 2:
		time.Sleep(rand.N(1500 * time.Millisecond))
	}
	return send(t)
}

// callers returns how many there can be at once, and what each does. The plain client has no middleware.
func (l *ledger) callers() (int, func(level string)) {
	if l.driver.name == "plain" {
		return 1, l.useDirectly
	}
	address := l.want("127.+", "serve", l.acme)[0]
	transport := &http.Transport{}
	l.Cleanup(transport.CloseIdleConnections)
	client := &http.Client{Transport: transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	return 8, func(level string) { l.request(client, address, level) }
}

func (l *ledger) useDirectly(level string) {
	method := []string{"call", "charge"}[rand.N(2)]
	switch outcome := l.do(method, l.acme+"/"+level, 400); {
	case outcome == "ok":
		l.note(level, 400)
	case method == "charge" && strings.Contains(outcome, "may have run"):
		l.note(level, inDoubt)
	case outcome == "Refused" || strings.HasPrefix(outcome, "Unavailable"):
		l.note(level, 0)
	default:
		l.Errorf("%s gave %s", method, outcome)
	}
}

func (l *ledger) request(client *http.Client, address, level string) {
	routes := []struct {
		name string
		cost int
	}{{"reports", 7}, {"reports", 7}, {"silent", 400}, {"307", 0}, {"fails", 0}, {"endless", 30}}
	route := routes[rand.N(len(routes))]
	response, err := client.Get(fmt.Sprintf("http://%s/%s?%s", address, route.name, level))
	if err != nil {
		l.Error(err)
		return
	}
	defer response.Body.Close()
	if route.name == "endless" {
		response.Body.Read(make([]byte, 1))
	} else {
		readAll(response)
	}
	if response.StatusCode == http.StatusTooManyRequests || response.StatusCode == http.StatusServiceUnavailable {
		route.cost = 0
	}
	l.note(level, route.cost)
}

func (l *ledger) check() {
	l.follow(pass)
	l.until("every call has ended", func() bool { return l.number("calls") == 0 })
	must(l, l.process.Process.Signal(syscall.SIGTERM))
	l.wantExit("signal: terminated")
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, t := range l.held {
		l.ask(t)
	}
	served := 0
	for level, due := range l.due {
		paid := l.numberOf(l.acme+"/"+level, "used", "cost")
		if paid != due && (due != inDoubt || paid != 0 && paid != 400) {
			l.Errorf("request %s was charged %d, and not %d", level, paid, due)
		}
		if paid > 0 {
			served++
		}
	}
	l.Logf("%d of %d requests were charged, and %d tries were held", served, len(l.due), len(l.held))
	if served == 0 || len(l.losses()) > 0 || l.number("calls") != 0 || l.number("balance") < 0 {
		l.Errorf("%d calls are open, and the balance is %d", l.number("calls"), l.number("balance"))
	}
}
