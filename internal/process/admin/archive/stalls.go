package archive

import (
	"context"
	"net"
	"net/http"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
)

// endingStalls makes a transfer fail once it has stopped, however long a slow one takes.
func endingStalls(t *http.Transport) *http.Transport {
	dial := t.DialContext
	t.DialContext = func(ctx context.Context, network, addr string) (net.Conn, error) {
		conn, err := dial(ctx, network, addr)
		if err != nil {
			return nil, err
		}
		return impatient{conn}, nil
	}
	return t
}

// impatient renews both deadlines at once, since a read waits all through an upload.
type impatient struct{ net.Conn }

func (c impatient) Read(p []byte) (int, error) {
	c.SetDeadline(time.Now().Add(timeouts.StorageSilent))
	return c.Conn.Read(p)
}

func (c impatient) Write(p []byte) (int, error) {
	c.SetDeadline(time.Now().Add(timeouts.StorageSilent))
	return c.Conn.Write(p)
}
