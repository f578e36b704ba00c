package limit

import (
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/process/poll"
)

var storming, quiet = netip.MustParseAddr("127.0.0.1"), netip.MustParseAddr("127.0.0.2")

// nearlyAll is so many halvings that no dial of a test reaches the port by chance.
const nearlyAll = 31

func callFrom(t *testing.T, from netip.Addr, port net.Listener, request string) net.Conn {
	t.Helper()
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: from.AsSlice()}}
	conn, err := dialer.Dial("tcp", port.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	io.WriteString(conn, request)
	return conn
}

func TestADecoyTakesOnlyItsAddressesDialsAndLeavesNothingBehind(t *testing.T) {
	for _, c := range []struct {
		listen string
		from   netip.Addr
	}{{"127.0.0.1:0", storming}, {"[::1]:0", netip.IPv6Loopback()}} {
		t.Run(c.listen, func(t *testing.T) {
			port, err := poll.Listen(c.listen)
			if err != nil {
				t.Skip(err)
			}
			defer port.Close()
			port.(*net.TCPListener).SetDeadline(time.Now().Add(20 * time.Second))
			d := decoy{port: port.(kernelPort)}
			if err := errors.Join(d.renew(), d.steer([]netip.Addr{quiet, netip.MustParseAddr("2001:db8::1")}, nearlyAll)); err != nil {
				t.Fatal(err)
			}
			if callFrom(t, c.from, port, "not listed"); next(t, port) != "not listed" {
				t.Fatal("another got in")
			}
			if err := d.steer([]netip.Addr{quiet, c.from}, nearlyAll); err != nil {
				t.Fatal(err)
			}
			var keptOut []net.Conn
			for range 8 {
				keptOut = append(keptOut, callFrom(t, c.from, port, "listed"))
				if err := d.renew(); err != nil {
					t.Fatal(err)
				}
			}
			d.close()
			for _, conn := range keptOut {
				conn.SetReadDeadline(time.Now().Add(time.Minute))
				if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNRESET) {
					t.Fatalf("a caller who waited on got %v", err)
				}
			}
			if callFrom(t, c.from, port, "afterwards"); next(t, port) != "afterwards" {
				t.Error("a request that was kept out got in late")
			}
			if _, err := net.Listen("tcp", port.Addr().String()); !errors.Is(err, syscall.EADDRINUSE) {
				t.Errorf("another listener got %v", err)
			}
		})
	}
}

// begin has enough guests leave.
func (s *storm) begin(now time.Time, usersGiveUp bool) {
	if usersGiveUp {
		s.strain.GiveUp(now)
	}
	s.noteLeaver(now, quiet)
	for range stormLeavers {
		s.noteLeaver(now, storming)
	}
}

func TestAStormNeedsUsersWhoGiveUpAndEndsWithItsCrowd(t *testing.T) {
	s, now := &newLobby(t, crowd).storm, time.Now()
	// live keeps the server late, as any busy user can. Guests go on leaving, so only a smaller crowd can end the storm.
	live := func(span time.Duration, guests int) {
		for end := now.Add(span); now.Before(end); now = now.Add(stormStep) {
			s.strain.Begin(now, time.Second)
			s.step(now, func() int { return guests })
			s.noteLeaver(now, storming)
		}
	}
	s.begin(now, false)
	if live(time.Second, crowd); s.isOn(now) || s.decoy.listener != nil {
		t.Fatal("strangers have begun one")
	}
	s.begin(now, true)
	if live(3*stormLingers, crowd); s.halvings != mostHalvings || s.decoy.listener == nil || !s.includes(storming) || s.includes(quiet) {
		t.Fatalf("in a crowd it is %+v", s)
	}
	if live(2*stormLingers, 0); s.isOn(now) || s.decoy.listener != nil {
		t.Fatalf("afterwards it is %+v", s)
	}
}

// A proxy that dials for each request keeps the lobby full. Its checks of health connect and leave.
func TestACrowdOfPatientCallersKeepsNoStormGoing(t *testing.T) {
	s, now := &newLobby(t, crowd).storm, time.Now()
	s.begin(now, true)
	for step := range 2 * stormFades / stormStep {
		now = now.Add(stormStep)
		if s.step(now, func() int { return crowd }); step%50 == 0 {
			s.noteLeaver(now, storming)
		}
	}
	if s.isOn(now) || s.decoy.listener != nil {
		t.Errorf("it is %+v", s)
	}
}

func TestWhileTheServerIsLateAStormsGuestsWaitAndOthersGetIn(t *testing.T) {
	l, later := newLobby(t, 4*crowd), time.Now().Add(time.Hour)
	gather(t, l, crowd, "storming")
	callFrom(t, quiet, l, "quiet")
	await(t, "it has connected", func() bool { return queuedAt(l) == crowd+1 })
	l.storm.begin(later, true)
	l.storm.strain.Begin(later, time.Second)
	l.storm.steppedAt = later
	if request := next(t, l); request != "quiet" {
		t.Fatalf("%q got in", request)
	}
	if _, ok := l.next(); ok {
		t.Fatal("one of the storm's got in between two steps")
	}
	l.storm.steppedAt = time.Time{}
	if request := next(t, l); request != "storming" || l.storm.decoy.listener == nil {
		t.Fatalf("at a step %q got in, and the storm is %+v", request, l.storm)
	}
	l.storm.steppedAt = later
	if callFrom(t, quiet, l, "past the decoy"); next(t, l) != "past the decoy" {
		t.Fatal("another got in")
	}
	l.Close()
	if _, err := l.Accept(); !errors.Is(err, net.ErrClosed) || l.storm.decoy.listener != nil {
		t.Errorf("a closed lobby gave %v, and its storm is %+v", err, l.storm)
	}
}

func TestAnotherUserAtAStormsAddressGetsIn(t *testing.T) {
	l := newLobby(t, crowd)
	l.storm.begin(time.Now(), true)
	l.storm.keepOut(time.Now(), nearlyAll)
	knownbug.Expect(t, "K64", "reset", func() error {
		conn := callFrom(t, storming, l, "another user's")
		l.storm.keepOut(time.Now(), 0)
		conn.SetReadDeadline(time.Now().Add(20 * time.Second))
		if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
			return err
		}
		return nil
	})
}
