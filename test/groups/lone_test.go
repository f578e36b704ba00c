package groups

import (
	"bufio"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
	"github.com/tallyhouse/tallyhouse/internal/process/admin/status"
	"github.com/tallyhouse/tallyhouse/internal/process/auth/authtest"
)

const (
	loneDeadline = 2 * time.Second
	lonePause    = loneDeadline + 100*time.Millisecond
)

// A pooledConn has sent a pipeline, and has then named loneDeadline.
type pooledConn struct {
	net.Conn
	beneath net.Conn
	replies *bufio.Reader
}

func dialPooled(t *testing.T, address string, config *tls.Config) pooledConn {
	beneath, _ := dialPlain(t, address)
	c := pooledConn{Conn: beneath, beneath: beneath}
	if config != nil {
		c.Conn = tls.Client(beneath, config)
	}
	c.replies = bufio.NewReader(c)
	const earlier = 400 // enough that the connection is past its opening
	for range earlier {
		io.WriteString(c, "INCR earlier\r\n")
	}
	fmt.Fprintf(c, "TH.DEADLINE %d\r\n", loneDeadline.Milliseconds())
	for range earlier + 1 {
		must(t, errorOf(c.replies.ReadString('\n')))
	}
	return c
}

func withAndWithoutTLS(t *testing.T, f func(t *testing.T, p *local.Process, dial func() pooledConn)) {
	t.Run("plain", func(t *testing.T) {
		t.Parallel()
		edge := localtest.Start(t, oneCluster(1)).Edges[0]
		f(t, edge, func() pooledConn { return dialPooled(t, edge.Addr, nil) })
	})
	t.Run("TLS", func(t *testing.T) {
		t.Parallel()
		edge := localtest.Start(t, oneCluster(1)).Edges[0]
		certificate := authtest.NewCertificate(t)
		config := certificate.Client.Clone()
		config.ServerName = "127.0.0.1"
		edge.Kill()
		edge.Flags = append(edge.Flags, "--tls-cert", certificate.Cert, "--tls-key", certificate.Key)
		edge.Client = status.NewClient(certificate.Client)
		must(t, errors.Join(edge.Start(), edge.WaitReady(localtest.Context(t))))
		f(t, edge, func() pooledConn { return dialPooled(t, edge.Addr, config) })
	})
}

func TestALoneCommandIsInTimeWhateverItsConnectionSentBeforeThePause(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	withAndWithoutTLS(t, func(t *testing.T, p *local.Process, dial func() pooledConn) {
		conns := map[string]pooledConn{"INCR 'inline'\r\n": dial(), "*2\r\n$4\r\nINCR\r\n$5\r\narray\r\n": dial()}
		p.Freeze()
		time.Sleep(lonePause)
		for command, c := range conns {
			io.WriteString(c, command)
		}
		p.Thaw()
		for command, c := range conns {
			if got, err := c.replies.ReadString('\n'); got != ":1\r\n" {
				t.Errorf("%q got %q, %v", command, got, err)
			}
		}
	})
}

func TestALoneCommandIsNotDatedByWhatFollowsIt(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	followers := map[string]func(pooledConn){
		"a close":      func(c pooledConn) { c.Conn.(interface{ CloseWrite() error }).CloseWrite() },
		"a blank line": func(c pooledConn) { io.WriteString(c, "\r\n") },
		"one raw byte": func(c pooledConn) { c.beneath.Write([]byte{23}) },
	}
	withAndWithoutTLS(t, func(t *testing.T, p *local.Process, dial func() pooledConn) {
		conns := map[string]pooledConn{}
		for name := range followers {
			conns[name] = dial()
		}
		p.Freeze()
		for _, c := range conns {
			io.WriteString(c, "INCR n\r\n")
		}
		time.Sleep(lonePause)
		for name, c := range conns {
			followers[name](c)
		}
		p.Thaw()
		for name, c := range conns {
			if got, err := c.replies.ReadString('\n'); !strings.HasPrefix(got, "-TRYAGAIN") {
				t.Errorf("before %s, it got %q, %v", name, got, err)
			}
		}
	})
}
