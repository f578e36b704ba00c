package server_test

import (
	"io"
	"net/http"
	"strings"
	"testing"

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
