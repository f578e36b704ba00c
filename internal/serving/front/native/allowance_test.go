package native

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit/share"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/native/frame"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/serving/uplink/upstream"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// These tests run on a simulated clock, so their seconds cost nothing.

func serverWith(backend submit.Backend, poolBytes int) *Server {
	return &Server{Backend: backend, Browser: mirror{}, Ready: server.Ready, Buffers: share.NewPool(poolBytes)}
}

// slow answers each command after a delay, always with the same reply.
type slow struct {
	mirror
	delay time.Duration
	reply command.Reply
}

func (s slow) Open(deliver func(submit.Pack)) submit.Source { s.deliver = deliver; return s }

func (s slow) Submit(commands submit.Pack, _ submit.Terms) {
	var replies submit.Pack
	for tag, _, rest, ok := commands.Next(); ok; tag, _, rest, ok = rest.Next() {
		replies = replies.Append(tag, s.reply)
	}
	time.AfterFunc(s.delay, func() { s.deliver(replies) })
}

var fine = command.AppendBulk(nil, []byte("fine"))

func gets(n int) (commands []command.Command) {
	for i := range n {
		commands = append(commands, get(fmt.Sprintf("%030d", i)))
	}
	return commands
}

// longCommand is ten times the least allowance.
func longCommand() command.Command {
	return append(command.AppendGroup(nil, command.KindMulti, 80), bytes.Repeat(get(strings.Repeat("k", 500)), 80)...)
}

// hoard repeats a frame and reads nothing. It returns how much the server took.
func hoard(t *testing.T, s *Server, said []byte) (sent int, served <-chan error) {
	conn, served := serve(t, s, everyone)
	conn.Write(ourHello())
	conn.SetWriteDeadline(time.Now().Add(time.Millisecond))
	for sent < 64<<20 {
		n, err := conn.Write(said)
		if sent += n; errors.Is(err, os.ErrDeadlineExceeded) {
			break
		} else if err != nil {
			t.Fatalf("after %d bytes: %v", sent, err)
		}
	}
	return sent, served
}

func framed(commands ...command.Command) []byte {
	var pack submit.Pack
	for _, cmd := range commands {
		pack = pack.Append(0, cmd)
	}
	return frame.Append(nil, frame.Commands, pack, 0)
}

func TestClientThatNeverReadsIsNotReadAndThenDropped(t *testing.T) {
	for name, said := range map[string][]byte{
		"commands": framed(gets(1000)...),
		"refusals": framed(make([]command.Command, 1000)...),
		"pings":    frame.Append(nil, frame.Ping, nil),
		"scans":    frame.Append(nil, frame.Scan, nil, 1, 0, 1),
	} {
		synctest.Test(t, func(t *testing.T) {
			s := serverWith(mirror{}, 1<<20)
			sent, served := hoard(t, s, said)
			if sent > 256<<10 {
				t.Errorf("%s: the server took %d bytes, and holds their replies", name, sent)
			}
			if err := <-served; !errors.Is(err, frame.ErrSlowPeer) || s.Buffers.Taken() != 0 {
				t.Errorf("%s: Serve returned %v, and kept %d bytes", name, err, s.Buffers.Taken())
			}
		})
	}
}

// timed checks that every command is served, and returns how long that took.
func (l listener) timed(t *testing.T, commands []command.Command) time.Duration {
	start := time.Now()
	for _, reply := range l.exchange(0, commands...) {
		if !bytes.Equal(reply, fine) {
			t.Fatalf("got %v", reply)
		}
	}
	return time.Since(start)
}

func TestHoardersNeitherSlowABusyClientNorShutOutANewOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := serverWith(slow{delay: time.Millisecond, reply: fine}, 4<<20)
		busy, burst := connect(t, s, everyone), gets(2000)
		if took := busy.timed(t, burst); took != time.Millisecond {
			t.Errorf("with memory to spare, a burst took %v", took)
		}
		for range 40 {
			hoard(t, s, framed(burst...))
		}
		if s.Buffers.For(nil).Free() < 0 {
			t.Errorf("the pool is overdrawn by %d", -s.Buffers.For(nil).Free())
		}
		s.Buffers.For(nil).Overdraw(4 << 20) // as RESP clients may

		if took := busy.timed(t, burst); took != time.Millisecond {
			t.Errorf("beside hoarders, the burst took %v", took)
		}
		connect(t, s, everyone).timed(t, burst)
		time.Sleep(2 * timeouts.NativeWrite) // which ends the hoarders
	})
}

func TestAQuietClientGivesItsAllowanceBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := serverWith(slow{delay: time.Millisecond, reply: fine}, 4<<20)
		l := connect(t, s, everyone)
		l.timed(t, gets(2000))
		busy := s.Buffers.Taken()
		for range 10 {
			time.Sleep(time.Second)
			l.Ping()
			<-l.pongs
		}
		if busy == 0 || s.Buffers.Taken() != 0 {
			t.Errorf("it had %d bytes when busy, and has %d now", busy, s.Buffers.Taken())
		}
	})
}

func TestStuckCommandsDoNotHoldUpPings(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, start := connect(t, serverWith(slow{delay: 3 * time.Second, reply: fine}, 0), everyone), time.Now()
		l.conn.Write(frame.Append(framed(gets(1000)...), frame.Ping, nil))
		<-l.pongs
		if _, reply, _, _ := (<-l.replies).Next(); time.Since(start) != timeouts.NativeStuck || !bytes.Equal(reply, replyNoRoom) {
			t.Errorf("the pong came after %v, behind %v", time.Since(start), command.Reply(reply))
		}
	})
}

func TestWhatIsLongNeedsMemory(t *testing.T) {
	long := command.AppendBulk(nil, make([]byte, 10*leastAllowanceBytes))
	for _, c := range []struct {
		command     command.Command
		reply, lack command.Reply
	}{{longCommand(), fine, replyNoRoom}, {get("k"), long, replyTooLong}} {
		for poolBytes, want := range map[int]command.Reply{0: c.lack, 4 << 20: c.reply} {
			synctest.Test(t, func(t *testing.T) {
				l := connect(t, serverWith(slow{reply: c.reply}, poolBytes), everyone)
				// The refusal of the last shows that the server has kept its place.
				got := l.exchange(0, c.command, c.command, nil)
				if !bytes.Equal(got[0], want) || !bytes.Equal(got[1], want) || got[2].Code() != command.CodeErr {
					t.Errorf("with %d bytes to spare, got %.80v; want %.80v", poolBytes, got, want)
				}
			})
		}
	}
}

func TestAClumpOfLongRepliesBorrowsWhatItsUserCanSpare(t *testing.T) {
	const poolBytes = 1 << 20 // for an allowance of 128 KiB
	long := command.AppendBulk(nil, make([]byte, command.MaxValueBytes))
	for count, want := range map[int]command.Reply{8: long, 30: replyTooLong} {
		synctest.Test(t, func(t *testing.T) {
			s := serverWith(slow{reply: long}, poolBytes)
			l := connect(t, s, everyone)
			for i, got := range l.exchange(0, gets(count)...) {
				if !bytes.Equal(got, want) {
					t.Fatalf("reply %d of %d is %.80v", i, count, got)
				}
			}
			synctest.Wait()
			l.exchange(0, nil)
			synctest.Wait() // the server gives back after it has answered
			if taken := s.Buffers.Taken(); taken > poolBytes/allowanceShare*allowanceOverhead {
				t.Errorf("%d bytes are still taken", taken)
			}
		})
	}
}

// BenchmarkExchange is the cost of both ends, for a command in a pack of 200.
func BenchmarkExchange(b *testing.B) {
	port, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		b.Fatal(err)
	}
	defer port.Close()
	go func() {
		conn, _ := port.Accept()
		serverWith(echo{}, 256<<20).Serve(conn, nil, everyone)
	}()
	conn, _ := net.Dial("tcp", port.Addr().String())
	client, _, err := upstream.Open(b.Context(), afterRESP{conn, strings.NewReader("+OK\r\n")}, "", "", frame.Program{})
	if err != nil {
		b.Fatal(err)
	}
	defer client.Close()
	pack, inFlight := submit.Pack(framed(gets(200)...)[frame.HeaderBytes+1:]), make(chan struct{}, 16)
	bytesBack := 0
	go client.Listen(time.Minute, func(replies submit.Pack) {
		for bytesBack += len(replies); bytesBack >= len(pack); bytesBack -= len(pack) {
			<-inFlight
		}
	}, nil)
	for i := 0; i < b.N; i += 200 {
		inFlight <- struct{}{}
		client.Send(pack, 0)
	}
}

type echo struct{ mirror }

func (echo) Open(deliver func(submit.Pack)) submit.Source  { return echo{mirror{deliver}} }
func (e echo) Submit(commands submit.Pack, _ submit.Terms) { e.deliver(commands) }
