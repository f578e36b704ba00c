package status

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/process/auth"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica"
)

func TestACallersMistakeIsNotAnOutage(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	// serve starts a process of a cluster of its own, which accepts nobody's secret.
	serve := func(replica bool) (addr string, trust *tls.Config) {
		authority, err := auth.OpenAuthority(t.TempDir())
		check(err)
		files, err := authority.Issue(auth.Subject{Name: "it", Hosts: []string{"127.0.0.1"}, Replica: replica, Lifetime: time.Hour})
		check(err)
		certs, err := auth.LoadCerts(files)
		check(err)
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			http.Error(w, "WRONGPASS", http.StatusUnauthorized)
		}))
		server.Listener = tls.NewListener(server.Listener, certs.Server())
		server.Config.ErrorLog = log.New(io.Discard, "", 0)
		server.Start()
		t.Cleanup(server.Close)
		return server.Listener.Addr().String(), certs.Client()
	}
	replica, trust := serve(true)
	edge, otherTrust := serve(false)
	redis := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		conn, _, _ := http.NewResponseController(w).Hijack()
		io.WriteString(conn, "-ERR unknown command\r\n")
		conn.Close()
	}))
	defer redis.Close()
	const dead = "127.0.0.1:1"

	for advice, c := range map[string]struct {
		addr  string
		trust *tls.Config
	}{
		"--secret-file":            {replica, trust},
		"give --tls-ca":            {replica, nil},
		"this cluster's authority": {replica, otherTrust},
		"not speak HTTP":           {redis.Listener.Addr().String(), nil},
		"not an edge":              {edge, otherTrust},
	} {
		for _, addrs := range [][]string{{c.addr}, {dead, c.addr, c.addr}} {
			view, err := NewClient(c.trust).AwaitHealthy(t.Context(), addrs) // which must not wait
			if len(view.Replicas) > 0 || err == nil || !strings.Contains(err.Error(), advice) {
				t.Errorf("%v: got %d replicas and %v; want none, and %q", addrs, len(view.Replicas), err, advice)
			}
		}
	}
	if view, err := NewClient(trust).Look(t.Context(), []string{dead, dead, dead}); len(view.Replicas) != 3 || !errors.Is(err, ErrUnavailable) {
		t.Errorf("a dead cluster gave %d replicas and %v", len(view.Replicas), err)
	}
}

func TestTheWaitLastsUntilAVoterHasCaughtUp(t *testing.T) {
	var looks atomic.Uint64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		// The peer gains 500 with each look, and is never level.
		n := looks.Add(1)
		ahead := 1000 + 10*n
		peer := replica.PeerStatus{ID: 1, Reachable: true, Voter: true, Base: min(500*(n-1), ahead-1)}
		json.NewEncoder(w).Encode(Combine([]Answer{{Report: voter(0, ahead, peer)}}))
	}))
	defer server.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if _, err := NewClient(nil).AwaitHealthy(ctx, []string{server.Listener.Addr().String()}); err != nil || looks.Load() != 4 {
		t.Errorf("it ended after %d looks, want 4 (%v)", looks.Load(), err)
	}
}
