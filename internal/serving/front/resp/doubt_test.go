package resp

import (
	"net"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/process/poll"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// datings is a backend that reports the earliest at which each TH.ONCE or TH.RESERVE may have come.
type datings struct {
	constant
	earliest chan time.Time
}

type datingSource struct {
	submit.Source
	earliest chan time.Time
}

func (d datings) Open(deliver func(submit.Pack)) submit.Source {
	return datingSource{d.constant.Open(deliver), d.earliest}
}

func (s datingSource) Submit(commands submit.Pack, terms submit.Terms) {
	for _, cmd, rest, ok := commands.Next(); ok; _, cmd, rest, ok = rest.Next() {
		if cmd := command.Command(cmd); cmd.Kind() == command.KindOnce {
			s.earliest <- earliestOf(cmd, terms)
		} else if cmd.MayReserve() {
			s.earliest <- terms.At.Add(-terms.Age - terms.Doubt)
		}
	}
	s.Source.Submit(commands, terms)
}

func earliestOf(cmd command.Command, terms submit.Terms) time.Time {
	const someTime = 1e6 * command.Second
	cmd = slices.Clone(cmd)
	cmd.SetArrival(someTime)
	return terms.At.Add(-terms.Age - time.Duration(someTime-cmd.Arrival()) - cmd.Doubt())
}

// pausable is a server whose loop a test can hold still, as a pause of the process would.
type pausable struct {
	*testing.T
	addr     string
	loop     *poll.Loop
	earliest chan time.Time
}

// The server has one thread. With more, a loop that was held would seem full, and pass its clients to a thread that is not.
func startPausable(t *testing.T) *pausable {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	backend := datings{constant(command.AppendOK(nil)), make(chan time.Time, 1)}
	s, addr := start(t, Config{Backend: backend})
	return &pausable{t, addr, s.config.Loop, backend.earliest}
}

// pause runs f in a turn of the loop, which has just looked at the sockets.
func (p *pausable) pause(f func()) {
	p.loop.Drive(func() (time.Duration, bool) {
		f()
		return 0, false
	})
}

func (p *pausable) greet() *wire {
	w := dial(p, p.addr)
	w.send("PING")
	w.reply()
	return w
}

// The PING behind the try renews the date that the kernel gives both.
func TestATryThatLayThroughAShortPauseIsDatedNoLaterThanItCame(t *testing.T) {
	p := startPausable(t)
	w := p.greet()
	for _, pause := range []time.Duration{3 * time.Millisecond, 20 * time.Millisecond, 70 * time.Millisecond} {
		var cameBy time.Time
		p.pause(func() {
			w.Write([]byte("TH.ONCE id 50 INCR k\r\n"))
			cameBy = time.Now()
			time.Sleep(pause)
			w.Write([]byte("PING\r\n"))
		})
		if late := (<-p.earliest).Sub(cameBy); late > 0 {
			t.Errorf("after a pause of %v it is dated %v too late, and would charge again if its id had ended by then", pause, late)
		}
	}
}

func TestAReserveThatLayThroughAPauseIsDatedNoLaterThanItCame(t *testing.T) {
	p := startPausable(t)
	w := p.greet()
	for _, pause := range []time.Duration{10 * time.Millisecond, 100 * time.Millisecond} {
		var cameBy time.Time
		p.pause(func() {
			w.Write([]byte("TH.RESERVE k h 1 1000\r\n"))
			cameBy = time.Now()
			time.Sleep(pause)
			w.Write([]byte("PING\r\n"))
		})
		if late := (<-p.earliest).Sub(cameBy); late > 0 {
			t.Errorf("after a pause of %v it is dated %v too late", pause, late)
		}
	}
}

// However short the breaks are, each shows that the socket is still empty.
func TestAPipelineOnASilentConnectionInARunOfPauses(t *testing.T) {
	p := startPausable(t)
	w := p.greet()
	var ends []time.Time
	for range 10 {
		p.pause(func() { time.Sleep(10 * time.Millisecond); ends = append(ends, time.Now()) })
	}
	p.pause(func() { // in two packets, since the kernel would date one
		w.Write([]byte("TH.ONCE id 50 INCR k\r\n"))
		w.Write([]byte("PING\r\n"))
	})
	// A doubt is in whole milliseconds.
	if earliest, lastBreak := <-p.earliest, slices.MaxFunc(ends, time.Time.Compare); earliest.Before(lastBreak.Add(-2 * time.Millisecond)) {
		t.Errorf("input that came after the last break is doubted until %v before that", lastBreak.Sub(earliest))
	}
}

// A server without a loop is as on a system whose kernel gives no dates.
func TestATryThatWaitedToBeAcceptedIsDatedNoLaterThanItCame(t *testing.T) {
	for _, loop := range []*poll.Loop{nil, poll.Start()} {
		backend := datings{constant(command.AppendOK(nil)), make(chan time.Time, 1)}
		listener := must(net.Listen("tcp", "127.0.0.1:0"))
		w := dial(t, listener.Addr().String())
		w.send("TH.ONCE id 50 INCR k")
		cameBy := time.Now()
		time.Sleep(20 * time.Millisecond)
		w.send("PING")
		s := NewServer(Config{Backend: backend, Browser: backend, Loop: loop})
		go s.Serve(listener)
		if late := (<-backend.earliest).Sub(cameBy); late > 0 {
			t.Errorf("it is dated %v too late; on a loop: %v", late, loop != nil)
		}
		if s.Close(); loop != nil {
			loop.Close()
		}
	}
}

func TestTimeBehindLongRepliesDoesNotMoveADate(t *testing.T) {
	c := conn{admission: admission{arrivedAt: sinceStart() - time.Second, slowedAt: sinceStart()}, socket: poll.Plain(&net.TCPConn{})}
	once := command.Op{Kind: command.KindAdd, Key: []byte("k"), N: 1}.Append(command.AppendOnce(nil, []byte("id"), 1))
	(&request{conn: &c}).markArrival(once)
	pack, terms := submit.Pack(nil).Append(0, once), c.admission.terms(nil, c.admission.arrivedAt)
	keepArrivals(pack, terms)
	if _, marked, _, _ := pack.Next(); earliestOf(marked, terms).Sub(started) != c.admission.arrivedAt {
		t.Errorf("it is dated %v, and came at %v", earliestOf(marked, terms).Sub(started), c.admission.arrivedAt)
	}
}
