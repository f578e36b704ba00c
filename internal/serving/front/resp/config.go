package resp

import (
	"cmp"
	"crypto/tls"
	"log/slog"
	"net"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/process/audit"
	"github.com/tallyhouse/tallyhouse/internal/process/auth"
	"github.com/tallyhouse/tallyhouse/internal/process/poll"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit/share"
	"github.com/tallyhouse/tallyhouse/internal/serving/order"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/script/library"
	"github.com/tallyhouse/tallyhouse/internal/state/tenant/usage"
)

// Config describes a server. Only Backend and Browser are required.
type Config struct {
	Backend submit.Backend
	// Store is the Backend's, if that may have groups.
	Store   order.Store
	Browser submit.Browser
	// Fence is the Browser's, if it needs one.
	Fence submit.Fence
	// Browsing has the turns at the Browser, for a process in which Native takes them too.
	Browsing *share.Turns
	// Scripts is for a process that shares them with others.
	Scripts *library.Library
	// Loop serves the connections. Without one, each has goroutines of its own.
	Loop *poll.Loop
	// Users is nil if no credentials are asked for.
	Users *auth.Users
	// Audit is told of failed logins, denials and admins' actions.
	Audit *audit.Log
	// Usage counts the tenants' commands that fail.
	Usage *usage.Meter
	// TLS, if set, is required of every connection.
	TLS *tls.Config
	// Info gives the fields of INFO's Tallyhouse section. Every user can read
	// them, so they must name no key.
	Info func() []Field
	// Announcement is for an edge. Without it, clients in Cluster mode and Sentinel mode are refused.
	Announcement *Announcement
	// Native takes over a connection that has sent TH.NATIVE and been answered
	// OK. buffered is what the client had sent after that command. The
	// connection is a poll.Conn, and is closed when Native returns.
	Native func(conn net.Conn, buffered []byte, user *auth.User) error
	// Connections is for a process whose other ports share Limits.MaxConnections.
	Connections *share.Room
	// Buffers does the same for Limits.MaxBufferBytes.
	Buffers *share.Pool
	// StrangersBuffers takes the place of Buffers until a connection logs in.
	StrangersBuffers *share.Room
	Version          string
	Log              *slog.Logger
	Limits           Limits
}

// Field is one line of INFO.
type Field struct {
	Name, Value string
}

// Limits bound what clients can make the server hold. Zero means the default.
type Limits struct {
	// MaxConnections includes those handed to Config.Native.
	MaxConnections int
	// MaxFrameBytes bounds one command as it is sent.
	MaxFrameBytes int
	// MaxPipeline bounds a connection's unanswered commands. A client may send
	// more; they wait in the socket.
	MaxPipeline int
	// MaxBufferBytes is shared by all connections' buffers. Once a user has used up its
	// portion, each of its connections is held to a small allowance and those that are stuck are closed.
	MaxBufferBytes int64
	// IdleTimeout closes a connection that sends no command, unless it has subscribed. The default is
	// never, as in Redis, because pooled clients fail a request on finding out.
	IdleTimeout time.Duration
	// StallTimeout closes a connection that does not read its replies, or that
	// does not authenticate.
	StallTimeout time.Duration
}

// DefaultLimits are used for the fields that are left zero.
var DefaultLimits = Limits{
	MaxConnections: 16384,
	MaxFrameBytes:  256 << 10,
	MaxPipeline:    8192,
	MaxBufferBytes: 256 << 20,
	StallTimeout:   timeouts.RESPStall,
}

func (l Limits) withDefaults() Limits {
	l.MaxConnections = cmp.Or(l.MaxConnections, DefaultLimits.MaxConnections)
	l.MaxFrameBytes = cmp.Or(l.MaxFrameBytes, DefaultLimits.MaxFrameBytes)
	l.MaxPipeline = cmp.Or(l.MaxPipeline, DefaultLimits.MaxPipeline)
	l.MaxBufferBytes = cmp.Or(l.MaxBufferBytes, DefaultLimits.MaxBufferBytes)
	l.StallTimeout = cmp.Or(l.StallTimeout, DefaultLimits.StallTimeout)
	return l
}
