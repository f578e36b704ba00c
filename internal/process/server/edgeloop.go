package server

import (
	"crypto/tls"
	"net"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/process/poll"
	"github.com/tallyhouse/tallyhouse/internal/serving/uplink"
)

// edgeLoop is the uplink.Loop of an edge process.
type edgeLoop struct{ *poll.Loop }

func (l edgeLoop) Drive(turn func() (time.Duration, bool)) { l.Loop.Drive(turn) }

func (l edgeLoop) Serve(socket net.Conn, serve func(uplink.Conn)) {
	conn := l.AdoptLink(socket)
	conn.Run(func() {
		conn.Prefer()
		serve(edgeLink{conn})
	})
}

type edgeLink struct{ *poll.Conn }

func (c edgeLink) Secure(config *tls.Config) error {
	return c.Conn.Secure(func(beneath net.Conn) poll.TLS { return tls.Client(beneath, config) })
}
