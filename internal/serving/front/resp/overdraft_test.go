package resp

import (
	"bytes"
	"io"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// The clock stands still, so no connection is closed for being slow.
func TestManyConnectionsCannotEachKeepALongReply(t *testing.T) {
	const bufferBytes, clients, nils = 1 << 20, 100, 50_000
	reply := command.AppendArray(nil, nils)
	for range nils {
		reply = command.AppendNil(reply)
	}
	config := Config{Backend: constant(reply), Limits: Limits{MaxBufferBytes: bufferBytes}}
	onFakeClock(t, config, func(t *testing.T, s *Server, dial func() *wire) {
		var all []*wire
		for range clients {
			all = append(all, dial())
			all[len(all)-1].send("EVAL_RO script 0")
			synctest.Wait()
		}
		if held := s.Stats().BufferBytes; held > bufferBytes+leastReserveBytes+clients*allowanceBytes {
			t.Errorf("the buffers hold %d bytes", held)
		}
		want, whole := appendReply(nil, reply, false), 0
		for _, w := range all {
			if got, _ := io.ReadAll(io.LimitReader(w.in, int64(len(want)))); bytes.Equal(got, want) {
				whole++
			}
		}
		if synctest.Wait(); whole*len(want) < bufferBytes+leastReserveBytes/2 || s.reserve.Taken() != 0 {
			t.Errorf("%d replies were kept, and %d bytes of the reserve are still taken", whole, s.reserve.Taken())
		}
	})
}

// silent is a backend that takes its time.
type silent struct{ constant }

func (silent) Open(func(submit.Pack)) submit.Source { return sourceFunc(func(submit.Pack) {}) }

func TestManyConnectionsCannotEachKeepALongScript(t *testing.T) {
	const bufferBytes, clients = 1 << 20, 200
	config := Config{Backend: silent{}, Limits: Limits{MaxBufferBytes: bufferBytes}}
	onFakeClock(t, config, func(t *testing.T, s *Server, dial func() *wire) {
		hash := s.scripts.Add("", bytes.Repeat([]byte{' '}, 30_000))
		var last *wire
		for range clients {
			last = dial()
			last.send("EVALSHA_RO " + hash.String() + " 0")
			synctest.Wait()
		}
		if held := s.Stats().BufferBytes; held > bufferBytes+leastReserveBytes+clients*smallFrameBytes {
			t.Fatalf("the buffers hold %d bytes", held)
		}
		last.expect("-TRYAGAIN: the server is short of memory for large commands")
		s.Close()
		if synctest.Wait(); s.reserve.Taken() != 0 {
			t.Errorf("%d bytes of the reserve are still taken", s.reserve.Taken())
		}
	})
}

func TestAConnectionWithoutRoomKeepsNoListOfArguments(t *testing.T) {
	const bufferBytes, clients = 1 << 20, 200
	onFakeClock(t, Config{Backend: silent{}, Limits: Limits{MaxBufferBytes: bufferBytes}}, func(t *testing.T, s *Server, dial func() *wire) {
		for range clients {
			dial().send("GET" + strings.Repeat(" k", 2000))
			synctest.Wait()
		}
		if held := s.Stats().BufferBytes; held > bufferBytes+clients*allowanceBytes {
			t.Errorf("the buffers hold %d bytes", held)
		}
	})
}
