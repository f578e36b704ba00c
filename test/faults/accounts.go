package faults

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/tallyhouse/tallyhouse/client"
	"github.com/tallyhouse/tallyhouse/internal/lab/accountcheck/traffic"
	"github.com/tallyhouse/tallyhouse/internal/lab/local"
)

const meteringPace = 20 * time.Millisecond

// metering is the traffic on accounts: a client at each process, which uses RESP, HTTP and the Go client.
type metering struct {
	*round
	traffic *traffic.Traffic
	native  *client.Client
	// stop ends the clients' work.
	stop func()

	counting sync.Mutex
	counts   map[string]int
}

// hasAccounts is false where a release is too old for them, or the store's time may be far from ours.
func (c Config) hasAccounts() bool { return c.PreviousBinary == "" && !c.Timeless }

func (r *round) startMetering() (*metering, error) {
	native, err := r.dialInGo(r.tenant)
	if err != nil {
		return nil, err
	}
	m := &metering{round: r, native: native, counts: map[string]int{}}
	m.traffic = traffic.New(traffic.Config{
		Prefix: "customer:", Timed: true, Tolerance: clockTolerance,
		Check: func(rule traffic.Rule, err error) {
			if err != nil {
				r.broken("%s: %.3000s", rule, err)
			}
		},
		Count: func(what string, n int) {
			m.counting.Lock()
			defer m.counting.Unlock()
			m.counts[what] += n
		},
	})
	ctx, cancel := context.WithCancel(r.ctx)
	var clients sync.WaitGroup
	m.stop = func() { cancel(); clients.Wait(); native.Close() }
	for _, p := range r.processes {
		clients.Go(func() { m.work(ctx, p) })
	}
	return m, nil
}

func (m *metering) work(ctx context.Context, p *local.Process) {
	resp, hangUp := m.overRESP(p)
	defer hangUp()
	ports := []traffic.Port{resp, resp, resp, traffic.GoClient(m.ctx, "client", m.native, witnessTimeout), traffic.HTTP(p.Name, func(method, target, body string) (int, string) {
		return m.fetch(p, method, target, body)
	})}
	// All wake at the same moments, so that their commands race.
	for ; ctx.Err() == nil && m.going(); time.Sleep(time.Until(time.Now().Truncate(meteringPace).Add(meteringPace))) {
		m.traffic.Step(ports[rand.N(len(ports))])
	}
}

// fetch uses a new connection, since net/http sends a request again if an old one breaks.
func (m *metering) fetch(p *local.Process, method, target, body string) (status int, answer string) {
	ctx, cancel := context.WithTimeout(m.ctx, witnessTimeout)
	defer cancel()
	request, _ := http.NewRequestWithContext(ctx, method, m.scheme()+"://"+p.HTTP+target, strings.NewReader(body))
	if m.Hostile {
		request.Header.Set("Authorization", m.tenant.bearer())
	}
	response, err := (&http.Transport{TLSClientConfig: m.tls.Clone(), DisableKeepAlives: true}).RoundTrip(request)
	if failure, ok := errors.AsType[*net.OpError](err); ok && failure.Op == "dial" {
		return traffic.StatusUnsent, ""
	} else if err != nil {
		return traffic.StatusLost, ""
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil {
		return traffic.StatusLost, ""
	}
	return response.StatusCode, string(text)
}

func (m *metering) overRESP(p *local.Process) (port traffic.Port, hangUp func()) {
	return traffic.Redialing(p.Name, witnessTimeout, func() (traffic.Conn, error) { return m.tenant.dial(m.ctx, p.Addr) })
}

// readBack comes after the round's last crash.
func (m *metering) readBack() {
	port, hangUp := m.overRESP(m.processes[edge])
	defer hangUp()
	m.traffic.ReadBack(port, m.patience())
}

func (m *metering) judge() {
	m.traffic.Judge(m.Dir)
	for what, n := range m.counts {
		m.tally.Reached[what] += n
	}
	if m.going() && m.counts["customers held"] == 0 {
		m.must(fmt.Errorf("no customer was judged: %v", m.counts))
	}
}
