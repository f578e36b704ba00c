package upgrade

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/rpc"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
)

// A route takes a command to the cluster once, and returns the numbers in its reply.
type route interface {
	do(words []string) ([]int64, error)
}

// A gateway is a stock Redis client of one process, which never sends a command twice.
type gateway struct {
	// inService is held for reading by each request, and for writing while the process is out of the load balancer.
	inService sync.RWMutex
	client    *redis.Client
}

func newGateway(t *testing.T, p *local.Process) *gateway { return &gateway{client: connect(t, p)} }

func connect(t *testing.T, p *local.Process) *redis.Client {
	c := redis.NewClient(&redis.Options{
		Addr: p.Addr, Username: user, Password: secret, MaxRetries: -1, DialerRetries: 1, ReadTimeout: localtest.Timeout, PoolSize: 16,
	})
	t.Cleanup(func() { c.Close() })
	return c
}

func (g *gateway) do(words []string) ([]int64, error) {
	g.inService.RLock()
	defer g.inService.RUnlock()
	reply, err := send(g.client, words)
	return numbersIn(reply), err
}

// send gives nil for a null reply, and no error.
func send(c *redis.Client, words []string) (any, error) {
	var args []any
	for _, word := range words {
		args = append(args, word)
	}
	reply, err := c.Do(context.Background(), args...).Result()
	if errors.Is(err, redis.Nil) {
		err = nil
	}
	return reply, err
}

func numbersIn(reply any) (numbers []int64) {
	items, _ := reply.([]any)
	for _, item := range items {
		numbers = append(numbers, numbersIn(item)...)
	}
	if n, err := strconv.ParseInt(fmt.Sprint(reply), 10, 64); err == nil {
		numbers = append(numbers, n)
	}
	return numbers
}

// A goProgram is a running goclient, which is connected to every replica and is never restarted.
type goProgram struct{ calls *rpc.Client }

func startGoProgram(c cluster, r release) goProgram {
	cmd := exec.Command(r.goClient, slices.Concat([]string{user, secret}, c.Addrs())...)
	cmd.Stderr = os.Stderr
	in, err := cmd.StdinPipe()
	must(c.t, err)
	out, err := cmd.StdoutPipe()
	must(c.t, err)
	must(c.t, cmd.Start())
	c.t.Cleanup(func() { cmd.Process.Kill(); cmd.Wait() })
	return goProgram{rpc.NewClient(struct {
		io.Reader
		io.WriteCloser
	}{out, in})}
}

func (p goProgram) do(words []string) (reply []int64, err error) {
	err = p.calls.Call("Store.Do", words, &reply)
	return reply, err
}

func isRefusal(err error, prefix string) bool {
	return err != nil && strings.HasPrefix(err.Error(), prefix)
}
