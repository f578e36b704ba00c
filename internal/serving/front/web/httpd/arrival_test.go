package httpd

import (
	"io"
	"net/http"
	"testing"
	"time"
)

func earliestOf(r *http.Request) time.Time {
	at, doubt := Arrival(r)
	return at.Add(-doubt)
}

// Both requests wait before the server starts, and the second renews the kernel's date.
func TestARequestIsDatedNoLaterThanItCame(t *testing.T) {
	s := newSite(t, true)
	client := s.dial()
	io.WriteString(client, get("/"))
	cameBy := time.Now()
	time.Sleep(30 * time.Millisecond)
	io.WriteString(client, get("/"))

	earliest := make(chan time.Time, 2)
	s.serve(func(_ http.ResponseWriter, r *http.Request) { earliest <- earliestOf(r) })
	if late := (<-earliest).Sub(cameBy); late > 0 {
		t.Errorf("it is dated %v too late", late)
	}
}

// Two requests are read together. A third comes while the first waits, and the server looks whether the client has gone.
func TestARequestInAPipelineIsNotDatedByTheNext(t *testing.T) {
	everyWay(t, func(t *testing.T, s *site) {
		earliest, thirdIsSent := make(chan time.Time, 3), make(chan struct{})
		s.serve(func(_ http.ResponseWriter, r *http.Request) {
			earliest <- earliestOf(r)
			if Aside(r, func() { <-thirdIsSent }); s.IsQuick(r) {
				connOf(r).Wait(time.Now().Add(30 * time.Millisecond))
			}
		})
		client := s.dial()
		io.WriteString(client, get("/")+get("/"))
		cameBy := time.Now()
		<-earliest
		time.Sleep(30 * time.Millisecond)
		io.WriteString(client, get("/"))
		close(thirdIsSent)
		if late := (<-earliest).Sub(cameBy); late > 0 {
			t.Errorf("the second is dated %v too late", late)
		}
	})
}

func TestARequestIsNotDatedByItsBody(t *testing.T) {
	everyWay(t, func(t *testing.T, s *site) {
		earliest := make(chan time.Time, 1)
		s.serve(func(_ http.ResponseWriter, r *http.Request) {
			io.ReadAll(r.Body)
			earliest <- earliestOf(r)
		})
		client := s.dial()
		io.WriteString(client, "POST / HTTP/1.1\r\nHost: h\r\nContent-Length: 2\r\n\r\n")
		cameBy := time.Now()
		time.Sleep(30 * time.Millisecond)
		io.WriteString(client, "{}")
		if late := (<-earliest).Sub(cameBy); late > 0 {
			t.Errorf("it is dated %v too late", late)
		}
	})
}
