package native

import (
	"context"
	"sync"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/native/frame"
)

// idlePingsOfOneWhoKnows is how many pings in a row, with no command between them, show that a client has heard
// "not ready". Two can leave before any answer is back: one that is due, and one that goes ahead of a pack with an id.
const idlePingsOfOneWhoKnows = 3

// clients is a set of *serverConn, each past its hello.
type clients struct{ set sync.Map }

func (all *clients) add(c *serverConn) (remove func()) {
	all.set.Store(c, nil)
	return func() { all.set.Delete(c) }
}

// unaware yields the clients that may still send commands.
func (all *clients) unaware(yield func(*serverConn) bool) {
	all.set.Range(func(key, _ any) bool {
		c := key.(*serverConn)
		return c.idlePings.Load() >= idlePingsOfOneWhoKnows || yield(c)
	})
}

// Leave tells every client that this server is not ready, and waits until they have stopped sending commands.
// Ready must already report false. A process calls it before it ends: a client cannot know whether a command ran if
// the connection closes before its reply, so it could then pass on no other server's refusal of that command.
func (s *Server) Leave(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, timeouts.NativeLeave)
	defer cancel()
	told := map[*serverConn]bool{}
	for waiting := true; waiting && ctx.Err() == nil; {
		waiting = false
		for c := range s.clients.unaware {
			if !told[c] {
				// The zeros are "not ready", and the cluster and the room that a client need not be told again.
				c.out.Send(frame.Pong, c.pongTail(), 0, uint64(s.Browser.Now().UnixMicro()), 0, 0)
			}
			told[c], waiting = true, true
		}
		if waiting {
			time.Sleep(timeouts.FirstPing)
		}
	}
}
