package resp

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/tallyhouse/tallyhouse/internal/command"
	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/submit"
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

func TestGoRedisStillResendsALoneCommand(t *testing.T) {
	_, addr := start(t, Config{Backend: &refusingOnce{code: command.CodeTryAgain}})
	client := redis.NewClient(&redis.Options{Addr: addr, ReadTimeout: timeout})
	defer client.Close()
	if err := client.Incr(t.Context(), "a").Err(); err != nil {
		t.Error(err)
	}
}

// Such a refusal never reaches the backend, and is written before the next command has been parsed.
func TestARefusalOfStaleInputIsGuardedToo(t *testing.T) {
	var p pipeline
	p.quirks.see([][]byte{[]byte("client"), []byte("setinfo"), []byte("LIB-NAME"), []byte("go-redis(,go1.26)")}, false)
	if p.addAnswered(replyOverloaded); !strings.HasPrefix(string(p.out), "-TRYAGAIN: ") {
		t.Errorf("it is %q", p.out)
	}
}

// unnamed hides go-redis's greeting, which its older versions do not send.
type unnamed struct{ net.Conn }

func (u unnamed) Write(b []byte) (int, error) {
	return u.Conn.Write([]byte(strings.ReplaceAll(string(b), "hello", "HELLO")))
}

func TestAnUnknownClientDoesNotResendWhatHasRun(t *testing.T) {
	knownbug.Expect(t, "A client that resends a whole pipeline for one refusal can be charged twice.", func() error {
		return sendThree(t, command.CodeTryAgain, redis.Options{DisableIdentity: true, Dialer: func(_ context.Context, network, addr string) (net.Conn, error) {
			conn, err := net.Dial(network, addr)
			return unnamed{conn}, err
		}})
	})
}

func TestDjangoRedisNeverOverwritesACounter(t *testing.T) {
	const python, program = "../../../.tools/limiters-python/bin/python", `
import sys, django.conf
django.conf.settings.configure(CACHES={"default": {"BACKEND": "django_redis.cache.RedisCache", "LOCATION": "redis://" + sys.argv[1]}})
from django.core.cache import cache
try:
    cache.incr("k", ignore_key_check=sys.argv[2] == "true")
except Exception as error:
    print(type(error).__name__)`
	if _, err := os.Stat(python); err != nil && os.Getenv("CI") != "true" {
		t.Skip("it needs django-redis: make tools")
	}
	for i, code := range []command.Code{command.CodeTryAgain, command.CodeClusterDown, command.CodeUnknown} {
		backend := &refusingOnce{code: code}
		_, addr := start(t, Config{Backend: backend})
		output, err := exec.Command(python, "-c", program, addr, fmt.Sprint(i == 1)).CombinedOutput()
		if seen := backend.seen.Load(); err != nil || seen != 1 || !strings.HasSuffix(string(output), "Error\n") {
			t.Errorf("after an error of code %d, it had sent %d commands, and said %s (%v)", code, seen, output, err)
		}
	}
}
