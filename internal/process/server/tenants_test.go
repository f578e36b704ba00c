package server_test

import (
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	common "github.com/envoyproxy/go-control-plane/envoy/extensions/common/ratelimit/v3"
	rls "github.com/envoyproxy/go-control-plane/envoy/service/ratelimit/v3"
	"github.com/redis/go-redis/v9"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
)

const tenantSecret = "every tenant's long secret"

// startTenants starts a replica and an edge with users and no TLS. The edge's own
// user only spends.
func startTenants(t *testing.T, flags ...string) *local.Cluster {
	c := newTenants(t, 1, flags...)
	must(t, c.Start(localtest.Context(t)))
	return c
}

func newTenants(t *testing.T, replicas int, flags ...string) *local.Cluster {
	dir, rules := t.TempDir(), t.TempDir()
	users := "users:\n"
	for name, rights := range map[string]string{
		"root":    "role: admin",
		"edge":    "role: spend, prefixes: ['acme:', 'globex:']",
		"gateway": "role: spend, prefixes: ['acme:', 'globex:']",
		"acme":    "role: spend, prefixes: ['acme:']",
		"globex":  "role: spend, prefixes: ['globex:']",
	} {
		users += fmt.Sprintf("- {name: %s, %s, secret_sha256: ['%x']}\n", name, rights, sha256.Sum256([]byte(tenantSecret)))
	}
	for path, text := range map[string]string{
		filepath.Join(dir, "users.yaml"): users,
		filepath.Join(dir, "secret"):     tenantSecret,
		filepath.Join(rules, "acme.yaml"): `{domain: acme, descriptors: [
			{key: user, detailed_metric: true, rate_limit: {unit: day, requests_per_unit: 1000}}]}`,
	} {
		must(t, os.WriteFile(path, []byte(text), 0o600))
	}
	c := localtest.New(t, local.Config{Replicas: replicas, Edges: 1, Rules: rules, ServeFlags: smallBounds})
	for _, p := range c.Processes() {
		p.Flags = append(append(p.Flags, "--users", filepath.Join(dir, "users.yaml")), flags...)
		p.Client.Authorization = "Bearer root:" + tenantSecret
	}
	c.Edges[0].Flags = append(c.Edges[0].Flags, "--user", "edge", "--secret-file", filepath.Join(dir, "secret"))
	return c
}

// The functions below each use a new connection.

func respAs(t *testing.T, p *local.Process, user string, command ...any) error {
	client := redis.NewClient(&redis.Options{Addr: p.Addr, Username: user, Password: tenantSecret, MaxRetries: -1, ReadTimeout: localtest.Timeout})
	defer client.Close()
	return client.Do(t.Context(), command...).Err()
}

// httpAs sends "METHOD path [body]" with headers as "Name: value", and returns the
// status and the body, or an error's text.
func httpAs(t *testing.T, p *local.Process, user, request string, headers ...string) string {
	method, rest, _ := strings.Cut(request, " ")
	path, body, _ := strings.Cut(rest, " ")
	r, err := http.NewRequestWithContext(localtest.Context(t), method, "http://"+p.HTTP+path, strings.NewReader(body))
	must(t, err)
	if r.Close = true; user != "" {
		r.SetBasicAuth(user, tenantSecret)
	}
	for _, header := range headers {
		name, value, _ := strings.Cut(header, ": ")
		r.Header.Set(name, value)
	}
	r.Host = r.Header.Get("Host")
	response, err := new(http.Transport).RoundTrip(r)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return fmt.Sprint(response.StatusCode, " ", strings.TrimSpace(string(text)))
}

func grpcAs(t *testing.T, p *local.Process, user, customer string) error {
	conn, err := grpc.NewClient(p.GRPC, grpc.WithTransportCredentials(insecure.NewCredentials()))
	must(t, err)
	defer conn.Close()
	ctx := metadata.AppendToOutgoingContext(localtest.Context(t), "authorization", "Bearer "+user+":"+tenantSecret)
	_, err = rls.NewRateLimitServiceClient(conn).ShouldRateLimit(ctx, &rls.RateLimitRequest{Domain: "acme",
		Descriptors: []*common.RateLimitDescriptor{{Entries: []*common.RateLimitDescriptor_Entry{{Key: "user", Value: customer}}}}})
	return err
}

func TestATenantCannotTakeAGatewaysIdempotencyKey(t *testing.T) {
	t.Parallel()
	c := startTenants(t)
	must(t, respAs(t, c.Replicas[0], "root", "SET", "globex:budget", 100))
	for _, id := range []string{"acme:http:gateway:order-1", "@http:gateway:order-1"} {
		respAs(t, c.Edges[0], "acme", "TH.ONCE", id, 600_000, "TH.DEBIT", "acme:budget", 1)
	}
	for _, p := range []*local.Process{c.Edges[0], c.Replicas[0]} {
		got := httpAs(t, p, "gateway", `POST /v1/debit {"key":"globex:budget","n":10}`, "Idempotency-Key: order-1")
		if got != `200 {"balance":90,"granted":true}` {
			t.Errorf("%s answered %s", p.Name, got)
		}
	}
}

func TestMetricsShowATenantOnlyItsOwnDomains(t *testing.T) {
	t.Parallel()
	edge := startTenants(t).Edges[0]
	must(t, grpcAs(t, edge, "acme", "ann"))
	for user, want := range map[string]bool{"root": true, "acme": true, "globex": false} {
		page := httpAs(t, edge, user, "GET /metrics")
		if !strings.Contains(page, "tallyhouse_envoy_calls_total") || strings.Contains(page, "user_ann") != want {
			t.Errorf("%s should see the totals, and acme's customer: %t", user, want)
		}
	}
}

func TestWithoutUsersAForeignHostIsRefused(t *testing.T) {
	t.Parallel()
	p := startCluster(t, 1, 0).Replicas[0]
	for host, want := range map[string]string{
		"localhost:8379": "200", "127.0.0.1": "200", "[::1]:8379": "200", "tallyhouse": "200", "app.localhost": "200",
		"rebound.example:8379": "403", "localhost.example": "403", "0.0.0.0:8379": "403", "[::]": "403",
	} {
		for _, request := range []string{`POST /v1/add {"key":"k","n":1}`, "GET /status"} {
			if got := httpAs(t, p, "", request, "Host: "+host); !strings.HasPrefix(got, want) {
				t.Errorf("%s for %s: %.80s", request, host, got)
			}
		}
	}
}
