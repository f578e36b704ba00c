package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyhouse/tallyhouse/test/outside/ledger"
	"github.com/tallyhouse/tallyhouse/test/outside/talk"
)

var timeTrials = []trial{{"whole-life", 10 * time.Millisecond, wholeLife}, {"time-in-order", 50 * time.Millisecond, timeInOrder}}

// TryTimeAt runs many trials of time at one process, also during a lull, until it is told to stop.
func (ld *Load) TryTimeAt(id int) (stop func()) {
	ctx, stop := context.WithCancel(context.Background())
	for i := 0; i < 20 && ld.Timed; i++ {
		ld.clients.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(rand.N(200 * time.Millisecond)) {
				ld.attempt(Pick(timeTrials...), id)
			}
		})
	}
	return stop
}

const shortLife = 400 * time.Millisecond

// births make a key read 60 for a short life. Before and after, it reads something else.
var births = []struct{ setup, write string }{
	{"DEL $", "SET $ 60 PX LIFE"},
	{"DEL $", "TH.ONCE $ 60000 SET $ 60 PX LIFE"},
	{"DEL $", "EVAL redis.call('SET',KEYS[1],60)redis.call('PEXPIRE',KEYS[1],LIFE) 1 $"},
	{"DEL $", "EVAL return(function(t)return(redis.call('SET',KEYS[1],60,'PXAT',t[1]*1000+math.floor(t[2]/1000)+LIFE))end)(redis.call('TIME')) 1 $"},
	{"SET $ 100", "TH.RESERVE $ h 40 LIFE"},
	{"SET $ 100", "TH.ALL RESERVE $ h 40 LIFE TAKE $x 1 5 1000"},
}

// A look is one read of such a key.
type look struct {
	sent, done time.Duration
	alive      bool
}

// wholeLife reads a key at one process all the while that another gives it a short life. However long that write is
// held up, the life begins only when it takes effect. The search of the groups does not see this, since it
// lets a life begin when its request was sent.
func wholeLife(at attempt) {
	birth := Pick(births...)
	if _, clean := at.on(at.b, birth.setup); !clean {
		return
	}
	var looks []look
	var over atomic.Bool
	var reader sync.WaitGroup
	reader.Go(func() {
		for ; !over.Load(); time.Sleep(25 * time.Millisecond) {
			sent := ledger.Now()
			if reply := at.b.Do("GET", at.key); talk.Answered(reply) {
				looks = append(looks, look{sent, ledger.Now(), reply == "60"})
			}
		}
	})
	write := look{sent: ledger.Now()}
	_, written := at.on(at.a, strings.Replace(birth.write, "LIFE", fmt.Sprint(shortLife.Milliseconds()), 1))
	write.done = ledger.Now()
	time.Sleep(shortLife + 2*at.Tolerance)
	over.Store(true)
	if reader.Wait(); written { // one whose replica has failed may keep its old time: see docs/known-issues.md
		at.ledger.Of(19, 22, 115).Expect(fitsOneLife(write, looks, at.Tolerance/2),
			"%q at process %d took from %v to %v, and no life explains the reads at %d: %v", birth.write, at.a.Process, write.sent, write.done, at.b.Process, looks)
	}
}

// fitsOneLife looks for a moment of the write at which a life begins that explains every look, give or take some slack at each end.
func fitsOneLife(write look, looks []look, slack time.Duration) bool {
	for born := write.sent; born <= write.done; born += time.Millisecond {
		if !slices.ContainsFunc(looks, func(l look) bool {
			if l.alive {
				return l.done < born-slack || l.sent > born+shortLife+slack
			}
			return l.sent > born+slack && l.done < born+shortLife-slack
		}) {
			return true
		}
	}
	return false
}

// timeInOrder wants a script's TIME to be no earlier than that of a script on the same key which ran before it, and to lie
// between its request and its reply.
func timeInOrder(at attempt) {
	const script = `local now = redis.call('TIME')
now = now[1] * 1000000 + now[2]
return {now, tonumber(redis.call('GETSET', KEYS[1], string.format('%d', now)) or 0)}`
	InParallel(2, 2, func(i int) {
		conn := []*talk.Conn{at.a, at.b}[i]
		for range 5 {
			sent := time.Now()
			var now, last int64
			if _, err := fmt.Sscanf(conn.Do("EVAL", script, "1", at.key), "[ %d %d ]", &now, &last); err != nil {
				return
			}
			at.ledger.Of(26).Expect(now > last, "a script at process %d saw the time %d, after one on its key saw %d", conn.Process, now, last)
			early, late := sent.Sub(time.UnixMicro(now)), time.Until(time.UnixMicro(now))
			at.ledger.Of(95).Expect(max(early, late) < at.Tolerance, "a script at process %d saw a time %v before its request, and %v after its reply", conn.Process, early, late)
		}
	})
}
