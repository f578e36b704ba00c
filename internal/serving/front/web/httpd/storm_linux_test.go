package httpd

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/process/auth"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/limit"
)

// enoughToBeAStorm is more than limit.Haste needs.
const enoughToBeAStorm = 32

func statusOf(t *testing.T, client net.Conn) int {
	t.Helper()
	response, err := http.ReadResponse(bufio.NewReader(client), nil)
	if err != nil {
		t.Fatal(err)
	}
	io.Copy(io.Discard, response.Body)
	return response.StatusCode
}

func TestCallersThatHangUpPutOnlyTheirUserInHaste(t *testing.T) {
	s, began := newSite(t, true), time.Now()
	storming, other := auth.AlreadyVetted("storming"), auth.AlreadyVetted("other")
	server := s.serve(func(_ http.ResponseWriter, r *http.Request) {
		Trust(r, storming)
		for c := connOf(r); r.Context().Err() == nil; {
			c.Wait(time.Now().Add(time.Millisecond))
		}
	})
	for range enoughToBeAStorm {
		client := s.dial()
		io.WriteString(client, get("/"))
		client.Close()
	}
	eventually(t, "their user was in haste", func() bool { return server.hasteOf(storming).IsOn(began) })
	if server.hasteOf(other).IsOn(began) {
		t.Error("so is another")
	}
}

func TestInAStormARequestThatHasWaitedIsRefusedAndKeepsItsConnection(t *testing.T) {
	s := newSite(t, true)
	s.Refuse = func(w http.ResponseWriter, err error) { http.Error(w, err.Error(), http.StatusServiceUnavailable) }
	var ran atomic.Int64
	server := s.serve(func(_ http.ResponseWriter, r *http.Request) {
		Trust(r, auth.AlreadyVetted(r.URL.Path))
		ran.Add(1)
	})
	post := func(user string) string {
		return "POST " + user + " HTTP/1.1\r\nHost: h\r\nContent-Length: 2\r\n\r\n{}"
	}
	clients := map[string]net.Conn{"/storming": s.dial(), "/other": s.dial()}
	for user, client := range clients {
		io.WriteString(client, post(user))
		statusOf(t, client)
	}
	for range enoughToBeAStorm {
		server.hasteOf(auth.AlreadyVetted("/storming")).GiveUp(time.Now().Add(time.Hour))
	}

	// The sets stay with the loop while it has so little to do, so a turn keeps it from reading.
	s.Loop.Drive(func() (time.Duration, bool) {
		for user, client := range clients {
			io.WriteString(client, post(user))
		}
		time.Sleep(5 * limit.StaleWait)
		return 0, false
	})
	storming, other := statusOf(t, clients["/storming"]), statusOf(t, clients["/other"])
	if storming != http.StatusServiceUnavailable || other != http.StatusOK || ran.Load() != 3 || server.Shed() != 1 {
		t.Fatalf("the storm got %d and the other user %d; %d ran, and %d were shed", storming, other, ran.Load(), server.Shed())
	}
	eventually(t, "a fresh request on that connection ran", func() bool {
		io.WriteString(clients["/storming"], post("/storming"))
		return statusOf(t, clients["/storming"]) == http.StatusOK
	})
}
