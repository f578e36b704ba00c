package resp

import (
	"fmt"
	"net"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/process/poll"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit/share"
)

// wantListed sends a CLIENT LIST, and compares the ids in its reply.
func (w *wire) wantListed(filter, want string) {
	w.t.Helper()
	w.send("CLIENT LIST " + filter)
	reply := w.reply()
	if got := strings.Join(regexp.MustCompile(`id=\d+`).FindAllString(reply, -1), " "); strings.ReplaceAll(got, "id=", "") != want || reply[0] == '-' {
		w.t.Errorf("CLIENT LIST %s: want the ids %q, got %.500s", filter, want, reply)
	}
}

func TestAnAdminListsAndKillsAnybody(t *testing.T) {
	g := startGuarded(t, Config{}) // has made connection 1
	admin, first, second, viewer, stranger := g.login("default"), g.login("gateway"), g.login("gateway"), g.login("viewer"), dial(t, g.addr)
	stranger.play("PING → -NOAUTH…")
	first.play("CLIENT SETNAME first → OK\nSELECT 2 → OK")

	admin.play(fmt.Sprintf(`CLIENT LIST ID 3 → "id=3 addr=%v laddr=%s name=first db=2 user=gateway resp=2 age=… flags=N idle=… tot-mem=…`, first.LocalAddr(), g.addr))
	for filter, want := range map[string]string{
		"": "1 2 3 4 5 6", "TYPE normal": "1 2 3 4 5 6", "TYPE pubsub": "", "ID 5 3 99": "3 5", "ID 3 5 USER viewer": "5",
		"USER gateway": "3 4", `USER ""`: "", "SKIPME yes AFTER 1": "3 4 5 6", "MAXAGE 3600": "", "ADDR nonsense": "",
		"ADDR " + viewer.LocalAddr().String(): "5", "LADDR " + g.addr + " AFTER 4": "5 6", "LADDR 127.0.0.1:1": "",
	} {
		admin.wantListed(filter, want)
	}
	admin.play(`
		CLIENT KILL                     → -ERR unknown subcommand…
		CLIENT KILL ID 0                → -ERR client-id should be greater than 0
		CLIENT KILL ID 3 USER           → -ERR syntax error
		CLIENT KILL TYPE odd            → -ERR Unknown client type 'odd'
		CLIENT KILL SKIPME maybe        → -ERR syntax error
		CLIENT KILL 127.0.0.1:1         → -ERR No such client
		CLIENT KILL ID 2                → 0
		CLIENT KILL USER gateway        → 2
		CLIENT KILL USER gateway        → 0
		CLIENT KILL ` + stranger.LocalAddr().String() + ` → OK
		CLIENT KILL ID 2 SKIPME no      → 1`)
	for _, w := range []*wire{admin, first, second, stranger} {
		w.expect("closed")
	}
	viewer.play("PING → PONG")
}

func TestOthersListAndKillOnlyTheirOwn(t *testing.T) {
	g := startGuarded(t, Config{})
	// An admin of some keys is no admin of connections.
	manager, twin, viewer := g.login("manager"), g.login("manager"), g.login("viewer")
	manager.wantListed("", "2 3")
	manager.wantListed("ID 1 4", "")
	manager.play(`
		CLIENT LIST USER viewer                         → -NOPERM…
		CLIENT KILL USER viewer                         → -NOPERM…
		CLIENT KILL USER nobody                         → -NOPERM…
		CLIENT KILL ID 4                                → 0
		CLIENT KILL ` + viewer.LocalAddr().String() + ` → -ERR No such client
		CLIENT KILL TYPE normal                         → 1`)
	twin.expect("closed")
	viewer.play("PING → PONG")
}

func TestAnAdminCanKillWhileOtherCommandsHoldTheirTurns(t *testing.T) {
	browsing := share.NewTurns(1)
	g := startGuarded(t, Config{Browsing: browsing})
	for _, turns := range []*share.Turns{browsing, g.server.answering} {
		turns.Take("viewer", nil)
		defer turns.Release()
	}
	viewer := g.login("viewer")
	g.login("default").play("CLIENT KILL USER viewer → 1")
	viewer.expect("closed")
}

// addPhantoms adds connections that have no socket, since a process may open only so many.
func addPhantoms(t testing.TB, s *Server, n int) {
	near, far := net.Pipe()
	socket := poll.Plain(near)
	s.mu.Lock()
	defer s.mu.Unlock()
	var added []*conn
	for range n {
		c := newConn(s, socket, nil, s.count.accepted.Add(1))
		s.conns[c], added = struct{}{}, append(added, c)
	}
	t.Cleanup(func() {
		far.Close()
		s.mu.Lock()
		defer s.mu.Unlock()
		for _, c := range added {
			delete(s.conns, c)
		}
	})
}

func TestACrowdIsListedAPageAtATime(t *testing.T) {
	const size = 40_000
	s, addr := start(t, Config{})
	addPhantoms(t, s, size-1)
	w := dial(t, addr)
	for after := 0; after < size; after += 13 * maxListedClients {
		w.send(fmt.Sprint("CLIENT LIST AFTER ", after))
		lines := strings.Split(strings.Trim(w.reply(), "\"\n"), "\n")
		if len(lines) != maxListedClients {
			t.Fatalf("%d lines after %d", len(lines), after)
		}
		for i, line := range lines {
			want := ""
			if left := size - after - maxListedClients; i == len(lines)-1 && left > 0 {
				want = fmt.Sprint(left)
			}
			if _, more, _ := strings.Cut(line, " more="); more != want || !strings.HasPrefix(line, fmt.Sprintf("id=%d ", after+i+1)) {
				t.Fatalf("line %d after %d is %s", i, after, line)
			}
		}
	}
}

func BenchmarkListingACrowd(b *testing.B) {
	s, addr := start(b, Config{})
	addPhantoms(b, s, 40_000)
	w := dial(b, addr)
	w.SetDeadline(time.Time{})
	for b.Loop() {
		w.send("CLIENT LIST")
		w.reply()
	}
}
