package importer

import (
	"context"
	"errors"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
)

func TestAClusterWhoseKeysCannotAllBeFoundIsRefused(t *testing.T) {
	t.Parallel()
	nodes, to := startRedisCluster(t), startTarget(t, 1)
	importWith := func(rights ...any) error {
		for _, node := range nodes {
			do(t, node, append([]any{"ACL", "SETUSER", "reader", "on", ">secret", "~*", "+@read", "+@connection"}, rights...)...)
		}
		_, err := Import{
			From: &redis.Options{Addr: nodes[0].Options().Addr, Username: "reader", Password: "secret"}, To: &redis.Options{Addr: to},
			Patterns: []string{"*"}, Progress: func(string, int) {}, Problem: func(key, what string) { t.Errorf("%s: %s", key, what) },
		}.Run(t.Context())
		return err
	}
	if err := importWith(); err == nil || !strings.Contains(err.Error(), "needs +cluster|slots") {
		t.Errorf("a user that may not ask for the slots got %v", err)
	}
	if err := importWith("+cluster|slots", "+cluster|nodes"); err != nil {
		t.Error(err)
	}
	do(t, nodes[1], "CLUSTER", "SETSLOT", 15495, "MIGRATING", do(t, nodes[0], "CLUSTER", "MYID"))
	if err := importWith(); !errors.Is(err, errResharding) {
		t.Errorf("while a slot moves it got %v", err)
	}
}

func TestAListThatSeveralPatternsFitIsCopiedOnce(t *testing.T) {
	t.Parallel()
	from, to := dial(t, localtest.Redis(t), 0), dial(t, startTarget(t, 1), 0)
	do(t, from, "EVAL", "for i = 1, 5000 do redis.call('RPUSH', 'usage:acme', redis.sha1hex(i)) end return 1", 0)
	_, problems := run(t, from, to, func() {}, "usage:*", "*:acme", "u*", "*e", "*")
	if length := do(t, to, "LLEN", "usage:acme"); length != "5000" || len(problems) > 0 {
		t.Errorf("it has %s entries: %q", length, problems)
	}
}

// slowReplies holds up the first long piece of what is written to it.
type slowReplies struct {
	io.Writer
	delay time.Duration
}

func (s *slowReplies) Write(p []byte) (int, error) {
	if len(p) > 4096 {
		time.Sleep(s.delay)
		s.delay = 0
	}
	return s.Writer.Write(p)
}

func behindASlowLink(t *testing.T, addr string, delay time.Duration) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			if server, err := net.Dial("tcp", addr); err == nil {
				go func() { io.Copy(server, client); server.Close() }()
				go func() { io.Copy(&slowReplies{client, delay}, server); client.Close() }()
			}
		}
	}()
	return listener.Addr().String()
}

func TestAValueThatIsSlowToComeLivesNoLonger(t *testing.T) {
	t.Parallel()
	const delay = 4 * time.Second
	source, to, end := localtest.Redis(t), dial(t, startTarget(t, 1), 0), time.Now().Add(time.Hour)
	do(t, dial(t, source, 0), "SET", "long", strings.Repeat("x", 20_000), "PXAT", end.UnixMilli())
	run(t, dial(t, behindASlowLink(t, source, delay), 0), to, func() {}, "*")
	ms, err := to.Do(t.Context(), "PEXPIRETIME", "long").Int64()
	if late := time.UnixMilli(ms).Sub(end); err != nil || late.Abs() >= delay-time.Second/4 {
		t.Errorf("it ends %v late (%v)", late, err)
	}
}

// hangsUp ends the first of all connections that is written a list.
type hangsUp struct {
	net.Conn
	done *atomic.Bool
}

func (h hangsUp) Write(p []byte) (int, error) {
	if strings.Contains(string(p), "RPUSH") && !h.done.Swap(true) {
		return 0, syscall.ECONNRESET
	}
	return h.Conn.Write(p)
}

func TestAPageIsSentAgainIfTheTargetHangsUp(t *testing.T) {
	t.Parallel()
	from, done := dial(t, localtest.Redis(t), 0), new(atomic.Bool)
	do(t, from, "RPUSH", "list", "a", "b")
	to := &redis.Options{Addr: startTarget(t, 1), Dialer: func(_ context.Context, network, addr string) (net.Conn, error) {
		conn, err := net.Dial(network, addr)
		return hangsUp{conn, done}, err
	}}
	result, err := Import{From: &redis.Options{Addr: from.Options().Addr}, To: to, Patterns: []string{"*"}, Progress: func(string, int) {}, Problem: func(string, string) {}}.Run(t.Context())
	if err != nil || result.Verified != 1 || !done.Load() {
		t.Errorf("%+v (%v)", result, err)
	}
}
