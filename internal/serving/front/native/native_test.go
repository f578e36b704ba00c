package native

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/process/auth"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit/share"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/native/frame"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/serving/uplink/upstream"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/events"
)

var (
	clock    = time.Date(2031, 5, 1, 0, 0, 0, 0, time.UTC)
	everyone = (*auth.Users)(nil).Anonymous()
)

// mirror is a backend that answers a command with itself and its timeout. It
// panics on an invalid one, as a real backend might.
type mirror struct{ deliver func(submit.Pack) }

func (mirror) Open(deliver func(submit.Pack)) submit.Source                    { return mirror{deliver} }
func (mirror) OrdersWrites() bool                                              { return false }
func (mirror) Overloaded(time.Duration) bool                                   { return false }
func (mirror) Close()                                                          {}
func (mirror) KnowsTime() bool                                                 { return true }
func (mirror) Now() time.Time                                                  { return clock }
func (mirror) List(context.Context, command.Listing) (uint64, [][]byte, error) { return 0, nil, nil }
func (mirror) Keys(context.Context) (int64, error)                             { return 0, errors.New("cannot count") }

func (mirror) Events(context.Context, events.Query) (events.Page, error) {
	return events.Page{}, errors.New("no events")
}

func (mirror) Scan(_ context.Context, cursor uint64, count int) (uint64, [][]byte, error) {
	return cursor + uint64(count), [][]byte{[]byte("a:1"), []byte("b:1")}, nil
}

func (m mirror) Submit(commands submit.Pack, terms submit.Terms) {
	var replies submit.Pack
	for tag, cmd, rest, ok := commands.Next(); ok; tag, cmd, rest, ok = rest.Next() {
		if err := command.Command(cmd).Validate(); err != nil {
			panic(err)
		}
		replies = replies.Append(tag, mirrored(cmd, terms.Timeout))
	}
	m.deliver(replies)
}

func mirrored(cmd []byte, timeout time.Duration) command.Reply {
	return command.AppendBulk(nil, fmt.Appendf(nil, "%s%v", cmd, timeout))
}

var server = &Server{Backend: mirror{}, Browser: mirror{}, Ready: func() bool { return true }, Buffers: share.NewPool(256 << 20)}

// serve returns the client's end of a connection that is past TH.NATIVE, and
// what Serve returns.
func serve(t *testing.T, server *Server, user *auth.User) (net.Conn, <-chan error) {
	near, far := net.Pipe()
	t.Cleanup(func() { near.Close() })
	served := make(chan error, 1)
	go func() { served <- server.Serve(far, nil, user) }()
	return near, served
}

// afterRESP plays the RESP front end, which says OK to TH.NATIVE.
type afterRESP struct {
	net.Conn
	ok io.Reader
}

func (c afterRESP) Read(b []byte) (int, error) { return io.MultiReader(c.ok, c.Conn).Read(b) }

func (c afterRESP) Write(b []byte) (int, error) {
	if _, after, found := bytes.Cut(b, []byte("TH.NATIVE\r\n")); found {
		if len(after) > 0 {
			c.Conn.Write(after)
		}
		return len(b), nil
	}
	return c.Conn.Write(b)
}

type listener struct {
	*upstream.Client
	conn    net.Conn
	replies chan submit.Pack
	pongs   chan upstream.Pong
	ended   chan error
}

func connect(t *testing.T, server *Server, user *auth.User) listener {
	conn, _ := serve(t, server, user)
	client, pong, err := upstream.Open(t.Context(), afterRESP{conn, strings.NewReader("+OK\r\n")}, "", "", frame.Program{})
	if err != nil || !pong.Ready || !pong.Clock.Equal(clock) {
		t.Fatalf("handshake: %+v, %v", pong, err)
	}
	l := listener{client, conn, make(chan submit.Pack, 1000), make(chan upstream.Pong, 10), make(chan error, 1)}
	go func() {
		l.ended <- client.Listen(time.Minute,
			func(replies submit.Pack) { l.replies <- bytes.Clone(replies) },
			func(pong upstream.Pong) { l.pongs <- pong })
	}()
	return l
}

// exchange returns the replies in the order of their commands.
func (l listener) exchange(timeout time.Duration, commands ...command.Command) []command.Reply {
	var pack submit.Pack
	for i, cmd := range commands {
		pack = pack.Append(uint64(i), cmd)
	}
	l.Send(pack, timeout)
	replies := make([]command.Reply, len(commands))
	for due := len(commands); due > 0; {
		for tag, reply, rest, ok := (<-l.replies).Next(); ok; tag, reply, rest, ok = rest.Next() {
			replies[tag] = reply
			due--
		}
	}
	return replies
}

func get(key string) command.Command {
	return command.Op{Kind: command.KindGet, Key: []byte(key)}.Append(nil)
}

func TestPackLargerThanAFrameCrossesWhole(t *testing.T) {
	var commands []command.Command
	for i := range frame.MaxPayloadBytes/500 + 1 {
		commands = append(commands, get(fmt.Sprintf("%0500d", i)))
	}
	for i, reply := range connect(t, server, everyone).exchange(7*time.Millisecond, commands...) {
		if !bytes.Equal(reply, mirrored(commands[i], 7*time.Millisecond)) {
			t.Fatalf("command %d got %v", i, reply)
		}
	}
}

func TestPingIsAnswered(t *testing.T) {
	l := connect(t, server, everyone)
	l.Ping()
	if pong := <-l.pongs; !pong.Ready || !pong.Clock.Equal(clock) {
		t.Errorf("got %+v", pong)
	}
}

func TestEveryCommandAndKeyIsVetted(t *testing.T) {
	path := filepath.Join(t.TempDir(), "users")
	write := func(secret string) {
		text := fmt.Sprintf("users: [{name: ann, role: read, prefixes: ['a:'], secret_sha256: ['%x']}]", sha256.Sum256([]byte(secret)))
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	write("first-secret-of-ann")
	users, err := auth.LoadUsers(path)
	if err != nil {
		t.Fatal(err)
	}
	ann, _ := users.Authenticate("ann", "first-secret-of-ann")
	l := connect(t, server, ann)

	del := command.Op{Kind: command.KindDel, Key: []byte("a:1")}.Append(nil)
	replies := l.exchange(0, get("a:1"), get("b:1"), get(""), nil, del, command.AppendNumbered(nil, del, command.SessionID{}, 1, 0))
	for i, want := range []command.Code{0, command.CodeNoPerm, command.CodeErr, command.CodeErr, command.CodeNoPerm, command.CodeNoPerm} {
		if replies[i].Code() != want {
			t.Errorf("command %d got %v; want code %d", i, replies[i], want)
		}
	}
	if next, keys, err := l.Scan(t.Context(), 5, 1e9); next != 5+maxScanCount || fmt.Sprintf("%s", keys) != "[a:1]" {
		t.Errorf("scan: %d, %s, %v", next, keys, err)
	}

	write("second-secret-of-ann")
	if err := users.Reload(); err != nil {
		t.Fatal(err)
	}
	l.Ping()
	if err := <-l.ended; !strings.Contains(err.Error(), errRevoked.Error()) {
		t.Errorf("after its secret was withdrawn, the connection ended with %v", err)
	}
}

func TestBrowsingReportsFailures(t *testing.T) {
	l := connect(t, server, everyone)
	if _, err := l.Keys(t.Context()); err == nil || err.Error() != "cannot count" {
		t.Errorf("got %v", err)
	}
	l.Close()
	if _, _, err := l.Scan(t.Context(), 0, 1); err == nil {
		t.Error("a scan on a closed connection succeeded")
	}
}

func TestBrokenRulesGetAGoodbye(t *testing.T) {
	hello := slices.Clip(ourHello())
	for name, input := range map[string][]byte{
		"no hello":     frame.Append(nil, frame.Ping, nil),
		"old version":  frame.Append(nil, frame.Hello, nil, 0),
		"unknown kind": frame.Append(hello, 99, nil),
		"torn pack":    frame.Append(hello, frame.Commands, []byte{1, 9, 1}, 0),
		"huge frame":   append(hello, 0xff, 0xff, 0xff, 0xff, byte(frame.Commands)),
	} {
		conn, served := serve(t, server, everyone)
		conn.Write(input)
		var last frame.Kind
		for frames := frame.NewReader(conn); ; {
			k, _, err := frames.Next()
			if err != nil {
				break
			}
			last = k
		}
		if err := <-served; last != frame.Goodbye || err == nil {
			t.Errorf("%s: the last frame was of kind %d, and Serve returned %v", name, last, err)
		}
	}
}

func TestNewerClientIsOfferedOurVersion(t *testing.T) {
	conn, _ := serve(t, server, everyone)
	conn.Write(frame.Append(nil, frame.Hello, append(frame.Program{Instance: 1}.Encode(), "more to come"...), frame.Version+1))
	if k, payload, err := frame.NewReader(conn).Next(); err != nil || k != frame.Hello || payload[0] != frame.Version {
		t.Errorf("got frame %d, %x, %v", k, payload, err)
	}
}

// termsSeen is a backend that passes on the terms of each submission.
type termsSeen struct {
	mirror
	terms chan submit.Terms
}

func (b termsSeen) Open(func(submit.Pack)) submit.Source     { return b }
func (b termsSeen) Submit(_ submit.Pack, terms submit.Terms) { b.terms <- terms }

func TestAPacksDateReachesTheBackend(t *testing.T) {
	backend := termsSeen{terms: make(chan submit.Terms, 1)}
	l := connect(t, &Server{Backend: backend, Browser: mirror{}, Ready: server.Ready, Buffers: server.Buffers}, everyone)
	for _, want := range []submit.Terms{{Date: 7}, {}, {Date: 8, For: 9}, {For: 9}} {
		l.SendFor(want.For, want.Date, submit.Pack(nil).Append(1, get("k")), time.Second)
		if got := <-backend.terms; got.Date != want.Date || got.For != want.For || got.Timeout != time.Second {
			t.Errorf("got %+v; want %+v", got, want)
		}
	}
}

func ourHello() []byte {
	return frame.Append(nil, frame.Hello, frame.Program{Instance: 1}.Encode(), frame.Version)
}

// reporting is a mirror whose commands have all queued for 7 ms.
type reporting struct{ mirror }

func (reporting) Open(deliver func(submit.Pack)) submit.Source { return reporting{mirror{deliver}} }
func (reporting) Queued() time.Duration                        { return 7 * time.Millisecond }

func TestOnlyAClientThatCanReadItHearsHowLongCommandsHaveQueued(t *testing.T) {
	reports := &Server{Backend: reporting{}, Browser: mirror{}, Ready: server.Ready, Buffers: server.Buffers}
	for backend, want := range map[*Server]time.Duration{reports: 7 * time.Millisecond, server: admit.Untold} {
		l := connect(t, backend, everyone)
		if l.exchange(time.Second, get("k")); l.Queued() != want {
			t.Errorf("it heard %v; want %v", l.Queued(), want)
		}
	}
	conn, _ := serve(t, reports, everyone)
	hello := frame.Append(nil, frame.Hello, frame.Program{Instance: 1}.Encode(), frame.OldestVersion)
	go conn.Write(frame.Append(hello, frame.Commands, submit.Pack(nil).Append(1, get("k")), 0))
	frames := frame.NewReader(conn)
	for _, want := range []frame.Kind{frame.Hello, frame.Replies} {
		if k, _, err := frames.Next(); k != want {
			t.Fatalf("a client of 0.3 got frame %d, %v; want %d", k, err, want)
		}
	}
}
