package limit

import (
	"errors"
	"net"
	"syscall"
	"testing"
	"time"
)

func TestInAStormACrowdShutsThePortUntilItHasGotIn(t *testing.T) {
	l := newLobby(t, firstWidth)
	gather(t, l, firstWidth, "waiting")
	l.shutter.stormAt = time.Now().Add(time.Hour)
	for range firstWidth {
		if request := next(t, l); request != "waiting" {
			t.Fatalf("%q got in", request)
		}
	}
	if _, err := net.Dial("tcp", l.Addr().String()); !errors.Is(err, syscall.ECONNREFUSED) {
		t.Errorf("a dial got %v", err)
	}
	if _, err := net.Listen("tcp", l.Addr().String()); !errors.Is(err, syscall.EADDRINUSE) {
		t.Errorf("another listener got %v", err)
	}

	accepted := make(chan error)
	go func() {
		conn, err := l.Accept()
		if accepted <- err; err == nil {
			conn.Close()
		}
	}()
	await(t, "the port is open again", func() bool {
		conn, err := net.Dial("tcp", l.Addr().String())
		return err == nil && conn.Close() == nil
	})
	if err := <-accepted; err != nil {
		t.Error(err)
	}
}

func TestOnlyAStormOfUsersShutsThePortAndNotForGood(t *testing.T) {
	var givenUpAt time.Time
	s, now := shutter{port: newDoor(t).kernelPort, lastGivenUp: func() time.Time { return givenUpAt }}, time.Now()
	// live returns for how much of a minute an endless crowd has the port shut.
	live := func(losses int, ofUsers bool) (shut time.Duration) {
		for end := now.Add(time.Minute); now.Before(end); {
			if ofUsers {
				givenUpAt = now
			}
			s.count(now, losses)
			if _, isLimited := s.width(now); isLimited {
				s.shut(now)
				shut += stormSpan
			}
			now = now.Add(stormSpan)
			if err := s.open(now); err != nil {
				t.Fatal(err)
			}
		}
		return shut
	}
	if shut := live(100*stormLosses, false) + live(0, false) + live(stormLosses/4, true); shut > 0 {
		t.Errorf("strangers, or a few users, shut it for %v", shut)
	}
	if shut := live(stormLosses, true); shut < time.Minute/2 || shut > time.Minute/2+shutAllowance {
		t.Errorf("a storm shut it for %v", shut)
	}
	if shut := live(0, true); shut > shutAllowance {
		t.Errorf("afterwards it was shut for %v", shut)
	}
}
