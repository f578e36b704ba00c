package share

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
)

func TestPartiesRotateHoweverLongTheirQueues(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns, giveUp := NewTurns(1), make(chan struct{})
		turns.Take("first", nil)
		var served strings.Builder
		for _, party := range strings.Split("aaaaaxxbbc", "") {
			timeout := map[string]chan struct{}{"x": giveUp}[party]
			go func() {
				if turns.Take(party, timeout) {
					served.WriteString(party)
					turns.Release()
				}
			}()
			synctest.Wait()
		}
		close(giveUp)
		synctest.Wait()
		turns.Release()
		synctest.Wait()
		if served.String() != "abcabaaa" || turns.free != 1 || len(turns.queues) > 0 {
			t.Errorf("served %s, leaving %d turns and %d queues", served.String(), turns.free, len(turns.queues))
		}
	})
}

// Or a flood that hangs up at once would leave a queue without end.
func TestAnEvictedStrangerStopsWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := NewRoom(0, 1)
		r.processors.strangers = NewTurns(0)
		waiting := arrive(r, "192.0.2.1")
		waiting.Hold(1)
		go arrive(r, "192.0.2.1").Hold(1)
		if waiting.BeginTurn() {
			t.Error("it got a turn")
		}
	})
}

func TestABacklogOfStrangersWhoGaveUpDoesNotDelayTheirNextTry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const step = 100 * time.Millisecond
		r := NewRoom(0, 0)
		logIn := func() {
			g := arrive(r, "192.0.2.1")
			g.BeginTurn()
			time.Sleep(step)
			g.EndTurn()
		}
		for range 100 * r.processors.strangers.free {
			go logIn()
		}
		time.Sleep(3 * time.Second)
		began := time.Now()
		if logIn(); time.Since(began) > 2*step {
			t.Errorf("a fresh try took %v", time.Since(began))
		}
		time.Sleep(100 * step)
	})
}

func TestACrowdLogsInOneAfterAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const crowd, steps, step = 100, 4, time.Millisecond
		r := NewRoom(0, crowd)
		r.processors.strangers = NewTurns(1)
		var done atomic.Int64
		for range crowd {
			go func() {
				g := arrive(r, "192.0.2.1")
				for range steps {
					g.BeginTurn()
					time.Sleep(step)
					g.EndTurn()
				}
				done.Add(1)
			}()
		}
		if time.Sleep(crowd * steps * step / 2); done.Load() < crowd/2-5 {
			t.Errorf("after half of the work, %d of %d are in", done.Load(), crowd)
		}
		time.Sleep(crowd * steps * step)
	})
}

// loginInAFlood returns how long a handshake takes, beside one from each of 2,000 other addresses.
func loginInAFlood(t *testing.T, cameBefore bool) (took time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		r := NewRoom(10, 10)
		r.processors.strangers = NewTurns(1)
		shakeHands := func(ip string) {
			g := arrive(r, ip)
			g.BeginTurn()
			time.Sleep(time.Millisecond)
			g.EndTurn()
		}
		if cameBefore {
			earlier := arrive(r, "192.0.2.1")
			if err := earlier.Trust(someUsers(t)[0], 0); err != nil {
				t.Fatal(err)
			}
			earlier.Close()
		}
		for i := range 2000 {
			go shakeHands(fmt.Sprintf("10.0.%d.%d", i/250, i%250))
		}
		synctest.Wait()
		began := time.Now()
		shakeHands("192.0.2.1")
		took = time.Since(began)
		time.Sleep(time.Minute)
	})
	return took
}

func TestAFloodOfHandshakesDoesNotDelayAFamiliarAddress(t *testing.T) {
	if took := loginInAFlood(t, true); took > 5*time.Millisecond {
		t.Errorf("its handshake took %v", took)
	}
}

func TestAFloodOfHandshakesDoesNotDelayANewAddress(t *testing.T) {
	knownbug.Expect(t, "A17", `took [12]\.?\d*s`, func() error {
		if took := loginInAFlood(t, false); took > time.Second {
			return fmt.Errorf("its handshake took %v", took)
		}
		return nil
	})
}
