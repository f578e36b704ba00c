package resp

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"os/exec"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// refusingOnce refuses the first command, and counts the others.
type refusingOnce struct {
	code command.Code
	seen atomic.Int64
}

func (*refusingOnce) OrdersWrites() bool { return true }

func (r *refusingOnce) Open(deliver func(submit.Pack)) submit.Source {
	return sourceFunc(func(commands submit.Pack) {
		var replies submit.Pack
		for tag, _, rest, ok := commands.Next(); ok; tag, _, rest, ok = rest.Next() {
			reply := command.AppendInt(nil, 1)
			if r.seen.Add(1) == 1 {
				reply = command.AppendError(nil, r.code, "not now")
			}
			replies = replies.Append(tag, reply)
		}
		deliver(replies)
	})
}

// sendThree returns an error unless the first of a pipeline's three commands is reported as refused, and the others ran once.
func sendThree(t *testing.T, code command.Code, options redis.Options) error {
	backend := &refusingOnce{code: code}
	_, options.Addr = start(t, Config{Backend: backend})
	options.ReadTimeout = timeout
	client := redis.NewClient(&options)
	defer client.Close()
	pipe := client.Pipeline()
	first, second := pipe.Incr(t.Context(), "a"), pipe.Incr(t.Context(), "b")
	pipe.Incr(t.Context(), "c")
	pipe.Exec(t.Context())
	if second.Err() != nil {
		t.Fatal(second.Err())
	}
	if ran := backend.seen.Load() - 1; ran != 2 || first.Err() == nil {
		return fmt.Errorf("%d of three commands ran, and the first one's error is %v", ran, first.Err())
	}
	return nil
}

func TestGoRedisDoesNotResendWhatHasRun(t *testing.T) {
	for _, code := range []command.Code{command.CodeTryAgain, command.CodeLoading, command.CodeClusterDown} {
		for _, options := range []redis.Options{{}, {Protocol: 2}, {DisableIdentity: true}} {
			if err := sendThree(t, code, options); err != nil {
				t.Error(err)
			}
		}
	}
}

// firstAhead holds the rest of a pipeline back until its first command has been answered.
type firstAhead struct {
	net.Conn
	replies *bufio.Reader
}

func (c firstAhead) Read(b []byte) (int, error) { return c.replies.Read(b) }

func (c firstAhead) Write(b []byte) (int, error) {
	second := max(bytes.LastIndex(b, []byte("*2\r\n$4\r\nincr")), 0)
	if second > 0 {
		must(c.Conn.Write(b[:second]))
		must(c.replies.Peek(1))
	}
	n, err := c.Conn.Write(b[second:])
	return second + n, err
}

func TestGoRedisDoesNotResendAPipelineWhoseFirstCommandCameAlone(t *testing.T) {
	backend := &refusingOnce{code: command.CodeClusterDown}
	_, addr := start(t, Config{Backend: backend})
	client := redis.NewClient(&redis.Options{ReadTimeout: timeout, Dialer: func(context.Context, string, string) (net.Conn, error) {
		conn, err := net.Dial("tcp", addr)
		return firstAhead{conn, bufio.NewReader(conn)}, err
	}})
	defer client.Close()
	pipe := client.Pipeline()
	first, second := pipe.Incr(t.Context(), "a"), pipe.Incr(t.Context(), "b")
	pipe.Exec(t.Context())
	if ran := backend.seen.Load() - 1; ran != 1 || first.Err() == nil || second.Err() != nil {
		t.Errorf("%d commands ran, and the client says %v and %v", ran, first, second)
	}
}

// Such a refusal never reaches the backend, and is written before the next command has been parsed.
func TestARefusalOfStaleInputIsGuardedToo(t *testing.T) {
	var p pipeline
	if p.addAnswered(replyOverloaded); !strings.HasPrefix(string(p.out), "-TRYAGAIN: ") {
		t.Errorf("it is %q", p.out)
	}
}

// The second command is one that waits aside for the first one's reply, and so has no place in the pipeline yet.
func TestARefusalBeforeACommandThatWaitsIsGuardedToo(t *testing.T) {
	backend := &refusingOnce{code: command.CodeTryAgain}
	_, addr := start(t, Config{Backend: backend})
	w := dial(t, addr)
	w.send("INCR a", "INFO")
	w.expect("-TRYAGAIN: …")
}

// repliesAheadOfDoubt refuses a command, and gives UNKNOWN to a write behind it.
func repliesAheadOfDoubt(first command.Kind) string {
	var p pipeline
	p.sawError = func(command.Command, command.Reply) {}
	p.add(command.Op{Kind: first, Key: []byte("a"), N: 1}.Append(nil), false, dates{})
	p.add(command.Op{Kind: command.KindIncrBy, Key: []byte("b"), N: 1}.Append(nil), false, dates{})
	p.add(command.Op{Kind: command.KindGet, Key: []byte("c")}.Append(nil), false, dates{})
	p.takeReady()
	p.completeAll(submit.Pack(nil).Append(0, command.GroupDown).Append(1, command.AppendError(nil, command.CodeUnknown, "late")).Append(2, command.GroupDown))
	return strings.Join(regexp.MustCompile(`(?m)^-[A-Z]+`).FindAllString(string(p.out), -1), " ")
}

// Redisson sends every command that failed again, if the first error of its batch begins as a refusal does.
func TestARefusedReadDoesNotHideAWriteInDoubt(t *testing.T) {
	if got := repliesAheadOfDoubt(command.KindGet); got != "-UNKNOWN -UNKNOWN -TRYAGAIN" {
		t.Error(got)
	}
	knownbug.Expect(t, "A19", "^-TRYAGAIN -UNKNOWN", func() error {
		if got := repliesAheadOfDoubt(command.KindIncrBy); strings.HasPrefix(got, "-TRYAGAIN") {
			return errors.New(got)
		}
		return nil
	})
}

// A starved connection's pipeline is reset, and its tags begin again.
func TestAnOldDoubtIsForgottenWithItsTags(t *testing.T) {
	var p pipeline
	p.sawError = func(command.Command, command.Reply) {}
	read := command.Op{Kind: command.KindGet, Key: []byte("a")}.Append(nil)
	p.add(read, false, dates{})
	p.add(command.Op{Kind: command.KindIncrBy, Key: []byte("b"), N: 1}.Append(nil), false, dates{})
	p.takeReady()
	p.completeAll(submit.Pack(nil).Append(0, command.GroupDown).Append(1, command.AppendError(nil, command.CodeUnknown, "late")))
	p.reset()
	p.add(read, false, dates{})
	p.takeReady()
	p.completeAll(submit.Pack(nil).Append(0, command.GroupDown))
	if !strings.HasPrefix(string(p.out), "-TRYAGAIN") {
		t.Errorf("a refused read got %q", p.out)
	}
}

// unnamed hides go-redis's greeting, which its older versions do not send.
type unnamed struct{ net.Conn }

func (u unnamed) Write(b []byte) (int, error) {
	return u.Conn.Write([]byte(strings.ReplaceAll(string(b), "hello", "HELLO")))
}

func TestAnUnknownClientDoesNotResendWhatHasRun(t *testing.T) {
	err := sendThree(t, command.CodeTryAgain, redis.Options{DisableIdentity: true, Dialer: func(_ context.Context, network, addr string) (net.Conn, error) {
		conn, err := net.Dial(network, addr)
		return unnamed{conn}, err
	}})
	if err != nil {
		t.Error(err)
	}
}

// With a key of that length, the usual script exactly fills a connection's first buffer.
func TestDjangoRedisNeverOverwritesACounter(t *testing.T) {
	const program = `
import sys, django.conf
django.conf.settings.configure(CACHES={"default": {"BACKEND": "django_redis.cache.RedisCache", "LOCATION": "redis://" + sys.argv[1]}})
from django.core.cache import cache
try:
    cache.incr("k" * 225, ignore_key_check=sys.argv[2] == "true")
except Exception as error:
    print(type(error).__name__)`
	for i, code := range []command.Code{command.CodeTryAgain, command.CodeClusterDown, command.CodeUnknown} {
		backend := &refusingOnce{code: code}
		_, addr := start(t, Config{Backend: backend})
		output, err := exec.Command(stockPython(t), "-c", program, addr, fmt.Sprint(i == 1)).CombinedOutput()
		if seen := backend.seen.Load(); err != nil || seen != 1 || !strings.HasSuffix(string(output), "Error\n") {
			t.Errorf("after an error of code %d, it had sent %d commands, and said %s (%v)", code, seen, output, err)
		}
	}
}

func TestRedisPyDoesNotResendWhatHasRun(t *testing.T) {
	const program = `
import sys, redis
host, port = sys.argv[1].split(":")
client = redis.Redis(host, int(port), socket_timeout=60)
pipe = client.pipeline(transaction=False)
for key in sys.argv[2]:
    pipe.incr(key)
print(sum(reply == 1 for reply in pipe.execute(raise_on_error=False)))`
	for _, c := range []struct {
		keys          string
		before, acked int
	}{{"abc", 0, 2}, {"abc", 1, 2}, {"abc", 2, 2}, {"a", 0, 0}} {
		backend := &refusingOnce{code: command.CodeLoading}
		backend.seen.Store(int64(-c.before))
		_, addr := start(t, Config{Backend: backend})
		output, err := exec.Command(stockPython(t), "-c", program, addr, c.keys).CombinedOutput()
		if ran := int(backend.seen.Load()) + c.before - 1; err != nil || ran != c.acked || string(output) != fmt.Sprintln(c.acked) {
			t.Errorf("with a refusal after %d of %s, %d ran, and it counted %s (%v)", c.before, c.keys, ran, output, err)
		}
	}
}

func stockPython(t *testing.T) string {
	return longtest.Need(t, "../../../../.tools/limiters-python/bin/python", "make tools")
}

// redis-py writes a pipeline of over 6,000 bytes in pieces, and here the server is quicker than the next piece.
func TestRedisPyDoesNotResendAPipelineThatCameInPieces(t *testing.T) {
	const program = `
import sys, time, redis
class Slow(redis.Connection):
    def send_packed_command(self, pieces, check_health=True):
        for piece in pieces:
            super().send_packed_command([piece], check_health)
            time.sleep(0.02)
host, port = sys.argv[1].split(":")
retry = redis.retry.Retry(redis.backoff.NoBackoff(), 3)
pool = redis.ConnectionPool(Slow, host=host, port=int(port), socket_timeout=60, retry=retry)
pipe = redis.Redis(connection_pool=pool).pipeline(transaction=False)
pipe.set("a", "x" * 5990).incr("b")
print(sum(reply == 1 or reply is False for reply in pipe.execute(raise_on_error=False)))`
	const acked = 1
	for before := range 2 {
		backend := &refusingOnce{code: command.CodeLoading}
		backend.seen.Store(int64(-before))
		_, addr := start(t, Config{Backend: backend})
		output, err := exec.Command(stockPython(t), "-c", program, addr).CombinedOutput()
		if ran := int(backend.seen.Load()) + before - 1; err != nil || ran != acked || string(output) != fmt.Sprintln(acked) {
			t.Errorf("with a refusal after %d, %d ran, and it counted %s (%v)", before, ran, output, err)
		}
	}
}

// refusingKey refuses the commands on the key "no". It answers each pack from its end.
type refusingKey command.Code

func (refusingKey) OrdersWrites() bool { return true }

func (code refusingKey) Open(deliver func(submit.Pack)) submit.Source {
	return sourceFunc(func(commands submit.Pack) {
		var replies submit.Pack
		for tag, cmd, rest, ok := commands.Next(); ok; tag, cmd, rest, ok = rest.Next() {
			reply := command.AppendInt(nil, 1)
			for op := range command.Command(cmd).Ops() {
				if string(op.Key) == "no" {
					reply = command.AppendError(nil, command.Code(code), "not now")
				}
			}
			replies = append(submit.Pack{}.Append(tag, reply), replies...)
		}
		deliver(replies)
	})
}

func TestNoRefusalHasAPrefixThatClientsRetry(t *testing.T) {
	for _, code := range []command.Code{command.CodeTryAgain, command.CodeClusterDown, command.CodeLoading} {
		_, addr := start(t, Config{Backend: refusingKey(code), Browser: constant(nil)})
		w, among := dial(t, addr), "-"+code.String()+": not now"
		for _, pipeline := range []string{
			"INCR no → " + among,
			"INCR no → " + among + "\nINCR a → 1",
			"INCR a → 1\nINCR no → " + among + "\nINCR b → 1",
			"INCR a → 1\nINCR no → " + among,
			"INCR a → 1\nINFO → …\nINCR no → " + among, // all before it is answered when it is run
			"INCR a → 1\nDBSIZE → -TRYAGAIN: …",
			"MULTI → OK\nINCR a → QUEUED\nINCR no → QUEUED\nEXEC → " + among,
			"MULTI → OK", "INCR no → QUEUED", "EXEC → " + among + "\nINCR a → 1",
			"INCR no → " + among,
		} {
			w.play(pipeline)
		}
		// Only a part of the next command has come.
		must(w.Write([]byte("INCR no\r\nINC")))
		w.expect(among)
		w.play("R no → " + among)
		w.play("INCR no → " + among)
	}
}

// Such a refusal waits in its slot, for the reply before it.
func TestARefusalOfStaleInputBehindAnotherCommandIsGuardedToo(t *testing.T) {
	var p pipeline
	p.add(command.Op{Kind: command.KindIncrBy, Key: []byte("a"), N: 1}.Append(nil), false, dates{})
	p.takeReady()
	p.addAnswered(replyOverloaded)
	if p.complete(0, command.AppendInt(nil, 1)); !strings.HasPrefix(string(p.out), ":1\r\n-TRYAGAIN: ") {
		t.Errorf("it is %q", p.out)
	}
}
