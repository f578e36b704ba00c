//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"syscall"
	"time"

	common "github.com/envoyproxy/go-control-plane/envoy/extensions/common/ratelimit/v3"
	rls "github.com/envoyproxy/go-control-plane/envoy/service/ratelimit/v3"
	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/logging"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	tallyhouse "github.com/tallyhouse/tallyhouse/client"
)

// poolSize is how many connections an instance keeps. It is go-redis's default on ten cores.
const poolSize = 100

// dialer gives each instance a loopback address of its own, as its machine would have. One would run out of ports.
func dialer(instance int) *net.Dialer {
	return &net.Dialer{
		Timeout:   5 * time.Second,
		LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 1, 0, byte(1+instance))},
		Control: func(_, _ string, socket syscall.RawConn) error {
			return socket.Control(func(fd uintptr) { unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1) })
		},
	}
}

func newRedisClient(s *site, instance int) (client, error) {
	logging.Disable()
	c := redis.NewClient(&redis.Options{
		Addr: s.resp[instance%len(s.resp)], Dialer: dialer(instance).DialContext,
		PoolSize: poolSize, MaxRetries: -1, ReadTimeout: stockGiveUp(),
		OnConnect: func(ctx context.Context, conn *redis.Conn) error {
			if !*named {
				return nil
			}
			return conn.Do(ctx, "TH.DEADLINE", stockGiveUp().Milliseconds()).Err()
		},
	})
	try := func(ctx context.Context, key int) error { return c.IncrBy(ctx, "used:"+strconv.Itoa(key), 1).Err() }
	return client{try, func() { c.Close() }}, nil
}

// newHTTPClient dials whenever all its connections are busy, as net/http does by default. The limit
// only keeps all the instances together within the 20,000 files that a process may often have.
func newHTTPClient(s *site, instance int) (client, error) {
	transport := &http.Transport{DialContext: dialer(instance).DialContext, MaxIdleConnsPerHost: poolSize, MaxConnsPerHost: 4 * poolSize}
	url := "http://" + s.http[instance%len(s.http)] + "/v1/add"
	try := func(ctx context.Context, key int) error {
		request, err := http.NewRequestWithContext(ctx, "POST", url, strings.NewReader(fmt.Sprintf(`{"key": "used:%d", "n": 1}`, key)))
		if err != nil {
			return err
		}
		if *named {
			request.Header.Set("Tallyhouse-Deadline-Ms", fmt.Sprint(stockGiveUp().Milliseconds()))
		}
		response, err := transport.RoundTrip(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if _, err = io.Copy(io.Discard, response.Body); err == nil && response.StatusCode != http.StatusOK {
			err = errors.New(response.Status)
		}
		return err
	}
	return client{try, transport.CloseIdleConnections}, nil
}

func newGRPCClient(s *site, instance int) (client, error) {
	conn, err := grpc.NewClient(s.grpc[instance%len(s.grpc)], grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		return client{}, err
	}
	service := rls.NewRateLimitServiceClient(conn)
	try := func(ctx context.Context, key int) error {
		entries := []*common.RateLimitDescriptor_Entry{{Key: "account", Value: strconv.Itoa(key)}}
		response, err := service.ShouldRateLimit(told(ctx), &rls.RateLimitRequest{Domain: "storm", Descriptors: []*common.RateLimitDescriptor{{Entries: entries}}})
		if err == nil && response.OverallCode != rls.RateLimitResponse_OK {
			err = errors.New("the call was shed") // no limit is near
		}
		return err
	}
	return client{try, func() { conn.Close() }}, nil
}

func newGoClient(s *site, _ int) (client, error) {
	c, err := tallyhouse.Dial(context.Background(), s.resp)
	if err != nil {
		return client{}, err
	}
	try := func(ctx context.Context, key int) error { return c.Add(told(ctx), "used:"+strconv.Itoa(key), 1) }
	return client{try, func() { c.Close() }}, nil
}

// told is what a library learns of a try's context.
func told(ctx context.Context) context.Context {
	if *named {
		return ctx
	}
	return unnamed{ctx}
}

// unnamed hides a deadline from a library, which would tell the server of it.
type unnamed struct{ context.Context }

func (unnamed) Deadline() (time.Time, bool) { return time.Time{}, false }
