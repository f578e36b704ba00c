package resp

import (
	"crypto/tls"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/process/auth/authtest"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit/share"
)

func TestAQueueOfInfosHoldsUpNoLoginAndOneInfoOfAnotherUser(t *testing.T) {
	const queued = 20
	release := make(chan struct{})
	defer close(release)
	g := startGuarded(t, Config{Info: func() []Field { <-release; return nil }})
	var viewers []*wire
	for range queued {
		viewers = append(viewers, g.login("viewer"))
	}
	for _, w := range viewers {
		w.send("INFO")
	}
	time.Sleep(100 * time.Millisecond) // for them to queue; if they have not, the test only shows less

	gateway, answered := g.login("gateway"), make(chan string, 1)
	gateway.send("CLIENT SETNAME x")
	go func() { answered <- gateway.reply() }()
	for infos := 0; ; infos++ {
		select {
		case reply := <-answered:
			if reply != "OK" || infos > queued/2 {
				t.Errorf("it got %s after %d INFOs", reply, infos)
			}
			return
		case <-time.After(100 * time.Millisecond):
			release <- struct{}{}
		}
	}
}

func TestHandshakesTakeAQuarterOfTheThreads(t *testing.T) {
	certificate := authtest.NewCertificate(t)
	var computing, excess atomic.Int64
	own := certificate.Server.GetCertificate
	certificate.Server.GetCertificate = func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		if computing.Add(1) > int64(max(1, runtime.GOMAXPROCS(0)/4)) {
			excess.Add(1)
		}
		defer computing.Add(-1)
		time.Sleep(5 * time.Millisecond)
		return own(hello)
	}
	_, addr := start(t, Config{TLS: certificate.Server, Users: authtest.Users(t)})
	dial(t, addr).Write([]byte{22, 3, 1}) // one that stalls must keep no turn
	var clients sync.WaitGroup
	for range 40 {
		clients.Go(func() {
			if conn, err := tls.Dial("tcp", addr, certificate.Client); err != nil {
				t.Error(err)
			} else {
				conn.Close()
			}
		})
	}
	if clients.Wait(); excess.Load() > 0 {
		t.Errorf("%d handshakes were over the budget", excess.Load())
	}
}

// Otherwise a flood of them would keep logins waiting, since all strangers have one share of the loop.
func TestAStrangersEmptyLinesWaitForTheStrangersTurn(t *testing.T) {
	room := share.NewRoom(10, 10)
	g := startGuarded(t, Config{Connections: room})
	var others []*share.Claim
	for range max(1, runtime.GOMAXPROCS(0)/4) {
		others = append(others, room.Claim(&net.TCPAddr{}, func() {}))
		others[len(others)-1].BeginTurn()
	}
	var released atomic.Bool
	time.AfterFunc(100*time.Millisecond, func() {
		released.Store(true)
		others[0].EndTurn()
	})
	w := dial(t, g.addr)
	w.send("", "AUTH gateway "+secret)
	if w.expect("OK"); !released.Load() {
		t.Error("it went on while others had every turn")
	}
}
