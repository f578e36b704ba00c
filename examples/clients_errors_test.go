package examples

import (
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/resp"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit/submittest"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// troubled is a backend that fails the first command on some keys, and keeps back the replies on others.
type troubled struct {
	mu sync.Mutex
	// fails has the error that each key is yet to get, and slow what its replies wait for.
	fails map[string]command.Code
	slow  map[string]chan struct{}
	ran   map[string]int
}

func (*troubled) OrdersWrites() bool { return true }

func (b *troubled) Open(deliver func(submit.Pack)) submit.Source { return troubledSource{b, deliver} }

type troubledSource struct {
	*troubled
	deliver func(submit.Pack)
}

func (troubledSource) Overloaded(time.Duration) bool { return false }
func (troubledSource) Close()                        {}

func (s troubledSource) Submit(commands submit.Pack, _ submit.Terms) {
	for tag, cmd, rest, ok := commands.Next(); ok; tag, cmd, rest, ok = rest.Next() {
		reply, release := s.run(cmd)
		go func() {
			if release != nil {
				<-release
			}
			s.deliver(submit.Pack(nil).Append(tag, reply))
		}()
	}
}

// run takes an increment, or a transaction of two. One that gets UNKNOWN has run.
func (b *troubled) run(cmd command.Command) (reply []byte, release chan struct{}) {
	var keys []string
	for op := range cmd.Ops() {
		keys = append(keys, string(op.Key))
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	code, fails := b.fails[keys[0]]
	delete(b.fails, keys[0])
	if len(keys) > 1 {
		reply = command.AppendArray(reply, len(keys))
	}
	for _, key := range keys {
		if reply = command.AppendInt(reply, 1); !fails || code == command.CodeUnknown {
			b.ran[key]++
		}
	}
	if fails {
		reply = command.AppendError(nil, code, "not now")
	}
	return reply, b.slow[keys[0]]
}

func (b *troubled) locked(f func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	f()
}

func (b *troubled) times(key string) (n int) {
	b.locked(func() { n = max(b.ran[key], b.ran[key+":2"]) })
	return n
}

// Clients on their defaults get each passing error, at each place of each action. Meanwhile another
// command of theirs has run and awaits its reply, and would be resent if the error made them drop their connections.
func (all redisClients) resendNothingForAnError(t *testing.T) {
	b := &troubled{fails: map[string]command.Code{}, slow: map[string]chan struct{}{}, ran: map[string]int{}}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	announcement, err := resp.NewAnnouncement(listener.Addr().String(), masterName[1:])
	must(t, err)
	server := resp.NewServer(resp.Config{Backend: b, Browser: submittest.New(submittest.Options{}), Announcement: announcement})
	defer server.Close()
	go server.Serve(listener)

	all.each(t, func(t *testing.T, c redisClient) {
		c = c.with("addrs", listener.Addr().String())
		c.await(t)
		for _, code := range []command.Code{command.CodeTryAgain, command.CodeClusterDown, command.CodeLoading, command.CodeOOM, command.CodeUnknown} {
			for _, place := range [][2]string{{"incr", ""}, {"pipeline", ""}, {"pipeline", ":2"}, {"transaction", ""}} {
				if slices.Contains(c.actions(), place[0]) {
					b.failOnce(t, c, code, place[0], place[1])
				}
			}
		}
	})
}

// reaction is longer than any client sleeps before it acts on an error. If replies share a connection, the error waits this long.
const reaction = 400 * time.Millisecond

func (b *troubled) failOnce(t *testing.T, c redisClient, code command.Code, action, suffix string) {
	bystander, key, release := newKey(), newKey(), make(chan struct{})
	b.locked(func() { b.slow[bystander], b.fails[key+suffix] = release, code })
	var wg sync.WaitGroup
	wg.Go(func() { c.do("incr", bystander) })
	for patience := localtest.Context(t); b.times(bystander) == 0 && patience.Err() == nil; {
		time.Sleep(time.Millisecond)
	}
	answer := sync.OnceFunc(func() { close(release) })
	defer time.AfterFunc(reaction, answer).Stop()
	done := c.do(action, key)
	answer()
	wg.Wait()
	if b.times(key) > 1 || b.times(bystander) != 1 || done.err == nil && (b.times(key) == 0 || code == command.CodeUnknown) {
		t.Errorf("after %v for key%s, %s ran %d times, with the error %v, and the command beside it %d times", code, suffix, action, b.times(key), done.err, b.times(bystander))
	}
}
