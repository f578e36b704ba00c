package server_test

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/client"
	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
)

func TestAnIdempotencyKeyWithoutATimeFitsALowLimit(t *testing.T) {
	t.Parallel()
	c := localtest.New(t, local.Config{Replicas: 1, Edges: 1})
	c.Replicas[0].Flags = append(c.Replicas[0].Flags, "--max-id-life", "10m")
	must(t, c.Start(localtest.Context(t)))
	add := func(p *local.Process, key, ttlMs string) (status int) {
		request, err := http.NewRequestWithContext(t.Context(), "POST", "http://"+p.HTTP+"/v1/add", strings.NewReader(`{"key":"k","n":1}`))
		must(t, err)
		request.Header = http.Header{"Content-Type": {"application/json"}, "Idempotency-Key": {key}, "Idempotency-Ttl-Ms": {ttlMs}}
		response, err := http.DefaultClient.Do(request)
		must(t, err)
		defer response.Body.Close()
		_, _ = io.Copy(io.Discard, response.Body)
		return response.StatusCode
	}
	for _, p := range c.Processes() {
		eventually(t, p.Name+" takes a key that sets no time", func() bool { return add(p, "order", "") == http.StatusOK })
		eventually(t, p.Name+" refuses a time beyond the limit", func() bool { return add(p, "another", "3600000") == http.StatusBadRequest })
	}
	eventually(t, "the tries have added one", func() bool { return connect(t, c.Edges[0]).Get(t.Context(), "k").Val() == "1" })
}

func TestATopUpsIDLivesAsLongAsItMay(t *testing.T) {
	t.Parallel()
	for flag, longest := range map[string]time.Duration{"--max-hold-life=1m": 7 * 24 * time.Hour, "--max-id-life=100h": 100 * time.Hour} {
		c := localtest.Start(t, local.Config{Replicas: 1, Edges: 1, ServeFlags: []string{flag}})
		ctx, edge := t.Context(), c.Edges[0]
		native, err := client.Dial(ctx, []string{edge.Addr})
		must(t, err)
		defer native.Close()
		post := func(path, body, id string) {
			request, err := http.NewRequestWithContext(ctx, "POST", "http://"+edge.HTTP+path, strings.NewReader(body))
			must(t, err)
			request.Header = http.Header{"Content-Type": {"application/json"}, "Idempotency-Key": {id}}
			response, err := http.DefaultClient.Do(request)
			must(t, err)
			if response.Body.Close(); response.StatusCode != http.StatusOK {
				t.Fatalf("%s %s gets %s", path, body, response.Status)
			}
		}
		for range 2 {
			post("/v1/set", `{"key":"k","value":1000}`, "paid-set")
			post("/v1/add", `{"key":"k","n":100}`, "paid-add")
			post("/v1/add", `{"key":"k","n":-2}`, "used-add")
			post("/v1/debit", `{"key":"k","n":1}`, "used-debit")
			must(t, native.TopUp(ctx, "paid-go", "k", 10))
		}
		redis := connect(t, edge)
		page, err := redis.Do(ctx, "TH.LIST", "IDS", "", 0, "COUNT", 1000).Slice()
		must(t, err)
		if balance, ids := redis.Get(ctx, "k").Val(), page[1].([]any); balance != "1107" || len(ids) != 5 {
			t.Fatalf("with %s the balance is %s, and the ids are %v", flag, balance, ids)
		}
		for _, item := range page[1].([]any) {
			id, left, want := item.([]any)[0].(string), time.Duration(item.([]any)[1].(int64))*time.Millisecond, time.Hour
			if strings.Contains(id, "paid-") {
				want = longest
			}
			if (left - want).Abs() > 10*time.Minute {
				t.Errorf("with %s, %s has %v left, and not %v", flag, id, left, want)
			}
		}
	}
}
