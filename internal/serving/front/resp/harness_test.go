package resp

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/glob"
	"github.com/tallyhouse/tallyhouse/internal/process/poll"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/events"
)

// timeout only turns a hang into a failure.
const timeout = 20 * time.Second

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func eventually(t testing.TB, what string, done func() bool) {
	t.Helper()
	for start := time.Now(); !done(); time.Sleep(time.Millisecond) {
		if time.Since(start) > timeout {
			t.Fatal("never happened:", what)
		}
	}
}

// start runs a server, and at the end checks that it accounted for its memory.
func start(t testing.TB, config Config) (s *Server, addr string) {
	if config.Backend == nil {
		config.Backend = constant(command.AppendOK(nil))
	}
	if browser, ok := config.Backend.(submit.Browser); ok {
		config.Browser = browser
	}
	config.Loop = poll.Start()
	t.Cleanup(config.Loop.Close)
	s = NewServer(config)
	listener := poll.Watch(must(net.Listen("tcp", "127.0.0.1:0"))) // before the test can dial
	served := make(chan error)
	go func() { served <- s.Serve(listener) }()
	t.Cleanup(func() {
		s.Close()
		if err := <-served; err != nil {
			t.Error(err)
		}
		eventually(t, "all is given back", func() bool { return s.Stats().BufferBytes == 0 && s.Stats().Connections == 0 })
	})
	return s, listener.Addr().String()
}

// wire is a bare client, which shows replies much as they were sent.
type wire struct {
	net.Conn
	t  testing.TB
	in *bufio.Reader
}

func dial(t testing.TB, addr string) *wire { return wrap(t, must(net.Dial("tcp", addr))) }

func wrap(t testing.TB, conn net.Conn) *wire {
	conn.SetDeadline(time.Now().Add(timeout))
	t.Cleanup(func() { conn.Close() })
	return &wire{conn, t, bufio.NewReader(conn)}
}

// onFakeClock runs a test of short timeouts in a bubble, whose clock no stall of
// the host can move. Its connections are pipes, since a bubble cannot wait for sockets.
func onFakeClock(t *testing.T, config Config, test func(t *testing.T, s *Server, dial func() *wire)) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(-sinceStart()) // a bubble begins years before the process
		config.Browser = constant(nil)
		s := NewServer(config)
		defer s.Close()
		test(t, s, func() *wire {
			near, far := net.Pipe()
			s.entrance.Enter(far, s.admit)
			return wrap(t, near)
		})
	})
}

// send writes inline commands, all at once.
func (w *wire) send(lines ...string) {
	w.t.Helper()
	if _, err := io.WriteString(w, strings.Join(lines, "\r\n")+"\r\n"); err != nil {
		w.t.Fatal(err)
	}
}

// reply gives OK, -ERR text, 7, "text", nil (RESP2), null (RESP3), [array],
// {map}, >[push], or closed.
func (w *wire) reply() string {
	w.t.Helper()
	line, err := w.in.ReadString('\n')
	if errors.Is(err, os.ErrDeadlineExceeded) {
		w.t.Fatal("no reply")
	}
	if err != nil {
		return "closed"
	}
	body := strings.TrimSuffix(line[1:], "\r\n")
	n, _ := strconv.Atoi(body)
	switch line[0] {
	case '+', ':':
		return body
	case '-':
		return "-" + body
	case '_':
		return "null"
	case '$', '=':
		if n < 0 {
			return "nil"
		}
		text := make([]byte, n+2)
		must(io.ReadFull(w.in, text))
		return `"` + strings.TrimSuffix(string(text), "\r\n") + `"`
	case ',':
		return "," + body
	case '*':
		if n < 0 {
			return "nil"
		}
		return "[" + w.elements(n) + "]"
	case '>':
		return ">[" + w.elements(n) + "]"
	case '%':
		return "{" + w.elements(2*n) + "}"
	}
	w.t.Fatalf("not a reply: %q", line)
	return ""
}

func (w *wire) elements(n int) string {
	all := make([]string, n)
	for i := range all {
		all[i] = w.reply()
	}
	return strings.Join(all, " ")
}

// expect reads replies. In what is wanted, … stands for any text.
func (w *wire) expect(replies ...string) {
	w.t.Helper()
	pattern := strings.NewReplacer(`\`, `\\`, "[", `\[`, "*", `\*`, "?", `\?`, "…", "*")
	for i, want := range replies {
		if got := w.reply(); !glob.Match([]byte(pattern.Replace(want)), []byte(got)) {
			w.t.Fatalf("reply %d is %s, want %s", i, got, want)
		}
	}
}

// relay is a script that runs its arguments as a command.
const relay = `"return redis.pcall(unpack(ARGV))"`

// LONG is a string that only a runner shows.
var shorthand = strings.NewReplacer("RELAY", relay, "LONG", strings.Repeat("long", 20))

// play sends a script's lines as one pipeline. Each is "command → reply".
func (w *wire) play(script string) {
	w.t.Helper()
	var sent, wanted []string
	for line := range strings.Lines(strings.TrimSpace(shorthand.Replace(script))) {
		cmd, reply, _ := strings.Cut(line, "→")
		sent, wanted = append(sent, strings.TrimSpace(cmd)), append(wanted, strings.TrimSpace(reply))
	}
	w.send(sent...)
	w.expect(wanted...)
}

// constant is a backend that gives one reply to everything, from inside Submit.
type constant command.Reply

func (constant) OrdersWrites() bool { return true }

func (c constant) Open(deliver func(submit.Pack)) submit.Source {
	var replies submit.Pack
	var reply command.Reply
	return sourceFunc(func(commands submit.Pack) {
		replies = replies[:0]
		for tag, cmd, rest, ok := commands.Next(); ok; tag, cmd, rest, ok = rest.Next() {
			parts := 1
			if reply = reply[:0]; command.Command(cmd).Kind() == command.KindMulti {
				parts = int(cmd[1])
				reply = command.AppendArray(reply, parts)
			}
			for range parts {
				reply = append(reply, c...)
			}
			replies = replies.Append(tag, reply)
		}
		deliver(replies)
	})
}

func (constant) Scan(context.Context, uint64, int) (uint64, [][]byte, error)     { return 0, nil, nil }
func (constant) List(context.Context, command.Listing) (uint64, [][]byte, error) { return 0, nil, nil }
func (constant) Keys(context.Context) (int64, error)                             { return 0, errors.New("catching up") }

func (constant) Events(context.Context, events.Query) (events.Page, error) {
	return events.Page{}, errors.New("catching up")
}
func (constant) KnowsTime() bool { return true }

func (constant) Now() time.Time { return time.Unix(1700000000, 5000) }

type sourceFunc func(submit.Pack)

func (f sourceFunc) Submit(commands submit.Pack, _ submit.Terms) { f(commands) }
func (sourceFunc) Overloaded(time.Duration) bool                 { return false }
func (sourceFunc) Close()                                        {}

// manual is a backend whose commands the test answers by hand.
type manual struct {
	ordersWrites bool
	mu           sync.Mutex
	received     []question
}

type question struct {
	op command.Op
	// text is "kind key", or several of those joined by "+" for a transaction,
	// whose ops answer n, n+1 and so on.
	text   string
	answer func(n int64)
}

func (m *manual) OrdersWrites() bool { return m.ordersWrites }

func (m *manual) Open(deliver func(submit.Pack)) submit.Source {
	return sourceFunc(func(commands submit.Pack) {
		m.mu.Lock()
		defer m.mu.Unlock()
		for tag, cmd, rest, ok := append(submit.Pack{}, commands...).Next(); ok; tag, cmd, rest, ok = rest.Next() {
			op, _ := command.Command(cmd).Op()
			var texts []string
			for op := range command.Command(cmd).Ops() {
				texts = append(texts, op.Kind.String()+" "+string(op.Key))
			}
			m.received = append(m.received, question{op, strings.Join(texts, "+"), func(n int64) {
				var reply command.Reply
				if len(texts) > 1 {
					reply = command.AppendArray(nil, len(texts))
				}
				for i := range texts {
					reply = command.AppendInt(reply, n+int64(i))
				}
				deliver(submit.Pack{}.Append(tag, reply))
			}})
		}
	})
}

// take waits for the next commands, given as "kind key", and allows no others.
func (m *manual) take(t *testing.T, want ...string) (taken []question) {
	t.Helper()
	eventually(t, "the backend gets "+strings.Join(want, ", "), func() bool {
		m.mu.Lock()
		defer m.mu.Unlock()
		taken, m.received = append(taken, m.received...), nil
		return len(taken) >= len(want)
	})
	for i, r := range taken {
		if got := r.text; i >= len(want) || got != want[i] {
			t.Fatalf("command %d is %s, want %q", i, got, want)
		}
	}
	return taken
}
