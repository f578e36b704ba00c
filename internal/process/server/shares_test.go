package server_test

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/process/auth/authtest"
)

// logins has, for each of a process's ports, what shows a user's credential there.
func logins(p *local.Process, user, secret string) map[string]string {
	bearer := "Bearer " + user + ":" + secret
	all := map[string]string{
		p.Addr: fmt.Sprintf("AUTH %s %q\r\n", user, secret),
		p.HTTP: "GET /healthz HTTP/1.1\r\nHost: x\r\nAuthorization: " + bearer + "\r\n\r\n",
		p.GRPC: helloGRPC + string(callHeaders(1, [2]string{"authorization", bearer})),
	}
	delete(all, "")
	return all
}

// ends reports whether the server closes the connection before any timeout of its own would.
func ends(conn net.Conn) bool {
	conn.SetReadDeadline(time.Now().Add(25 * time.Second))
	_, err := io.Copy(io.Discard, conn)
	return !errors.Is(err, os.ErrDeadlineExceeded)
}

func metric(t *testing.T, p *local.Process, name string) (value float64) {
	_, figure, _ := strings.Cut(httpAs(t, p, "root", "GET /metrics"), "\ntallyhouse_"+name+" ")
	fmt.Sscan(figure, &value)
	return value
}

func editUsers(t *testing.T, p *local.Process, old, new string) {
	path := p.Flags[slices.Index(p.Flags, "--users")+1]
	text, err := os.ReadFile(path)
	must(t, err)
	must(t, os.WriteFile(path+".new", []byte(strings.Replace(string(text), old, new, 1)), 0o600))
	must(t, os.Rename(path+".new", path))
}

func TestNoPortGathersATLSMessageAfterALogin(t *testing.T) {
	t.Parallel()
	creds := newCredentials(t)
	c := localtest.New(t, local.Config{Replicas: 1, Edges: 1, Rules: "../../../examples/envoy/rules", ServeFlags: smallBounds})
	for _, p := range c.Processes() {
		creds.equip(t, p)
	}
	must(t, c.Start(localtest.Context(t)))
	for _, p := range c.Processes() {
		for addr, login := range logins(p, "gateway", gatewaySecret) {
			conn := say(t, addr, "")
			client, sealer := authtest.Handshake(t, conn, creds.trust)
			conn.Write(sealer.Data(nil, []byte(login)...))
			if _, err := client.Read(make([]byte, 1)); err != nil {
				t.Fatalf("%s did not answer a login: %v", addr, err)
			}
			if conn.Write(sealer.UnfinishedMessage(nil, 200<<10)); !ends(conn) {
				t.Errorf("%s keeps an unfinished message at %s", p.Name, addr)
			}
		}
	}
}

func TestOneUserCannotTakeEveryConnection(t *testing.T) {
	t.Parallel()
	c := startTenants(t, "--max-connections", "100")
	for _, p := range c.Processes() {
		settled := say(t, p.Addr, logins(p, "acme", tenantSecret)[p.Addr])
		firstLine(settled)
		for addr, login := range logins(p, "globex", tenantSecret) {
			var hoard []net.Conn
			for range 150 {
				hoard = append(hoard, say(t, addr, login))
				hoard[len(hoard)-1].Read(make([]byte, 1))
			}
			checkEveryFrontEnd(t, p)
			must(t, respAs(t, p, "root", "PING"))
			for _, conn := range hoard {
				conn.Close()
			}
		}
		if io.WriteString(settled, "PING\r\n"); firstLine(settled) != "+PONG" {
			t.Errorf("%s: a modest user lost its connection", p.Name)
		}
	}
}

func TestRemovingAUserClosesItsConnections(t *testing.T) {
	t.Parallel()
	edge := startTenants(t).Edges[0]
	kept := say(t, edge.Addr, logins(edge, "acme", tenantSecret)[edge.Addr])
	firstLine(kept)
	conns := map[string]net.Conn{}
	for addr, login := range logins(edge, "globex", tenantSecret) {
		conns[addr] = say(t, addr, login)
		conns[addr].Read(make([]byte, 1))
	}
	eventually(t, "the call has begun", func() bool { return metric(t, edge, "connection_buffer_bytes") >= 16<<10 })
	editUsers(t, edge, "name: globex", "name: initech")
	for addr, conn := range conns {
		if !ends(conn) {
			t.Errorf("the connection to %s stays open", addr)
		}
	}
	if io.WriteString(kept, "PING\r\n"); firstLine(kept) != "+PONG" {
		t.Error("another user lost its connection")
	}
}

func TestAUsersLimitOnConnectionsCoversEveryPort(t *testing.T) {
	t.Parallel()
	edge := startTenants(t).Edges[0]
	editUsers(t, edge, "name: acme,", "name: acme, max_connections: 2,")
	const refusal = "max number of clients reached for this user"
	var held []net.Conn
	eventually(t, "the limit applies", func() bool {
		held = append(held, say(t, edge.Addr, logins(edge, "acme", tenantSecret)[edge.Addr]))
		return firstLine(held[len(held)-1]) == "-ERR "+refusal
	})
	if got := httpAs(t, edge, "acme", `POST /v1/debit {"key":"acme:b","n":1}`); !strings.HasPrefix(got, "503") || !strings.Contains(got, refusal) {
		t.Errorf("HTTP answered %s", got)
	}
	if err := grpcAs(t, edge, "acme", "ann"); !strings.Contains(fmt.Sprint(err), "REFUSED_STREAM") {
		t.Errorf("gRPC answered %v", err)
	}
	wantAudited(t, edge, `event=login_failed user=acme via=grpc FROM detail="`+refusal)
	must(t, respAs(t, edge, "globex", "PING"))
	for _, conn := range held[1:] {
		conn.Close()
	}
	eventually(t, "it has a place again", func() bool { return respAs(t, edge, "acme", "PING") == nil })
}

func TestOneUsersUnfinishedCallsLeaveOthersTheirBuffers(t *testing.T) {
	t.Parallel()
	edge := startTenants(t).Edges[0]
	begin := func(user string, connections, calls int) {
		for range connections {
			frames := []byte(helloGRPC)
			for call := range calls {
				frames = append(frames, callHeaders(2*call+1, [2]string{"authorization", "Bearer " + user + ":" + tenantSecret})...)
			}
			// The answer to a ping shows that all the calls have been read.
			const kindPing, ping = 6, "all read"
			conn := say(t, edge.GRPC, "")
			go conn.Write(append(frames, http2Frame(kindPing, 0, 0, []byte(ping))...))
			var answers []byte
			for chunk := make([]byte, 64<<10); !strings.Contains(string(answers), ping); {
				n, err := conn.Read(chunk)
				must(t, err)
				answers = append(answers, chunk[:n]...)
			}
			if user == "acme" && strings.Contains(string(answers), "short of memory") {
				t.Error("another user's calls were refused")
			}
		}
	}
	begin("globex", 4, 4096)
	begin("globex", 200, 32) // each connection has an allowance, even then
	begin("acme", 1, 1000)
	checkEveryFrontEnd(t, edge)
}
