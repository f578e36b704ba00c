package poll

import (
	"bytes"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// Light requests are served on the loop, those after a few slow ones on their set's thread, and an Aside
// on a goroutine of its own. The test shows nothing without moves, and a busy host makes
// light requests slow too. So each client goes on until its connection has moved often enough.
func TestBytesKeepTheirOrderWhileAConnectionMoves(t *testing.T) {
	const rounds, leastMoves, stepAside, slow = 300, 10, '!', '~'
	l := Start()
	defer l.Close()
	var all sync.WaitGroup
	for seed := range uint64(8) {
		c, client := connect(t, l)
		var movedEnough atomic.Bool
		all.Go(func() {
			arrivals, last, buffer := map[place]int{}, onLoop, make([]byte, 4<<10)
			note := func() {
				if now := c.link.(*task).place; now != last {
					arrivals[now], last = arrivals[now]+1, now
					movedEnough.Store(min(arrivals[onLoop], arrivals[away], arrivals[alone]) >= leastMoves)
				}
			}
			c.Run(func() {
				for n, err := c.Read(buffer); err == nil; n, err = c.Read(buffer) {
					if note(); bytes.IndexByte(buffer[:n], stepAside) >= 0 {
						c.Aside(note)
					}
					if buffer[0] == slow {
						time.Sleep(2 * slice)
					}
					c.Write(buffer[:n])
				}
			})
			if !movedEnough.Load() {
				t.Errorf("it moved %d times to the loop, %d away and %d aside", arrivals[onLoop], arrivals[away], arrivals[alone])
			}
		})
		all.Go(func() {
			defer client.Close()
			random := rand.New(rand.NewPCG(seed, 0))
			for round, quiet := 0, 0; round-quiet < rounds || round < 50*rounds && !movedEnough.Load(); round++ {
				sent := make([]byte, []int{8, 8, 8, 8, 1000, 48 << 10}[random.IntN(6)])
				if now()%(10*meterPeriod) > 2*meterPeriod { // all are quiet together, so that the sets come back
					sent, quiet = sent[:8], quiet+1
					time.Sleep(2 * time.Millisecond)
				}
				for i := range sent {
					sent[i] = byte('a' + random.IntN(26))
				}
				if len(sent) > 1000 {
					for i := 0; i < len(sent); i += 2 {
						sent[i] = slow
					}
				}
				if random.IntN(10) == 0 {
					sent[random.IntN(len(sent))] = stepAside
				}
				client.SetDeadline(time.Now().Add(timeout))
				cut, got := random.IntN(len(sent)), make([]byte, len(sent))
				client.Write(sent[:cut])
				client.Write(sent[cut:])
				if _, err := io.ReadFull(client, got); err != nil || !bytes.Equal(got, sent) {
					t.Errorf("round %d came back changed, or not at all: %v", round, err)
					return
				}
			}
		})
	}
	all.Wait()
}
