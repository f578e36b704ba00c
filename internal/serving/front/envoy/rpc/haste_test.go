package rpc

import (
	"bytes"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tallyhouse/tallyhouse/internal/serving/admit/share"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/limit"
)

// counter lets its calls be shed, and leaves the others open.
type counter struct {
	fixture
	served, shed int
}

func (c *counter) Screen(call *Call, _ string) error {
	call.LargeBytes = MaxRequestBytes
	return nil
}

func (c *counter) Handle(call *Call, _ []byte) {
	if !call.Shed {
		c.served++
		return
	}
	c.shed++
	call.Fail(status.Error(codes.Aborted, ""))
}

// slowSocket gives at most so many bytes at a time, after a wait.
type slowSocket struct {
	io.Reader
	most int
}

func (s slowSocket) Read(p []byte) (int, error) {
	time.Sleep(2 * limit.StaleWait)
	return s.Reader.Read(p[:min(len(p), s.most)])
}

func TestCallsAreShedOnlyIfTheyWaitAndTheirClientGivesUp(t *testing.T) {
	const calls = 600
	for name, c := range map[string]struct {
		resets       bool
		most, served int
	}{
		"a storm":                        {true, maxFrameBytes, calls / 3},
		"a patient client's full socket": {false, maxFrameBytes, calls},
		"resets that are read at once":   {true, 1000, calls},
	} {
		synctest.Test(t, func(t *testing.T) {
			var sent bytes.Buffer
			caller := client{Framer: http2.NewFramer(&sent, nil)}
			for stream := uint32(1); stream < 2*calls; stream += 2 {
				if caller.call(stream, "/any", "request"); c.resets {
					caller.WriteRSTStream(stream, http2.ErrCodeCancel)
				}
			}
			socket, _ := net.Pipe()
			handler, conn := new(counter), newConn(&Server{Buffers: share.NewPool(1 << 30), reserve: share.NewPool(ReserveBytes)}, socket)
			newInput(conn, slowSocket{&sent, c.most}, handler).readLoop()
			if handler.served > c.served || handler.shed > calls-c.served/2 || c.served == calls && handler.shed > 0 || handler.served+handler.shed != calls {
				t.Errorf("%s: %d were served, and %d shed", name, handler.served, handler.shed)
			}
		})
	}
}
