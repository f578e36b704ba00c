package native

import (
	"crypto/tls"
	"encoding/binary"
	"net"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/process/auth/authtest"
	"github.com/tallyhouse/tallyhouse/internal/process/poll"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/native/frame"
)

// TLS answers these by itself, in the middle of a frame, and a write never blocks.
func TestUnreadKeyUpdatesStayInsideTheAllowance(t *testing.T) {
	certificate := authtest.NewCertificate(t)
	near, far := net.Pipe()
	defer near.Close()
	conn := poll.Plain(far)
	conn.Go(func() {
		if conn.Secure(func(beneath net.Conn) poll.TLS { return tls.Server(beneath, certificate.Server) }) == nil {
			server.Serve(conn, nil, everyone)
		}
	})
	_, s := authtest.Handshake(t, near, certificate.Client)

	longPing := append(binary.LittleEndian.AppendUint32(nil, frame.MaxPayloadBytes), byte(frame.Ping))
	records := s.Data(s.Data(nil, ourHello()...), longPing...)
	for range 3000 {
		records = s.Data(s.UpdateKey(records), 0)
	}
	const surelyRead = 3000 // bytes, whose answers do not fill the allowance
	near.Write(records[:surelyRead])
	near.SetWriteDeadline(time.Now().Add(time.Second))
	near.Write(records[surelyRead:])
	if unsent := conn.Unsent(); unsent > leastAllowanceBytes || unsent < leastAllowanceBytes/4 {
		t.Errorf("the server holds %d bytes for an allowance of %d", unsent, leastAllowanceBytes)
	}
}
