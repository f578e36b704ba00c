package main

import (
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"runtime"
	"syscall"

	"github.com/spf13/pflag"

	"github.com/tallyhouse/tallyhouse/internal/base/tracelog"
	"github.com/tallyhouse/tallyhouse/internal/process/server"
	"github.com/tallyhouse/tallyhouse/internal/process/spool"
	"github.com/tallyhouse/tallyhouse/internal/process/thread"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/resp"
)

const (
	defaultRESP = "127.0.0.1:7379"
	defaultHTTP = "127.0.0.1:8379"
)

// nodeFlags are the flags that serve and edge share.
type nodeFlags struct {
	config              server.Config
	logLevel, logFormat string
	pinThreads          bool
	exitWithParent      bool
	threads             int
}

func (n *nodeFlags) declare(flags *pflag.FlagSet, leastThreads int) {
	c := &n.config
	flags.StringVar(&c.Listen, "listen", defaultRESP, "`address` for RESP and the Go client")
	flags.StringVar(&c.HTTP, "http", defaultHTTP, "`address` for the JSON API, the status page, metrics and probes")
	flags.StringSliceVar(&c.ReplicasHTTP, "replicas-http", nil, "every replica's --http `addresses`, by id, for the status page to show them all")

	// Users keep callers to their own keys and shares. They are off because only the operator can make the file; turn them on,
	// with TLS, before a port leaves loopback. Their gain was not measured alone; journal/96 has the attacks that they held
	// off.
	flags.StringVar(&c.UsersFile, "users", "", "`file` of users and their rights; without it, no credentials are asked for")
	// TLS hides secrets and proves who a peer is. It is off because it needs certificates; turn it on before a port leaves
	// loopback. Its gain has no figure. With users, it cost at most 8% of processor time (journal/64).
	flags.StringVar(&c.Certs.Cert, "tls-cert", "", "this process's certificate `file`; turns TLS on")
	flags.StringVar(&c.Certs.Key, "tls-key", "", "the certificate's key `file`")
	flags.StringVar(&c.Certs.CA, "tls-ca", "", "`file` of the authority that signed the replicas' certificates")
	// This spares the certificates and the users file. It is off because anybody who reaches a port can then spend or delete
	// everything; turn it on only in a closed test network. It saves the 8% or less that TLS and users cost (journal/64);
	// journal/bugs/156 has the check that it lifts.
	flags.BoolVar(&c.Insecure, "insecure", false, "listen beyond loopback even without credentials")

	flags.IntVar(&c.Limits.MaxConnections, "max-connections", 0,
		fmt.Sprintf("open connections, on all ports together (default: %d on an edge; on a replica, what --max-memory has room for)", server.EdgeConnections))
	// This frees the connections of callers that have left them open. It is off because gateways keep quiet pools on purpose;
	// turn it on if leaked connections near --max-connections. The gain was not measured; journal/83 checks that it works.
	flags.DurationVar(&c.Limits.IdleTimeout, "idle-timeout", 0, "close a RESP or gRPC connection that is silent for this long (default: never)")
	flags.IntVar(&c.Limits.MaxFrameBytes, "max-frame-bytes", resp.DefaultLimits.MaxFrameBytes, "size of one RESP command")

	flags.IntVar(&n.threads, "threads", thread.Default(leastThreads), "threads that run at once; raise it for much TLS or gRPC")
	flags.BoolVar(&n.pinThreads, "pin-threads", true, "give a thread that keeps waiting for a core an idle one to itself; turn it off if you pin single threads yourself")
	// The level trace tells each step of a replica. It is off because a busy one then writes thousands of lines a second; turn
	// it on briefly, to follow a bug. Neither gain nor cost was measured (journal/128).
	flags.StringVar(&n.logLevel, "log-level", "info", "trace, debug, info, warn or error")
	flags.StringVar(&n.logFormat, "log-format", "text", "text or json")
	// This leaves no process behind when its parent is killed. It is off because a service manager gives no open standard
	// input, so the process would end at once; turn it on where a program starts it and holds that pipe. The gain was not
	// measured (journal/112).
	flags.BoolVar(&n.exitWithParent, "exit-with-parent", false, "exit when standard input closes, as the processes of dev and demo do")
}

// resolve acts on the flags that concern the whole process, and returns the rest.
func (n *nodeFlags) resolve() (server.Config, error) {
	if n.exitWithParent {
		go server.ExitWithParent()
	}
	if n.config.Limits.MaxConnections < 0 {
		return n.config, fmt.Errorf("--max-connections cannot be negative")
	}
	if n.threads < 1 {
		return n.config, fmt.Errorf("--threads must be at least 1")
	}
	runtime.GOMAXPROCS(n.threads)
	if n.pinThreads {
		go thread.Spread()
	}
	level := tracelog.Level
	if n.logLevel != "trace" && level.UnmarshalText([]byte(n.logLevel)) != nil {
		return n.config, fmt.Errorf("--log-level is trace, debug, info, warn or error, not %q", n.logLevel)
	}
	if n.logFormat != "text" && n.logFormat != "json" {
		return n.config, fmt.Errorf("--log-format is text or json, not %q", n.logFormat)
	}
	n.startLog(level)
	n.config.Version = ownVersion()
	return n.config, nil
}

// startLog sees to it that the reader of standard error can neither end the process, nor hold it up.
func (n *nodeFlags) startLog(level slog.Level) {
	signal.Ignore(syscall.SIGPIPE)
	direct := n.logHandler(os.Stderr, level)
	spooled := spool.New(os.Stderr, func(lines int) {
		slog.New(direct).Error("lines were dropped here, since the log was not read in time", "lines", lines)
	})
	root.SetErr(spooled)
	n.config.Log, n.config.Audit = slog.New(n.logHandler(spooled, level)), direct // the audit log has a queue of its own
}

func (n *nodeFlags) logHandler(out io.Writer, level slog.Level) slog.Handler {
	options := &slog.HandlerOptions{Level: level, ReplaceAttr: tracelog.NameLevel}
	if n.logFormat == "json" {
		return slog.NewJSONHandler(out, options)
	}
	return slog.NewTextHandler(out, options)
}
