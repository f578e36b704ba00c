package httpd

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/process/auth"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/limit"
)

func statusOf(t *testing.T, client net.Conn) int {
	t.Helper()
	response, err := http.ReadResponse(bufio.NewReader(client), nil)
	if err != nil {
		t.Fatal(err)
	}
	io.Copy(io.Discard, response.Body)
	return response.StatusCode
}

func TestOnlyAUserWhoHangsUpIsSaidToGiveUp(t *testing.T) {
	s, began, ended := newSite(t, true), time.Now(), make(chan struct{}, 2)
	server := s.serve(func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/user" {
			Trust(r, auth.AlreadyVetted("user"))
		}
		for c := connOf(r); r.Context().Err() == nil; {
			c.Wait(time.Now().Add(time.Millisecond))
		}
		ended <- struct{}{}
	})
	hangUp := func(path string) {
		client := s.dial()
		io.WriteString(client, get(path))
		client.Close()
		<-ended
		eventually(t, "the connection had ended", func() bool { open, _ := server.Stats(); return open == 0 })
	}
	if hangUp("/stranger"); server.Strain.AreGivingUp(began) {
		t.Error("a stranger has counted")
	}
	if hangUp("/user"); !server.Strain.AreGivingUp(began) {
		t.Error("a user has not counted")
	}
}

func TestARequestThatHasWaitedForTheLoopIsServedAndSaidToBeLate(t *testing.T) {
	s := newSite(t, true)
	server := s.serve(func(_ http.ResponseWriter, r *http.Request) { Trust(r, auth.AlreadyVetted("user")) })
	client, began := s.dial(), time.Now()
	io.WriteString(client, get("/"))
	if statusOf(t, client); server.Strain.IsLate(began) {
		t.Fatal("a connection's first request has counted")
	}
	// The sets stay with the loop while it has so little to do, so a turn keeps it from reading.
	s.Loop.Drive(func() (time.Duration, bool) {
		io.WriteString(client, get("/"))
		time.Sleep(5 * limit.StaleWait)
		return 0, false
	})
	if status := statusOf(t, client); status != http.StatusOK || !server.Strain.IsLate(began) {
		t.Errorf("it got %d, and late is %t", status, server.Strain.IsLate(began))
	}
}
