package server_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tallyhouse/tallyhouse/client"
	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
)

// A try is one request, spelled for each protocol. In the texts, @ stands for the prefix of its names.
type try struct {
	resp, path, body string
	call             func(c goCalls, prefix string) (yes bool, err error)
}

// goCalls is the Go client, with an id or without.
type goCalls interface {
	Add(ctx context.Context, key string, n int64) error
	Debit(ctx context.Context, key string, n int64) (client.Decision, error)
	Reserve(ctx context.Context, key, hold string, n int64, ttl time.Duration) (client.Decision, error)
	Settle(ctx context.Context, key, hold string, actual int64) (client.Settlement, error)
	All(ctx context.Context, checks ...client.Check) (client.Verdict, error)
}

const (
	reserveFields = `"key":"@budget","hold":"h","n":60,"ttl_ms":3600000`
	limitWords    = "DEBIT @credit 60 TAKE @rate 1 1 3000000000000 WINDOW @calls 1 1 3000000000000"
	limitChecks   = `{"op":"debit","key":"@credit","n":60},{"op":"take","key":"@rate","n":1,"limit":1,"period_ms":3000000000000},` +
		`{"op":"window","key":"@calls","n":1,"limit":1,"period_ms":3000000000000}`
)

// chargeLimits uses up limits that have room for one request, so a second charge would be refused.
func chargeLimits(c goCalls, p string, checks ...client.Check) (bool, error) {
	const period = 3_000_000_000_000 * time.Millisecond
	v, err := c.All(context.Background(), append(checks, client.Debit(p+"credit", 60),
		client.Take(p+"rate", 1, client.Rate{Limit: 1, Period: period}), client.Window(p+"calls", 1, 1, period))...)
	return v.Granted, err
}

var (
	tryAdd = try{"TH.ADD @budget -10", "add", `{"key":"@budget","n":-10}`, func(c goCalls, p string) (bool, error) {
		return true, c.Add(context.Background(), p+"budget", -10)
	}}
	tryDebit = try{"TH.DEBIT @budget 60", "debit", `{"key":"@budget","n":60}`, func(c goCalls, p string) (bool, error) {
		d, err := c.Debit(context.Background(), p+"budget", 60)
		return d.Granted, err
	}}
	tryReserve = try{"TH.RESERVE @budget h 60 3600000", "reserve", "{" + reserveFields + "}", func(c goCalls, p string) (bool, error) {
		d, err := c.Reserve(context.Background(), p+"budget", "h", 60, time.Hour)
		return d.Granted, err
	}}
	trySettle = try{"TH.SETTLE @budget h 10", "settle", `{"key":"@budget","hold":"h","actual":10}`, func(c goCalls, p string) (bool, error) {
		s, err := c.Settle(context.Background(), p+"budget", "h", 10)
		return s.Found, err
	}}
	tryLimits = try{"TH.ALL " + limitWords, "all", `{"checks":[` + limitChecks + "]}", func(c goCalls, p string) (bool, error) {
		return chargeLimits(c, p)
	}}
	tryReserveAndLimits = try{
		"TH.ALL RESERVE @budget h 60 3600000 " + limitWords, "all", `{"checks":[{"op":"reserve",` + reserveFields + "}," + limitChecks + "]}",
		func(c goCalls, p string) (bool, error) {
			return chargeLimits(c, p, client.Reserve(p+"budget", "h", 60, time.Hour))
		},
	}
)

// A sender sends a try, under an id unless that is empty. It returns "yes", "no", "settled already", or what else went wrong.
type sender func(x try, prefix, id string) string

func verdictOf(yes bool, err error) string {
	switch {
	case err != nil && strings.Contains(err.Error(), "settled already"):
		return "settled already"
	case err != nil:
		return err.Error()
	case yes:
		return "yes"
	}
	return "no"
}

// respSender sends commands as they are, or has a script call them.
func respSender(t *testing.T, p *local.Process, inScript bool) sender {
	c := connect(t, p)
	return func(x try, prefix, id string) string {
		text := x.resp
		if id != "" {
			text = "TH.ONCE @" + id + " 60000 " + text
		}
		if inScript {
			text = "EVAL return(redis.call(unpack(ARGV))) 5 @budget @credit @rate @calls @" + id + " " + text
		}
		var args []any
		for word := range strings.FieldsSeq(strings.ReplaceAll(text, "@", prefix)) {
			args = append(args, word)
		}
		var reply *redis.Cmd
		eventually(t, text+" runs", func() bool {
			reply = c.Do(t.Context(), args...)
			return !redis.HasErrorPrefix(reply.Err(), "TRYAGAIN")
		})
		items, isVerdict := reply.Val().([]any)
		return verdictOf(!isVerdict || items[0] == int64(1), reply.Err())
	}
}

func httpSender(t *testing.T, p *local.Process) sender {
	return func(x try, prefix, id string) string {
		var reply struct {
			Granted, Found bool
			Message        string
		}
		status := 0
		eventually(t, x.body+" runs", func() bool {
			request, err := http.NewRequestWithContext(t.Context(), "POST", "http://"+p.HTTP+"/v1/"+x.path, strings.NewReader(strings.ReplaceAll(x.body, "@", prefix)))
			must(t, err)
			if request.Header.Set("Content-Type", "application/json"); id != "" {
				request.Header.Set("Idempotency-Key", prefix+id)
			}
			response, err := http.DefaultClient.Do(request)
			must(t, err)
			defer response.Body.Close()
			must(t, json.NewDecoder(response.Body).Decode(&reply))
			status = response.StatusCode
			return status != http.StatusServiceUnavailable
		})
		if status != http.StatusOK {
			return verdictOf(false, errors.New(reply.Message))
		}
		return verdictOf(reply.Granted || reply.Found || x.path == "add", nil)
	}
}

func goSender(t *testing.T, p *local.Process) sender {
	c, err := client.Dial(localtest.Context(t), []string{p.Addr})
	must(t, err)
	t.Cleanup(func() { c.Close() })
	return func(x try, prefix, id string) string {
		var calls goCalls = c
		if id != "" {
			calls = c.Once(prefix+id, time.Minute)
		}
		var yes bool
		eventually(t, x.resp+" runs", func() bool {
			yes, err = x.call(calls, prefix)
			return !errors.Is(err, client.ErrUnavailable)
		})
		return verdictOf(yes, err)
	}
}

type retryStep struct {
	try
	id, want string
}

// safeRetries each begin with a budget and a credit of 100.
var safeRetries = []struct {
	name           string
	steps          []retryStep
	budget, credit int64
}{
	{"a reserve", []retryStep{{tryReserve, "", "yes"}, {tryReserve, "", "yes"}}, 40, 100},
	{"a reserve with limits", []retryStep{{tryReserveAndLimits, "", "yes"}, {tryReserveAndLimits, "", "yes"}}, 40, 40},
	{"a settle", []retryStep{{tryReserve, "", "yes"}, {trySettle, "", "yes"}, {trySettle, "", "no"}}, 90, 100},
	{"a late reserve", []retryStep{{tryReserve, "", "yes"}, {trySettle, "", "yes"}, {tryReserve, "", "settled already"}, {trySettle, "", "no"}}, 90, 100},
	{
		"a late reserve with limits",
		[]retryStep{{tryReserveAndLimits, "", "yes"}, {trySettle, "", "yes"}, {tryReserveAndLimits, "", "settled already"}, {trySettle, "", "no"}}, 90, 40,
	},
	{"an add with an id", []retryStep{{tryAdd, "a", "yes"}, {tryAdd, "a", "yes"}}, 90, 100},
	{"a debit with an id", []retryStep{{tryDebit, "a", "yes"}, {tryDebit, "a", "yes"}}, 40, 100},
	{"limits with an id", []retryStep{{tryLimits, "a", "yes"}, {tryLimits, "a", "yes"}}, 100, 40},
	{"a settle with an id", []retryStep{{tryReserve, "", "yes"}, {trySettle, "a", "yes"}, {trySettle, "a", "yes"}}, 90, 100},
	{"a late reserve with an id", []retryStep{{tryReserveAndLimits, "a", "yes"}, {trySettle, "", "yes"}, {tryReserveAndLimits, "a", "yes"}}, 90, 40},
}

// The tries go to a replica and an edge in turn.
func TestEveryRetryThatTheGuidesCallSafeIsSafe(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Config{Replicas: 1, Edges: 1, ServeFlags: smallBounds})
	replica, edge := c.Replicas[0], c.Edges[0]
	admin := connect(t, replica)
	for protocol, senders := range map[string][2]sender{
		"RESP":   {respSender(t, replica, false), respSender(t, edge, false)},
		"script": {respSender(t, replica, true), respSender(t, edge, true)},
		"HTTP":   {httpSender(t, replica), httpSender(t, edge)},
		"Go":     {goSender(t, replica), goSender(t, edge)},
	} {
		for i, retry := range safeRetries {
			prefix := fmt.Sprint(protocol, i, ":")
			must(t, admin.MSet(t.Context(), prefix+"budget", 100, prefix+"credit", 100).Err())
			for n, step := range retry.steps {
				if got := senders[n%2](step.try, prefix, step.id); got != step.want {
					t.Errorf("%s, by %s: step %d gets %s, and not %s", retry.name, protocol, n+1, got, step.want)
				}
			}
			if budget, credit := get(t, admin, prefix+"budget"), get(t, admin, prefix+"credit"); budget != retry.budget || credit != retry.credit {
				t.Errorf("%s, by %s, leaves %d and %d", retry.name, protocol, budget, credit)
			}
		}
	}
}
