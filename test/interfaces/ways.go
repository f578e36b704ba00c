//go:build linux

package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"time"

	common "github.com/envoyproxy/go-control-plane/envoy/extensions/common/ratelimit/v3"
	rls "github.com/envoyproxy/go-control-plane/envoy/service/ratelimit/v3"
	"github.com/redis/go-redis/v9"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/tallyhouse/tallyhouse/client"
)

const (
	// No window fills, and hardly any run sees one end.
	limit, period = 1_000_000_000, 365 * 24 * time.Hour
	// envoys is how many gRPC connections share the calls.
	envoys = 16
)

var rules = fmt.Sprintf("domain: timed\ndescriptors:\n  - key: account\n    rate_limit: {unit: year, requests_per_unit: %d}\n", limit)

// A taker takes 1 from a key's window, and returns what is left. It is safe for concurrent use.
type taker func(key string) (remaining int64, err error)

// A way is an interface. Its connections end with the context.
type way struct {
	name    string
	connect func(context.Context, *site) (taker, error)
}

var ways = []way{{"RESP", overRESP}, {"script", byScript}, {"HTTP", overHTTP}, {"gRPC", overGRPC}, {"Go client", byGoClient}}

func dialRedis(ctx context.Context, s *site) *redis.Client {
	c := redis.NewClient(&redis.Options{Addr: s.edge.Addr, TLSConfig: s.tls, PoolSize: *callers, MaxRetries: -1})
	context.AfterFunc(ctx, func() { c.Close() })
	return c
}

func remainingOf(reply *redis.Cmd) (int64, error) {
	numbers, err := reply.Int64Slice()
	if err != nil || len(numbers) < 2 || numbers[0] != 1 {
		return 0, err // without an error, that is a wrong answer
	}
	return numbers[1], nil
}

func overRESP(ctx context.Context, s *site) (taker, error) {
	c := dialRedis(ctx, s)
	return func(key string) (int64, error) {
		return remainingOf(c.Do(ctx, "TH.WINDOW", key, 1, limit, period.Milliseconds()))
	}, nil
}

func byScript(ctx context.Context, s *site) (taker, error) {
	c, script := dialRedis(ctx, s), redis.NewScript("return redis.call('TH.WINDOW', KEYS[1], 1, ARGV[1], ARGV[2])")
	return func(key string) (int64, error) {
		return remainingOf(script.Run(ctx, c, []string{key}, limit, period.Milliseconds()))
	}, script.Load(ctx, c).Err()
}

func overHTTP(ctx context.Context, s *site) (taker, error) {
	c := &http.Client{Transport: &http.Transport{TLSClientConfig: s.tls, MaxIdleConnsPerHost: *callers, MaxConnsPerHost: *callers}}
	context.AfterFunc(ctx, c.CloseIdleConnections)
	url := "http://" + s.edge.HTTP + "/v1/window"
	if s.tls != nil {
		url = strings.Replace(url, "http", "https", 1)
	}
	return func(key string) (int64, error) {
		request := fmt.Sprintf(`{"key": %q, "n": 1, "limit": %d, "period_ms": %d}`, key, limit, period.Milliseconds())
		response, err := c.Post(url, "application/json", strings.NewReader(request))
		if err != nil {
			return 0, err
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		if err != nil || response.StatusCode != http.StatusOK {
			return 0, errors.Join(err, fmt.Errorf("%s: %s", response.Status, body))
		}
		var answer client.Decision
		if json.Unmarshal(body, &answer) != nil || !answer.Granted {
			return 0, nil
		}
		return answer.Remaining, nil
	}, nil
}

func overGRPC(ctx context.Context, s *site) (taker, error) {
	transport := insecure.NewCredentials()
	if s.tls != nil {
		transport = credentials.NewTLS(s.tls)
	}
	var services [envoys]rls.RateLimitServiceClient
	for i := range services {
		conn, err := grpc.NewClient(s.edge.GRPC, grpc.WithTransportCredentials(transport))
		if err != nil {
			return nil, err
		}
		context.AfterFunc(ctx, func() { conn.Close() })
		services[i] = rls.NewRateLimitServiceClient(conn)
	}
	return func(key string) (int64, error) {
		account := &common.RateLimitDescriptor{Entries: []*common.RateLimitDescriptor_Entry{{Key: "account", Value: key}}}
		response, err := services[rand.IntN(envoys)].ShouldRateLimit(ctx, &rls.RateLimitRequest{Domain: "timed", Descriptors: []*common.RateLimitDescriptor{account}})
		if err != nil {
			return 0, err
		}
		if response.OverallCode != rls.RateLimitResponse_OK || len(response.Statuses) != 1 {
			return 0, errors.New("the call was shed")
		}
		return int64(response.Statuses[0].LimitRemaining), nil
	}, nil
}

// byGoClient goes straight to the replicas, since that client does an edge's work itself.
func byGoClient(ctx context.Context, s *site) (taker, error) {
	var options []client.Option
	if s.tls != nil {
		options = append(options, client.WithTLS(s.tls))
	}
	c, err := client.Dial(ctx, s.Addrs(), options...)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { c.Close() })
	return func(key string) (int64, error) {
		answer, err := c.Window(ctx, key, 1, limit, period)
		if !answer.Granted {
			return 0, err
		}
		return answer.Remaining, err
	}, nil
}
