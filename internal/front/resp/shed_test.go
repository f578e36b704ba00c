package resp

import (
	"fmt"
	"math"
	"sync/atomic"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/call"
	"github.com/tallyhouse/tallyhouse/internal/quota"
)

// crowded is an overloaded backend, with room for one command of each read.
type crowded struct {
	constant
	refused atomic.Int64
}

type crowdedPort struct {
	call.Port
	*crowded
}

func (c *crowded) Open(deliver func(call.Pack)) call.Port {
	return crowdedPort{c.constant.Open(deliver), c}
}

func (crowdedPort) Full(int)               {}
func (crowdedPort) Room() int              { return 1 }
func (p crowdedPort) Refused(commands int) { p.refused.Add(int64(commands)) }

func TestWhatABackendHasNoRoomForIsRefusedInItsPlace(t *testing.T) {
	backend := &crowded{constant: constant(quota.AppendInt(nil, 7))}
	_, addr := start(t, Config{Backend: backend})
	w := dial(t, addr)
	w.play("INCR opens-the-port → 7")
	w.play(`
		INCR a → 7
		INCR b → -TRYAGAIN …
		PING   → PONG
		MULTI  → OK
		INCR c → QUEUED
		INCR d → QUEUED
		EXEC   → [7 7]
		INCR e → -TRYAGAIN …`)
	w.play("INCR f → 7")
	if n := backend.refused.Load(); n != 2 {
		t.Errorf("the backend heard of %d refusals", n)
	}
}

// watched is a backend that answers only when told to, and hears of starvation.
type watched struct {
	manual
	starved, overloaded atomic.Bool
}

type watchedPort struct {
	call.Port
	*watched
}

func (b *watched) Open(deliver func(call.Pack)) call.Port {
	return watchedPort{b.manual.Open(deliver), b}
}

func (watchedPort) Full(int)    {}
func (watchedPort) Refused(int) {}
func (p watchedPort) Starved()  { p.starved.Store(true) }

func (p watchedPort) Room() int {
	if p.overloaded.Load() {
		return 1000
	}
	return math.MaxInt
}

func TestAStarvedPipelineSaysSoAndSubmitsNothingUnderOverload(t *testing.T) {
	backend := &watched{}
	s, addr := start(t, Config{Backend: backend, Limits: Limits{MaxBufferBytes: 1}})
	var commands []string
	for i := range 300 {
		commands = append(commands, fmt.Sprint("GET k", i))
	}
	dial(t, addr).send(commands...)
	eventually(t, "the backend hears of it", backend.starved.Load)

	c := s.connections()[0]
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.drawRation(); c.ration.room != math.MaxInt {
		t.Errorf("without overload the ration is %d", c.ration.room)
	}
	backend.overloaded.Store(true)
	if c.drawRation(); c.ration.room != 0 {
		t.Errorf("under overload the ration is %d", c.ration.room)
	}
}
