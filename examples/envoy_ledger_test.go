package examples

import (
	"bufio"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/proxy"
)

var (
	ledgerRounds = flag.Int("ledger-rounds", 1, "how often the check of Envoy's ledger goes through its faults")
	ledgerOutage = flag.Duration("ledger-outage", time.Second, "how long each lasts; over 30s outlasts the receipts")
)

// Callers who misbehave go through accounts.yaml while edges and replicas fail. Each call is a member of its own, so that its charge shows.
// Every served call must be charged once or counted as lost, no refused one charged, no account overspent, and no hold left.
func TestEnvoysLedgerThroughFaults(t *testing.T) {
	needEnvoy(t)
	t.Parallel()
	cluster := localtest.Start(t, local.Config{Replicas: 3, Edges: 2, Rules: "envoy/rules"})
	l := &callLedger{model: &model{example: newExample(t), edge: cluster.Edges[1]}}
	network, firstGRPC := putBehindProxies(t, cluster)
	l.start(l, firstEdge, withEdge(&local.Process{GRPC: firstGRPC}))
	l.do("TH.ACCOUNT", "SET", richCustomer, "allowance", 1_000_000_000_000, "lease", 3_600_000)
	l.do("TH.ACCOUNT", "SET", poorCustomer, "allowance", 20*estimate*price, "lease", 3_600_000)
	restOfTheDay()

	stop := l.load()
	for range *ledgerRounds {
		for _, strike := range ledgersFaults(t, cluster, network) {
			l.serveSome()
			strike()
			must(t, cluster.Start(localtest.Context(t)))
		}
	}
	l.serveSome()
	stop()
	edges := &metering{cluster: cluster}
	for patience := localtest.Context(t); edges.metric("waiting") > 0 || l.customer(richCustomer)["calls"] != int64(0) || l.customer(poorCustomer)["calls"] != int64(0); time.Sleep(50 * time.Millisecond) {
		if patience.Err() != nil {
			t.Fatalf("%d ends wait, and the customers have %v and %v", edges.metric("waiting"), l.customer(richCustomer), l.customer(poorCustomer))
		}
	}
	time.Sleep(2 * timeouts.LongestResendOfUsage) // for a second charge to show
	l.judge(edges.metric("lost_total"))
}

// The processes of the ledger's network.
const envoyHost, edgeHost, replicasHost = 0, 1, 2

// putBehindProxies returns the address at which Envoy is to reach the first edge.
func putBehindProxies(t *testing.T, cluster *local.Cluster) (network *proxy.Network, grpc string) {
	network = proxy.New(proxy.Config{Processes: 3, ReadAhead: 16})
	t.Cleanup(network.Close)
	listen := func(from, to int, target string) string {
		address, err := network.Listen("127.0.0.1:0", from, to, target)
		must(t, err)
		return address
	}
	var replicas []string
	for _, replica := range cluster.Replicas {
		replicas = append(replicas, listen(edgeHost, replicasHost, replica.Addr))
	}
	edge := cluster.Edges[0]
	edge.Replicas = strings.Join(replicas, ",")
	must(t, errors.Join(edge.Stop(), cluster.Start(localtest.Context(t))))
	return network, listen(envoyHost, edgeHost, edge.GRPC)
}

// ledgersFaults spare the second edge, so that Envoy always has one.
func ledgersFaults(t *testing.T, cluster *local.Cluster, network *proxy.Network) []func() {
	edge := cluster.Edges[0]
	killReplicas := func() {
		for _, replica := range cluster.Replicas {
			replica.Kill()
		}
	}
	return []func(){
		edge.Kill,
		func() { must(t, edge.Stop()) },
		func() { pause([]*local.Process{edge}, edge.Kill) },
		cluster.Replicas[rand.N(len(cluster.Replicas))].Kill,
		func() { pause(cluster.Replicas, func() {}) },
		func() { // the edge may have charged what Envoy now brings to the other
			edge.Kill()
			killReplicas()
			time.Sleep(*ledgerOutage)
		},
		func() {
			killReplicas()
			time.Sleep(*ledgerOutage)
			edge.Kill()
		},
		func() { // the edge's tries are held up and come late, while Envoy brings their ends to the other
			network.Change(func(from, to int, link *proxy.Link) { link.Cut = to == replicasHost })
			time.Sleep(100 * time.Millisecond)
			network.Change(func(from, to int, link *proxy.Link) {
				link.Cut = true
				link.Resets = from == envoyHost || to == envoyHost
			})
			time.Sleep(*ledgerOutage)
			network.Change(func(from, to int, link *proxy.Link) {
				link.Cut = false
				link.Resets = false
			})
		},
	}
}

const richCustomer, poorCustomer = "rich", "poor"

// A manner is how a caller behaves, and the path for which it asks.
type manner string

const (
	patient    manner = "/patient"
	redirected manner = "/redirected"
	trickling  manner = "/trickling"
	// One hangs up as soon as it has asked, and the other in the middle of the answer.
	fleeting  manner = "/fleeting"
	impatient manner = "/impatient"
)

var manners = []manner{patient, patient, patient, redirected, trickling, fleeting, impatient}

// entry is what the caller and the service know of one call.
type entry struct {
	number   int
	customer string
	manner   manner
	tokens   int64
	status   int
	served   atomic.Bool
}

// fairCharges are in tokens.
func (e *entry) fairCharges() []int64 {
	switch {
	case e.manner == fleeting && !e.served.Load(): // it may have been admitted
		return []int64{0, estimate}
	case e.manner == fleeting:
		return []int64{e.tokens, estimate}
	case e.status != http.StatusOK:
		return []int64{0}
	case e.manner == impatient:
		return []int64{estimate}
	}
	return []int64{e.tokens}
}

// callLedger is both the callers and the service. It takes nothing from the store.
type callLedger struct {
	*model
	mu      sync.Mutex
	entries []*entry
}

func (l *callLedger) newEntry() *entry {
	l.mu.Lock()
	defer l.mu.Unlock()
	e := &entry{number: len(l.entries), customer: richCustomer, manner: manners[rand.N(len(manners))], tokens: 1 + rand.Int64N(estimate/2-1)}
	if rand.N(4) == 0 {
		e.customer = poorCustomer
	}
	l.entries = append(l.entries, e)
	return e
}

func (l *callLedger) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	number, _ := strconv.Atoi(r.Header.Get("X-Entry"))
	l.mu.Lock()
	e := l.entries[number]
	l.mu.Unlock()
	e.served.Store(true)
	l.reached.Add(1)
	io.Copy(io.Discard, r.Body)
	switch e.manner {
	case redirected:
		w.WriteHeader(http.StatusTemporaryRedirect)
	case impatient:
		w.(http.Flusher).Flush()
		<-r.Context().Done()
	default:
		time.Sleep(rand.N(20 * time.Millisecond))
		w.Header().Set("X-Tokens-Used", fmt.Sprint(e.tokens))
	}
}

func (l *callLedger) load() (stop func()) {
	var callers sync.WaitGroup
	var over atomic.Bool
	for range 16 {
		callers.Go(func() {
			for ; !over.Load(); time.Sleep(10 * time.Millisecond) {
				if err := l.call(l.newEntry()); err != nil {
					l.t.Error(err)
					return
				}
			}
		})
	}
	stop = func() {
		over.Store(true)
		callers.Wait()
	}
	l.t.Cleanup(stop)
	return stop
}

func (l *callLedger) call(e *entry) error {
	conn, err := net.Dial("tcp", l.addr)
	if err != nil {
		return err
	}
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(localtest.Timeout))
	fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: model\r\nX-Entry: %d\r\nContent-Length: 3\r\n%s\r\n\r\n", e.manner, e.number, member(e.customer, fmt.Sprint(e.number)))
	for range 3 {
		if e.manner == trickling {
			time.Sleep(20 * time.Millisecond)
		}
		io.WriteString(conn, "x")
	}
	if e.manner == fleeting {
		time.Sleep(rand.N(time.Millisecond))
		return nil
	}
	answer, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err == nil {
		e.status = answer.StatusCode
	} else if e.served.Load() { // a refusal may close the connection on the rest of a request
		return errors.Join(fmt.Errorf("call %d was served, and has no answer", e.number), err)
	}
	return nil
}

func (l *callLedger) serveSome() {
	for goal, patience := l.reached.Load()+200, localtest.Context(l.t); l.reached.Load() < goal; time.Sleep(time.Millisecond) {
		must(l.t, patience.Err())
	}
}

func (l *callLedger) customer(name string) map[any]any {
	return l.do("TH.ACCOUNT", "GET", name).(map[any]any)
}

func (l *callLedger) charged(e *entry) int64 {
	level := l.do("TH.ACCOUNT", "GET", fmt.Sprint(e.customer, "/", e.number)).(map[any]any)
	return level["used"].(map[any]any)["tokens"].(int64)
}

func (l *callLedger) judge(lost int64) {
	var free, refused int64
	for _, e := range l.entries {
		charged := l.charged(e)
		switch {
		case slices.Contains(e.fairCharges(), charged):
		case charged == 0:
			free++
		default:
			l.t.Errorf("call %d to %s got %d, and was charged %d tokens in place of %v", e.number, e.manner, e.status, charged, e.fairCharges())
		}
		if e.status == http.StatusTooManyRequests {
			refused++
		}
	}
	if free > lost {
		l.t.Errorf("%d served calls were free, and %d are counted as lost", free, lost)
	}
	for _, name := range []string{richCustomer, poorCustomer} {
		if account := l.customer(name); account["held"] != int64(0) || account["balance"].(int64) < 0 {
			l.t.Errorf("%s has %v", name, account)
		}
	}
	if refused == 0 {
		l.t.Error("no call was refused, so overspending was not put to the test")
	}
	l.t.Logf("of %d calls, %d were served, %d refused and %d free; %d are counted as lost", len(l.entries), l.reached.Load(), refused, free, lost)
}
