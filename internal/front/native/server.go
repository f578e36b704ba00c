package native

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/auth"
	"github.com/tallyhouse/tallyhouse/internal/call"
	"github.com/tallyhouse/tallyhouse/internal/quota"
)

const (
	// Clients ping every second, so one that is silent this long is gone.
	idleTimeout = time.Minute
	// maxPatience bounds how long a client can make a backend keep its commands.
	maxPatience = 10 * time.Second
)

var errRevoked = errors.New("the credential is no longer accepted")

// Server answers the protocol from a backend: a replica, or an edge.
type Server struct {
	Backend call.Backend
	Browser call.Browser
	// Ready reports whether the backend would take commands now. It must be quick.
	Ready func() bool
}

// serverConn is the serving end of one connection.
type serverConn struct {
	*Server
	user   *auth.User
	frames *frameReader
	out    *outbox
	port   call.Port

	accepted, refusals call.Pack // scratch

	ctx        context.Context
	background sync.WaitGroup
	browsers   atomic.Int32
}

// Serve takes over a connection whose TH.NATIVE has just been answered, with
// whatever was read from it beyond that command. It returns when the
// connection ends, having closed it. An orderly end is not an error.
func (s *Server) Serve(conn net.Conn, buffered []byte, user *auth.User) error {
	ctx, cancel := context.WithCancel(context.Background())
	c := &serverConn{Server: s, user: user, ctx: ctx, out: newOutbox(conn)}
	c.frames = newFrameReader(io.MultiReader(bytes.NewReader(buffered), conn))
	c.port = s.Backend.Open(func(replies call.Pack) { c.out.sendPack(kindReplies, replies) })

	conn.SetReadDeadline(time.Now().Add(handshakeTimeout))
	err := c.greet()
	for err == nil {
		conn.SetReadDeadline(time.Now().Add(idleTimeout))
		err = c.receive()
	}

	c.port.Close()
	cancel()
	c.background.Wait()
	if errors.Is(err, io.EOF) || errors.Is(err, net.ErrClosed) {
		err = nil
	} else {
		c.out.send(kindGoodbye, []byte(err.Error()))
	}
	if errors.Is(c.out.close(), errSlowPeer) {
		return errSlowPeer
	}
	return err
}

func (c *serverConn) greet() error {
	k, payload, err := c.frames.next()
	if err != nil {
		return err
	}
	var version uint64
	if _, err := readNumbers(payload, &version); err != nil || k != kindHello {
		return fmt.Errorf("%w: the first must be a hello", errMalformed)
	}
	if version < Version {
		return fmt.Errorf("this server speaks version %d, and the client only %d: upgrade the client", Version, version)
	}
	ready, micros := c.pulse()
	c.out.send(kindHello, nil, Version, ready, micros)
	return nil
}

func (c *serverConn) pulse() (ready, micros uint64) {
	if c.Ready() {
		ready = 1
	}
	return ready, uint64(c.Browser.Now().UnixMicro())
}

func (c *serverConn) receive() error {
	k, payload, err := c.frames.next()
	if err != nil {
		return err
	}
	// Ending the connection makes the client show its newest credential.
	if !c.user.Valid() {
		return errRevoked
	}
	switch k {
	case kindCommands:
		return c.submit(payload)
	case kindPing:
		ready, micros := c.pulse()
		c.out.send(kindPulse, nil, ready, micros)
		return nil
	case kindScan, kindCount:
		return c.browse(k, payload)
	}
	return fmt.Errorf("%w: unknown kind %d", errMalformed, k)
}

// submit passes on the commands that are valid and allowed, and refuses the rest.
func (c *serverConn) submit(payload []byte) error {
	var micros uint64
	commands, err := readNumbers(payload, &micros)
	if err != nil || !wellFormed(commands) {
		return errMalformed
	}
	c.accepted, c.refusals = c.accepted[:0], c.refusals[:0]
	for tag, command, rest, ok := call.Pack(commands).Next(); ok; tag, command, rest, ok = rest.Next() {
		if refusal := c.vet(command); refusal != nil {
			c.refusals = c.refusals.Append(tag, refusal)
		} else {
			c.accepted = c.accepted.Append(tag, command)
		}
		if len(c.refusals) >= packFrameBytes {
			c.out.sendPack(kindReplies, c.refusals)
			c.refusals = c.refusals[:0]
		}
	}
	c.out.sendPack(kindReplies, c.refusals)
	if len(c.accepted) > 0 {
		c.port.Submit(c.accepted, time.Duration(min(micros, uint64(maxPatience.Microseconds())))*time.Microsecond)
	}
	return nil
}

// vet returns the reply that refuses a command, or nil.
func (c *serverConn) vet(command quota.Command) quota.Reply {
	if err := command.Validate(); err != nil {
		return quota.AppendError(nil, quota.CodeErr, err.Error())
	}
	err := c.user.Allow(command)
	if err == nil {
		return nil
	}
	if denied, ok := errors.AsType[*auth.Denied](err); ok {
		return quota.AppendError(nil, denied.Code, denied.Reason)
	}
	return quota.AppendError(nil, quota.CodeNoPerm, err.Error())
}
