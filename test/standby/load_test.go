package standby

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/proxy"
)

var (
	rate        = flag.Int("rate", 0, "measure followers' lag at so many commands a second")
	keyScale    = flag.Float64("key-scale", 0.1, "as for bench")
	workload    = flag.String("workload", "norrland", "as for bench")
	seconds     = flag.Int("seconds", 15, "as for bench")
	standbySize = flag.Int("followers", 2, "how many; the second begins empty, under load")
	freeze      = flag.Bool("freeze", false, "freeze the first follower as the load begins")
)

// faraway returns addresses by which the voters are a round trip of 80 ms away.
func (s *site) faraway(voters ...*host) string {
	network := proxy.New(proxy.Config{Processes: 2, ReadAhead: 128})
	s.Cleanup(network.Close)
	network.Change(func(_, _ int, l *proxy.Link) { l.Delay = 40 * time.Millisecond })
	var addrs []string
	for _, h := range voters {
		addr, err := network.Listen("127.0.0.1:0", 1, 0, h.peer)
		s.must(err)
		addrs = append(addrs, addr)
	}
	return strings.Join(addrs, ",")
}

// This needs a calm machine:
//
//	go test -v ./test/standby -run UnderLoad -rate 300000
func TestADistantFollowerKeepsUpUnderLoad(t *testing.T) {
	if *rate == 0 {
		t.Skip("it runs only with -rate")
	}
	const bounds = " --max-disk 4GiB --max-memory 4GiB"
	s := newSite(t)
	s.run("certs --dir certs --replica-hosts a,b,c,d,e")
	voters := s.hosts("a", "b", "c", "d", "e")
	var addrs []string
	for id, h := range voters {
		s.run("init %s", h.as(voters))
		h.start(h.as(voters)+bounds, fmt.Sprint("replica", id))
		addrs = append(addrs, h.listen)
	}
	awaitReady(voters...)
	bench := fmt.Sprintf("bench --addrs %s --user ops --secret-file ops.secret --tls-ca certs/ca.crt --workload %s --key-scale %v --run-id r --quiet --connections 100 --tick 1ms",
		strings.Join(addrs, ","), *workload, *keyScale)
	standby, far := s.hosts("s", "t", "u", "v", "w", "x", "y", "z")[:*standbySize], s.faraway(voters...)
	late := standby[min(1, len(standby)):min(2, len(standby))]
	early := slices.DeleteFunc(slices.Clone(standby), func(h *host) bool { return slices.Contains(late, h) })
	for _, h := range early {
		h.start(h.following(far)+bounds, "follower0")
	}
	s.run("%s --steps load", bench)
	if awaitReady(early...); *freeze {
		standby[0].process.Signal(syscall.SIGSTOP)
		standby = standby[1:]
	}
	for _, h := range late {
		h.start(h.following(far)+bounds, "follower0")
	}

	report := make(chan string, 1)
	go func() {
		out, err := s.command(fmt.Sprintf("%s --steps send --rate %d --seconds %d", bench, *rate, *seconds)).CombinedOutput()
		report <- fmt.Sprintf("%s(error: %v)", out, err)
	}()
	judgeLags(standby, func() bool { return len(report) > 0 })
	t.Log(<-report)
}

// judgeLags samples each follower's, from when it is first ready.
func judgeLags(standby []*host, over func() bool) {
	began := time.Now()
	lags, readyAfter := map[*host][]float64{}, map[*host]time.Duration{}
	for ; !over(); time.Sleep(50 * time.Millisecond) {
		for _, h := range standby {
			if readyAfter[h] == 0 && h.info("ready") == "1" {
				readyAfter[h] = time.Since(began)
			}
			if readyAfter[h] != 0 {
				lags[h] = append(lags[h], h.number("lag_seconds"))
			}
		}
	}
	for _, h := range standby {
		l := lags[h]
		if slices.Sort(l); len(l) == 0 {
			h.Errorf("%s is still %s, %s s behind", h.name, h.info("not_ready_reason"), h.info("lag_seconds"))
			continue
		}
		h.Logf("%s: ready after %.1f s with %s keys; lag p50 %.3f, p99 %.3f, worst %.3f s", h.name, readyAfter[h].Seconds(), h.info("keys"), l[len(l)/2], l[len(l)*99/100], l[len(l)-1])
		if l[0] == 0 || l[len(l)-1] >= 1 {
			h.Errorf("%s was silent, or a second behind", h.name)
		}
	}
}
