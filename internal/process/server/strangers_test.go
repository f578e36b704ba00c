package server_test

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
)

// checkEveryFrontEnd tries once, with no retry, all that strangers must not prevent.
func checkEveryFrontEnd(t *testing.T, p *local.Process) {
	t.Helper()
	if got := httpAs(t, p, "", "GET /healthz"); got != "200 ok" {
		t.Errorf("%s: a probe got %s", p.Name, got)
	}
	large := `POST /v1/debit {"key":"acme:b","n":1}` + strings.Repeat(" ", 100<<10)
	if got := httpAs(t, p, "acme", large); !strings.HasPrefix(got, "200") {
		t.Errorf("%s: a user of HTTP got %.200s", p.Name, got)
	}
	mget := []any{"MGET"}
	for i := range 100 {
		mget = append(mget, fmt.Sprintf("acme:%0500d", i))
	}
	if err := respAs(t, p, "acme", mget...); err != nil {
		t.Errorf("%s: a user of RESP got %v", p.Name, err)
	}
	if p.GRPC != "" {
		if err := grpcAs(t, p, "acme", "ann"); err != nil {
			t.Errorf("%s: a user of gRPC got %v", p.Name, err)
		}
	}
}

func TestStrangersCannotTakeEveryConnection(t *testing.T) {
	t.Parallel()
	c := startTenants(t, "--max-connections", "100")
	for _, p := range c.Processes() {
		settled := redis.NewClient(&redis.Options{Addr: p.Addr, Username: "acme", Password: tenantSecret, MaxRetries: -1, ReadTimeout: localtest.Timeout}).Conn()
		defer settled.Close()
		id, err := settled.ClientID(t.Context()).Result()
		must(t, err)

		for addr, greeting := range map[string]string{p.Addr: "PING\r\n", p.HTTP: probe, p.GRPC: helloGRPC} {
			if addr == "" {
				continue
			}
			for range 150 {
				say(t, addr, "")
				say(t, addr, greeting).Read(make([]byte, 1)) // so both have been accepted
			}
			checkEveryFrontEnd(t, p)
		}
		if now, err := settled.ClientID(t.Context()).Result(); now != id || err != nil {
			t.Errorf("%s: a user lost its connection: %v", p.Name, err)
		}
	}
}

func TestUnfinishedHeadersDoNotFailProbes(t *testing.T) {
	t.Parallel()
	for _, p := range startTenants(t).Processes() {
		// Ever smaller ones, to fill the last gap.
		for _, flood := range []struct{ bytes, connections int }{{32000, 620}, {2000, 20}, {10, 100}} {
			for range flood.connections {
				say(t, p.HTTP, "GET /healthz HTTP/1.1\r\nHost: x\r\nX: "+strings.Repeat("a", flood.bytes))
			}
			firstLine(say(t, p.HTTP, probe)) // so all have been accepted
		}
		checkEveryFrontEnd(t, p)
	}
}

func TestStrangersDoNotUseUpTheUsersBuffers(t *testing.T) {
	t.Parallel()
	c := startTenants(t)
	// The server keeps 24 bytes for each word of an unfinished command.
	words := "*1000\r\n" + strings.Repeat("$0\r\n\r\n", 660)
	for range 1000 {
		say(t, c.Replicas[0].Addr, "PING\r\n"+words).Read(make([]byte, 1))
	}
	checkEveryFrontEnd(t, c.Replicas[0])

	for range 8 {
		conn := say(t, c.Edges[0].GRPC, helloGRPC)
		go io.Copy(io.Discard, conn)
		for call := range 4000 {
			conn.Write(headersFor("/grpc.health.v1.Health/Check", 2*call+1))
		}
	}
	checkEveryFrontEnd(t, c.Edges[0])
	for _, p := range c.Processes() {
		var held float64
		_, figure, _ := strings.Cut(httpAs(t, p, "root", "GET /metrics"), "\ntallyhouse_connection_buffer_bytes ")
		if _, err := fmt.Sscan(figure, &held); err != nil || held > 1<<20 {
			t.Errorf("%s: %.0f bytes of the users' buffers are taken: %v", p.Name, held, err)
		}
	}
}

func TestStrangersCannotUseUpTheOpenFiles(t *testing.T) {
	t.Parallel()
	confined := filepath.Join(t.TempDir(), "confined")
	script := fmt.Sprintf("#!/bin/sh\nulimit -n 200\nexec '%s' \"$@\"\n", localtest.Binary(t))
	must(t, os.WriteFile(confined, []byte(script), 0o700))
	c := localtest.Start(t, local.Config{Binary: confined, Replicas: 1, ServeFlags: smallBounds})
	p := c.Replicas[0]
	for range 300 {
		say(t, p.HTTP, "")
	}
	if got := httpAs(t, p, "", "GET /healthz"); got != "200 ok" {
		t.Errorf("a probe got %s", got)
	}
	evicted := regexp.MustCompile(`evicted_total{short_of="connections"} [1-9]`)
	if !evicted.MatchString(httpAs(t, p, "", "GET /metrics")) {
		t.Error("nobody was evicted, so the probe waited for the strangers to time out")
	}
}
