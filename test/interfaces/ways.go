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

// A taker takes 1 from each key's window in one request, and returns what is left in the last. It is safe for concurrent use.
type taker func(keys []string) (remaining int64, err error)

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

func remainingOf(reply []any, err error) (int64, error) {
	if len(reply) < 2 || reply[0] != int64(1) {
		return 0, err // without an error, that is a wrong answer
	}
	remaining, _ := reply[1].(int64)
	return remaining, nil
}

func overRESP(ctx context.Context, s *site) (taker, error) {
	c := dialRedis(ctx, s)
	return func(keys []string) (int64, error) {
		if len(keys) == 1 {
			return remainingOf(c.Do(ctx, "TH.WINDOW", keys[0], 1, limit, period.Milliseconds()).Slice())
		}
		args := []any{"TH.ALL"}
		for _, key := range keys {
			args = append(args, "WINDOW", key, 1, limit, period.Milliseconds())
		}
		replies, err := c.Do(ctx, args...).Slice()
		if len(replies) != 1+len(keys) {
			return 0, err
		}
		last, _ := replies[len(keys)].([]any)
		return remainingOf(last, nil)
	}, nil
}

func byScript(ctx context.Context, s *site) (taker, error) {
	c, script := dialRedis(ctx, s), redis.NewScript("local r for i = 1, #KEYS do r = redis.call('TH.WINDOW', KEYS[i], 1, ARGV[1], ARGV[2]) end return r")
	return func(keys []string) (int64, error) {
		return remainingOf(script.Run(ctx, c, keys, limit, period.Milliseconds()).Slice())
	}, script.Load(ctx, c).Err()
}

func overHTTP(ctx context.Context, s *site) (taker, error) {
	c := &http.Client{Transport: &http.Transport{TLSClientConfig: s.tls, MaxIdleConnsPerHost: *callers, MaxConnsPerHost: *callers}}
	context.AfterFunc(ctx, c.CloseIdleConnections)
	url := "http://" + s.edge.HTTP + "/v1/"
	if s.tls != nil {
		url = strings.Replace(url, "http", "https", 1)
	}
	return func(keys []string) (int64, error) {
		path, request := requestFor(keys)
		response, err := c.Post(url+path, "application/json", strings.NewReader(request))
		if err != nil {
			return 0, err
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		if err != nil || response.StatusCode != http.StatusOK {
			return 0, errors.Join(err, fmt.Errorf("%s: %s", response.Status, body))
		}
		var answer struct {
			client.Decision
			Replies []client.Decision
		}
		if json.Unmarshal(body, &answer) != nil || !answer.Granted {
			return 0, nil
		}
		return append([]client.Decision{answer.Decision}, answer.Replies...)[len(answer.Replies)].Remaining, nil
	}, nil
}

func requestFor(keys []string) (path, body string) {
	var checks []string
	for _, key := range keys {
		checks = append(checks, fmt.Sprintf(`"key": %q, "n": 1, "limit": %d, "period_ms": %d}`, key, limit, period.Milliseconds()))
	}
	if len(keys) == 1 {
		return "window", "{" + checks[0]
	}
	const head = `{"op": "window", `
	return "all", `{"checks": [` + head + strings.Join(checks, ", "+head) + "]}"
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
	return func(keys []string) (int64, error) {
		request := &rls.RateLimitRequest{Domain: "timed"}
		for _, key := range keys {
			account := &common.RateLimitDescriptor{Entries: []*common.RateLimitDescriptor_Entry{{Key: "account", Value: key}}}
			request.Descriptors = append(request.Descriptors, account)
		}
		response, err := services[rand.IntN(envoys)].ShouldRateLimit(ctx, request)
		if err != nil {
			return 0, err
		}
		if response.OverallCode != rls.RateLimitResponse_OK || len(response.Statuses) != len(keys) {
			return 0, errors.New("the call was shed")
		}
		return int64(response.Statuses[len(keys)-1].LimitRemaining), nil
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
	return func(keys []string) (int64, error) {
		if len(keys) == 1 {
			answer, err := c.Window(ctx, keys[0], 1, limit, period)
			if !answer.Granted {
				return 0, err
			}
			return answer.Remaining, err
		}
		var checks []client.Check
		for _, key := range keys {
			checks = append(checks, client.Window(key, 1, limit, period))
		}
		verdict, err := c.All(ctx, checks...)
		if !verdict.Granted || len(verdict.Checks) != len(keys) {
			return 0, err
		}
		return verdict.Checks[len(keys)-1].Remaining, err
	}, nil
}
