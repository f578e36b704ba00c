package peer

import (
	"encoding/binary"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/process/poll"
)

func TestFramesKeepTheirOrderWhileTheLinksLeaveTheLoopAndReturn(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(8))
	loop := poll.Start()
	t.Cleanup(loop.Close)
	var ended atomic.Bool
	defer ended.Store(true)
	go loop.Drive(func() (time.Duration, bool) {
		time.Sleep(time.Millisecond) // a backend that fills the loop
		return 0, !ended.Load()
	})
	other, busy := startPair(t, Config{}, Config{Loop: loop, Deliver: func(int, []byte) {}})
	other.settle(t, 1)
	busy.settle(t, 0)

	sent, flood := 0, make([]byte, 1<<20)
	for _, away := range []bool{true, false} {
		inPlace := 0
		eventually(t, "the links had moved", func() bool {
			if away {
				other.Send(1, flood)
			}
			if (busy.peer(0).routes[live].linkWithThread() != nil) == away {
				inPlace++
			}
			busy.Send(0, binary.LittleEndian.AppendUint32(nil, uint32(sent)))
			sent++
			return inPlace > 20
		})
		eventually(t, "all had arrived", func() bool { return len(other.received(1)) == sent })
	}
	for i, frame := range other.received(1) {
		if got := binary.LittleEndian.Uint32(frame); int(got) != i {
			t.Fatalf("frame %d came in the place of %d", got, i)
		}
	}
}
