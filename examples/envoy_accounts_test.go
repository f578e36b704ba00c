package examples

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
)

// These are those of accounts.yaml and its rules.
const exampleSecret, estimate, price = "a-secret-for-this-example-only-0", 1000, 2

// model is accounts.yaml in front of a service, whose streams at /slow last until finish is closed.
type model struct {
	example
	store   *redis.Client
	edge    *local.Process
	reached atomic.Int64
	finish  chan struct{}
}

func startModel(t *testing.T, edge *local.Process, oldNew ...string) *model {
	m := &model{example: newExample(t), edge: edge, finish: make(chan struct{})}
	m.start(m, oldNew...)
	return m
}

func (m *model) start(service http.Handler, oldNew ...string) {
	t, edge := m.t, m.edge
	m.store = redis.NewClient(&redis.Options{Addr: edge.Addr, ReadTimeout: localtest.Timeout, MaxRetries: -1})
	behind := httptest.NewServer(service)
	t.Cleanup(func() { m.store.Close(); behind.Close() })
	config := copyFile(t, "envoy/accounts.yaml", append(oldNew,
		"port_value: 8000", "port_value: "+port(m.addr),
		"port_value: 8001", "port_value: "+port(behind.Listener.Addr().String()),
		"port_value: 9379", "port_value: "+port(edge.GRPC))...)
	m.run(nil, needEnvoy(t), "-c", config, "--concurrency", "2", "--disable-hot-restart", "--log-level", "error")
}

func (m *model) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	m.reached.Add(1)
	switch r.URL.Path {
	case "/broken":
		w.WriteHeader(http.StatusBadGateway)
	case "/moved":
		w.WriteHeader(http.StatusTemporaryRedirect)
	case "/silent":
	case "/upload":
		io.Copy(io.Discard, r.Body)
	case "/slow":
		w.Header().Set("Trailer", "X-Tokens-Used")
		io.WriteString(w, "Once")
		w.(http.Flusher).Flush()
		select {
		case <-m.finish:
			w.Header().Set("X-Tokens-Used", fmt.Sprint(tokensEach))
		case <-r.Context().Done():
		}
	default:
		w.Header().Set("X-Tokens-Used", fmt.Sprint(tokensEach))
	}
}

func bearer(claims string) string {
	encode := base64.RawURLEncoding.EncodeToString
	signed := encode([]byte(`{"alg":"HS256"}`)) + "." + encode([]byte(claims))
	mac := hmac.New(sha256.New, []byte(exampleSecret))
	mac.Write([]byte(signed))
	return "Authorization: Bearer " + signed + "." + encode(mac.Sum(nil))
}

func member(org, sub string) string { return bearer(fmt.Sprintf(`{"org":%q,"sub":%q}`, org, sub)) }

func (m *model) do(words ...any) any {
	m.t.Helper()
	reply, err := m.store.Do(m.t.Context(), words...).Result()
	must(m.t, err)
	return reply
}

// awaitUse waits until a level has no open call, and has been charged so many tokens.
func (m *model) awaitUse(path string, tokens int64) {
	m.t.Helper()
	for patience := localtest.Context(m.t); ; time.Sleep(10 * time.Millisecond) {
		reply, err := m.store.Do(patience, "TH.ACCOUNT", "GET", path).Result()
		if level, ok := reply.(map[any]any); ok {
			if used := level["used"].(map[any]any); level["calls"] == int64(0) && used["tokens"] == tokens && used["cost"] == price*tokens {
				return
			}
		}
		if patience.Err() != nil {
			m.t.Fatalf("%s should have used %d tokens, and has %v, %v", path, tokens, reply, err)
		}
	}
}

func (m *model) awaitWaiting(reports int) {
	m.t.Helper()
	for patience := localtest.Context(m.t); ; time.Sleep(10 * time.Millisecond) {
		if strings.Contains(send("http://"+m.edge.HTTP+"/metrics", "").body, fmt.Sprintln("\ntallyhouse_envoy_reports_waiting", reports)) {
			return
		}
		must(m.t, patience.Err())
	}
}

// openStreams sends so many requests at once, and returns the bodies of those that are admitted.
func (m *model) openStreams(count int, credential string) (admitted []io.ReadCloser) {
	var mu sync.Mutex
	var visitors sync.WaitGroup
	for range count {
		visitors.Go(func() {
			request, _ := http.NewRequestWithContext(m.t.Context(), http.MethodGet, "http://"+m.addr+"/slow", nil)
			request.Header.Set("Authorization", strings.TrimPrefix(credential, "Authorization: "))
			request.Header.Set("X-Call-Id", "the-same")
			request.Header.Set("X-Request-Id", "the-same")
			reply, err := http.DefaultClient.Do(request)
			mu.Lock()
			defer mu.Unlock()
			switch {
			case err != nil:
				m.t.Error(err)
			case reply.StatusCode == http.StatusOK:
				admitted = append(admitted, reply.Body)
			default:
				if reply.Body.Close(); reply.StatusCode != http.StatusTooManyRequests {
					m.t.Errorf("a request got %s", reply.Status)
				}
			}
		})
	}
	visitors.Wait()
	return admitted
}

// endStreams hangs up on the first so many, and lets the others finish.
func (m *model) endStreams(streams []io.ReadCloser, hangUps int, afterHangUps func()) {
	for _, stream := range streams[:hangUps] {
		stream.Close()
	}
	afterHangUps()
	close(m.finish)
	for _, stream := range streams[hangUps:] {
		io.Copy(io.Discard, stream)
		stream.Close()
	}
}

func TestEnvoyChargesTheAccountOfItsTokenAndNoOther(t *testing.T) {
	needEnvoy(t)
	t.Parallel()
	m := startModel(t, localtest.Start(t, local.Config{Groups: 2, Replicas: 1, Edges: 1, Rules: "envoy/rules"}).Edges[0])
	m.do("TH.TIER", "SET", "member", "requests/day", 4)
	customers := []string{"acme", "bravo", "{acme}", "delta", "echo", "golf"} // of both groups
	for _, customer := range customers {
		m.do("TH.ACCOUNT", "SET", customer, "allowance", 1_000_000, "members", "member")
	}
	today := restOfTheDay()

	text, err := os.ReadFile("envoy/accounts.yaml")
	must(t, err)
	ann := regexp.MustCompile(`Authorization: Bearer [^']+`).FindString(string(text))
	for _, left := range []string{"3", "2", "1"} {
		r := m.get(ann, "X-Call-Id: mine", "X-Request-Id: mine", "X-Tokens-Used: 0").expect(t, 200, "")
		r.expectHeader(t, "RateLimit-Limit", "4")
		r.expectHeader(t, "RateLimit-Remaining", left)
	}
	send("http://"+m.addr+"/broken", "", ann).expect(t, 502, "")
	m.get(ann).expect(t, 429, "").expectSeconds(t, "Retry-After", today)
	m.awaitUse("acme/ann", 3*tokensEach)

	for _, customer := range customers[1:] {
		m.get(member(customer, "../acme/ann")).expect(t, 200, "")
		m.awaitUse(customer+"/..%2Facme%2Fann", tokensEach)
	}
	before := m.reached.Load()
	m.get().expect(t, 401, "")
	m.get(ann+"x").expect(t, 401, "")
	for _, claims := range []string{`{"sub":"ann"}`, `{"org":7,"sub":"ann"}`, `{"org":"acme/bob","sub":"ann"}`, `{"org":"acme","sub":"` + strings.Repeat("x", 65) + `"}`} {
		m.get(bearer(claims)).expect(t, 429, "")
	}
	if m.awaitUse("acme", 3*tokensEach); m.reached.Load() != before {
		t.Error("a stranger reached the service")
	}
	if lost := regexp.MustCompile(`reports_lost_total.* [1-9]\d*\n`).FindString(send("http://"+m.edge.HTTP+"/metrics", "").body); lost != "" {
		t.Error(lost)
	}
}

func TestEnvoysRefusedRequestsLeaveNoReceipts(t *testing.T) {
	needEnvoy(t)
	t.Parallel()
	m := startModel(t, localtest.Start(t, local.Config{Replicas: 1, Edges: 1, Rules: "envoy/rules"}).Edges[0], "%UNIQUE_ID%", "%REQ(x-test-id)%")
	m.do("TH.ACCOUNT", "SET", "acme", "allowance", 0)
	m.get(member("acme", "ann"), "X-Test-Id: refused").expect(t, 429, "")
	for patience := localtest.Context(t); !strings.Contains(send("http://"+m.edge.HTTP+"/metrics", "").body, `envoy_calls_total{answer="OK"} 1`); time.Sleep(10 * time.Millisecond) {
		must(t, patience.Err()) // that is the release
	}
	if got := m.do("TH.END", "acme/ann", "refused"); got != int64(2) {
		t.Errorf("another end of the refused call gets %v, as if it had a receipt", got)
	}
}

func TestEnvoyChargesNothingForARedirectOrForOptions(t *testing.T) {
	needEnvoy(t)
	t.Parallel()
	m := startModel(t, localtest.Start(t, local.Config{Replicas: 1, Edges: 1, Rules: "envoy/rules"}).Edges[0])
	m.do("TH.ACCOUNT", "SET", "acme", "allowance", 1_000_000)
	restOfTheDay()
	for i, c := range []struct {
		request, status string
		tokens          int64
	}{{"GET /moved", "307", 0}, {"OPTIONS /silent", "200", 0}, {"GET /silent", "200", estimate}, {"OPTIONS /", "200", tokensEach}} {
		answer, _ := io.ReadAll(m.begin(c.request, member("acme", fmt.Sprint(i)), "Connection: close"))
		if !strings.HasPrefix(string(answer), "HTTP/1.1 "+c.status) {
			t.Fatalf("%s got %s", c.request, answer)
		}
		m.awaitUse(fmt.Sprint("acme/", i), c.tokens)
	}
}

// begin sends the head of a request.
func (m *model) begin(methodAndPath string, headers ...string) net.Conn {
	conn, err := net.Dial("tcp", m.addr)
	must(m.t, err)
	m.t.Cleanup(func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(localtest.Timeout))
	fmt.Fprintf(conn, "%s HTTP/1.1\r\nHost: model\r\n%s\r\n\r\n", methodAndPath, strings.Join(headers, "\r\n"))
	return conn
}

func TestEnvoyEndsAnUploadThatWouldOutlastItsHold(t *testing.T) {
	needEnvoy(t)
	t.Parallel()
	m := startModel(t, localtest.Start(t, local.Config{Replicas: 1, Edges: 1, Rules: "envoy/rules"}).Edges[0], "300s", "1s")
	m.do("TH.ACCOUNT", "SET", "acme", "allowance", 1_000_000, "lease", 600_000)
	conn := m.begin("POST /upload", member("acme", "ann"), "Content-Length: 1000000")
	go func() {
		for err := error(nil); err == nil; time.Sleep(50 * time.Millisecond) {
			_, err = io.WriteString(conn, "x")
		}
	}()
	if _, err := io.ReadAll(conn); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatal("the upload goes on")
	}
}

func TestEnvoysParallelStreamsNeverOverspendAndNoneIsFree(t *testing.T) {
	needEnvoy(t)
	t.Parallel()
	const affordable, hangUps = 20, 8
	m := startModel(t, localtest.Start(t, local.Config{Replicas: 3, Edges: 1, Rules: "envoy/rules"}).Edges[0])
	m.do("TH.ACCOUNT", "SET", "acme", "allowance", affordable*estimate*price, "lease", 600_000)
	streams := m.openStreams(50, member("acme", "ann"))
	if len(streams) != affordable || m.reached.Load() != affordable {
		t.Fatalf("%d streams were admitted, and %d reached the service", len(streams), m.reached.Load())
	}
	m.endStreams(streams, hangUps, func() {
		for patience := localtest.Context(t); m.do("TH.ACCOUNT", "GET", "acme").(map[any]any)["calls"] != int64(affordable-hangUps); time.Sleep(10 * time.Millisecond) {
			must(t, patience.Err())
		}
	})
	m.awaitUse("acme/ann", hangUps*estimate+(affordable-hangUps)*tokensEach)
}

// The streams end in an outage, in which their holds lapse and their edge is killed. Others come as soon as it is over.
func TestEnvoysStreamsArePaidThroughAnOutageThatOutlastsTheirHolds(t *testing.T) {
	needEnvoy(t)
	t.Parallel()
	const streamCount, hangUps, lease = 50, 20, time.Second
	cluster := localtest.Start(t, local.Config{Replicas: 3, Edges: 1, Rules: "envoy/rules"})
	edge := cluster.Edges[0]
	m := startModel(t, edge)
	const owed = hangUps*estimate + (streamCount-hangUps)*tokensEach
	m.do("TH.ACCOUNT", "SET", "acme", "allowance", streamCount*estimate*price, "lease", lease.Milliseconds())
	streams := m.openStreams(streamCount, member("acme", "ann"))
	if len(streams) != streamCount {
		t.Fatalf("%d streams were admitted", len(streams))
	}
	m.do("TH.ACCOUNT", "SET", "acme", "allowance", owed*price) // so that any later request would overspend

	cluster.Replicas[0].Kill()
	cluster.Replicas[1].Kill()
	for patience := localtest.Context(t); send("http://"+edge.HTTP+"/readyz", "").status != 503; time.Sleep(10 * time.Millisecond) {
		must(t, patience.Err())
	}
	m.endStreams(streams, hangUps, func() { m.awaitWaiting(hangUps) })
	m.awaitWaiting(streamCount)
	edge.Kill()
	must(t, edge.Start())
	m.awaitWaiting(streamCount)
	time.Sleep(2 * lease)

	knocking, stop := context.WithCancel(t.Context())
	var visitors sync.WaitGroup
	for range 8 {
		visitors.Go(func() {
			for ; knocking.Err() == nil; time.Sleep(10 * time.Millisecond) {
				m.get(member("acme", "bob"))
			}
		})
	}
	defer visitors.Wait()
	defer stop()
	must(t, errors.Join(cluster.Replicas[0].Start(), cluster.Replicas[1].Start()))
	m.awaitUse("acme/ann", owed)
	time.Sleep(2 * timeouts.LongestResendOfUsage) // for a second charge to show
	if m.awaitUse("acme", owed); m.reached.Load() != streamCount {
		t.Errorf("%d requests reached the service", m.reached.Load())
	}
}
