package groups

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	common "github.com/envoyproxy/go-control-plane/envoy/extensions/common/ratelimit/v3"
	rls "github.com/envoyproxy/go-control-plane/envoy/service/ratelimit/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/tallyhouse/tallyhouse/client"
	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

const (
	shortDeadline = 100 * time.Millisecond
	// pauseBeyond is under the default deadline, so that only the named one can refuse a command.
	pauseBeyond = 500 * time.Millisecond
	aCentury    = "3153600000000"
)

var (
	beforeThePause = []string{
		"SET budget 100", "SET text abc", "TH.PLAN SET pro ALLOWANCE 50 EVERY " + aCentury, "TH.PLAN SET other ALLOWANCE 1", "TH.SPEND planned 1 PLAN pro",
		"TH.TIER SET gold allowance 1000", "TH.ACCOUNT SET acme tier gold", "TH.ACCOUNT SET acme/lab", "TH.GRANT acme first 5", "TH.CHARGE acme cost 9", "TH.BEGIN acme open cost 1",
		"TH.ONCE done 600000 TH.DEBIT budget 1", "TH.RESERVE budget held 1 600000", "TH.HOLD joint 600000 DEBIT budget 1", "SCRIPT LOAD return",
	}
	// looks show whether any of the commands below has run.
	looks = []string{
		"GET budget", "GET text", "GET planned", "DBSIZE", "TH.PLAN GET pro", "TH.PLAN GET other", "TH.BOOKS planned 0 EXACT",
		"TH.TIER GET gold", "TH.ACCOUNT GET acme", "TH.ACCOUNT GET acme/lab", "TH.ONCE done 600000 TH.DEBIT budget 1", "GET budget", "SCRIPT EXISTS 63143b6f8007b98c53ca2149822777b3566f9241",
	}
	// Semicolons part the commands of one connection.
	lateOverRedis = []string{
		"SET budget 1", "SET text other", "TH.ADD budget 5", "TH.DEBIT budget 1", "DEL text", "APPEND text d", "HSET hash field 1", "TH.TAKE rate 1 5 600000", "TH.SPEND planned 1 PLAN pro",
		"TH.ALL DEBIT budget 1", "TH.ONCE doing 600000 TH.DEBIT budget 1", "TH.FORGET done", "TH.RESERVE budget late 1 600000", "TH.SETTLE budget held 7",
		"TH.HOLD late 600000 DEBIT budget 1", "TH.CLOSE joint DEBIT budget 7", "MULTI; TH.DEBIT budget 1; EXEC", "EVAL redis.call(ARGV[1],KEYS[1]) 1 text DEL",
		"TH.CHARGE acme cost 1", "TH.CHARGE acme ID late cost 1", "TH.BEGIN acme later cost 1", "TH.END acme open cost 7", "TH.GRANT acme second 5", "TH.REFUND acme back 1",
		"TH.ACCOUNT SET acme overdraft 7", "TH.ACCOUNT DEL acme/lab", "TH.TIER SET gold allowance 7", "TH.PLAN SET pro ALLOWANCE 7", "TH.PLAN DEL other",
		"FLUSHDB", "FLUSHALL", "SCRIPT FLUSH", "TH.PURGE IDS do 0", "TH.PURGE HOLDS h 0", "TH.PURGE PLANS oth 0", "TH.PURGE BOOKS planned 0", "TH.PURGE BOOKS planned 0 EXACT", "TH.PURGE ACCOUNTS acme 0",
		"MULTI; APPEND text d; EXEC; MULTI; APPEND text e; EXEC; TH.DEADLINE 0",
	}
	lateOverHTTP = []string{
		`POST set {"key":"budget","value":1}`, `POST add {"key":"budget","n":5}`, `POST debit {"key":"budget","n":1}`, `POST delete {"key":"text"}`,
		`POST take {"key":"rate","n":1,"limit":5,"period_ms":600000}`, `POST spend {"key":"planned","n":1,"plan":"pro"}`, `POST all {"checks":[{"op":"debit","key":"budget","n":1}]}`,
		`POST reserve {"key":"budget","hold":"late","n":1,"ttl_ms":600000}`, `POST settle {"key":"budget","hold":"held","actual":7}`,
		`POST hold {"name":"late","ttl_ms":600000,"checks":[{"op":"debit","key":"budget","n":1}]}`, `POST close {"name":"joint","checks":[{"op":"debit","key":"budget","n":7}]}`,
		`POST charge {"path":"acme","cost":1}`, `POST charge {"path":"acme","id":"late","cost":1}`, `POST begin {"path":"acme","id":"later","cost":1}`, `POST end {"path":"acme","id":"open","cost":7}`,
		`POST grant {"customer":"acme","id":"second","n":5}`, `POST refund {"customer":"acme","id":"back","n":1}`, `POST account?path=acme {"overdraft":7}`, `DELETE account?path=acme/lab`,
		`POST tier?name=gold {"allowance":7}`, `POST plan {"name":"pro","allowance":7}`, `DELETE plan?name=other`,
	}
	lateFromGo = []func(context.Context, *client.Client) error{
		func(ctx context.Context, c *client.Client) error { return c.Add(ctx, "budget", 5) },
		func(ctx context.Context, c *client.Client) error { return c.TopUp(ctx, "doing", "budget", 5) },
		func(ctx context.Context, c *client.Client) error {
			return c.SetPlan(ctx, "pro", client.Plan{Allowance: 7})
		},
		func(ctx context.Context, c *client.Client) error { return errorOf(c.DeletePlan(ctx, "other")) },
		func(ctx context.Context, c *client.Client) error {
			return errorOf(c.Accounts().Charge(ctx, "acme", client.Amounts{Cost: 1}))
		},
		func(ctx context.Context, c *client.Client) error {
			return c.Accounts().Set(ctx, "acme", client.Terms{"overdraft": "7"})
		},
		func(ctx context.Context, c *client.Client) error {
			return c.Accounts().SetTier(ctx, "gold", client.Terms{"allowance": "7"})
		},
	}
)

func errorOf[T any](_ T, err error) error { return err }

// A lateCaller has connected. send gives the paused process its request, and end, unless it is nil, judges the reply.
type lateCaller struct{ send, end func() }

func dialPlain(t *testing.T, address string) (net.Conn, *bufio.Reader) {
	conn, err := net.Dial("tcp", address)
	must(t, err)
	t.Cleanup(func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(localtest.Timeout))
	return conn, bufio.NewReader(conn)
}

func lateRedisCaller(t *testing.T, p *local.Process, lines string) lateCaller {
	conn, replies := dialPlain(t, p.Addr)
	fmt.Fprintf(conn, "TH.DEADLINE %d\r\n", shortDeadline.Milliseconds())
	must(t, errorOf(replies.ReadString('\n')))
	var request strings.Builder
	for line := range strings.SplitSeq(lines+"; QUIT", ";") {
		fmt.Fprintf(&request, "*%d\r\n", len(words(line)))
		for word := range strings.FieldsSeq(line) {
			fmt.Fprintf(&request, "$%d\r\n%s\r\n", len(word), word)
		}
	}
	return lateCaller{
		send: func() { io.WriteString(conn, request.String()) },
		end: func() {
			if got, _ := io.ReadAll(replies); !strings.Contains(string(got), "-TRYAGAIN") {
				t.Errorf("%s got %q", lines, got)
			}
		},
	}
}

// chattyRedisCaller goes on writing until the pause ends, which makes the kernel take all its input for new.
func chattyRedisCaller(t *testing.T, p *local.Process, before, inThePause string) lateCaller {
	conn, replies := dialPlain(t, p.Addr)
	io.WriteString(conn, before)
	must(t, errorOf(replies.ReadString('\n')))
	return lateCaller{
		send: func() {
			io.WriteString(conn, inThePause)
			for end := time.Now().Add(pauseBeyond); time.Now().Before(end); time.Sleep(shortDeadline / 10) {
				io.WriteString(conn, "PING\r\n")
			}
		},
	}
}

func lateHTTPCaller(t *testing.T, p *local.Process, line string, hangsUp bool) lateCaller {
	conn, replies := dialPlain(t, p.HTTP)
	send := func(line string) {
		method, rest, _ := strings.Cut(line, " ")
		target, body, _ := strings.Cut(rest, " ")
		fmt.Fprintf(conn, "%s /v1/%s HTTP/1.1\r\nHost: localhost\r\nTallyhouse-Deadline-Ms: %d\r\nContent-Length: %d\r\n\r\n%s", method, target, shortDeadline.Milliseconds(), len(body), body)
	}
	status := func() int {
		response, err := http.ReadResponse(replies, nil)
		must(t, err)
		must(t, errorOf(io.ReadAll(response.Body)))
		return response.StatusCode
	}
	send("GET get?key=budget")
	status()
	if hangsUp { // just before the pause ends, which makes the kernel take the request for a new one
		return lateCaller{send: func() {
			send(line)
			time.Sleep(pauseBeyond - shortDeadline/2)
			conn.Close()
		}}
	}
	return lateCaller{
		send: func() { send(line) },
		end: func() {
			if got := status(); got != http.StatusServiceUnavailable {
				t.Errorf("%s got %d", line, got)
			}
		},
	}
}

func lateGoCaller(t *testing.T, p *local.Process, call func(context.Context, *client.Client) error) lateCaller {
	c := dial(t, p.Addr)
	return lateCaller{send: func() {
		ctx, cancel := context.WithTimeout(t.Context(), shortDeadline)
		defer cancel()
		if call(ctx, c) == nil {
			t.Error("a paused process has answered")
		}
	}}
}

func lateEnvoyCaller(t *testing.T, edge *local.Process) lateCaller {
	conn, err := grpc.NewClient(edge.GRPC, grpc.WithTransportCredentials(insecure.NewCredentials()))
	must(t, err)
	t.Cleanup(func() { conn.Close() })
	ask := func(ctx context.Context, user string) error {
		descriptor := &common.RateLimitDescriptor{Entries: []*common.RateLimitDescriptor_Entry{{Key: "user", Value: user}}}
		return errorOf(rls.NewRateLimitServiceClient(conn).ShouldRateLimit(ctx, &rls.RateLimitRequest{Domain: "shop", Descriptors: []*common.RateLimitDescriptor{descriptor}}))
	}
	must(t, ask(localtest.Context(t), "early"))
	return lateCaller{send: func() {
		ctx, cancel := context.WithTimeout(t.Context(), shortDeadline)
		defer cancel()
		if ask(ctx, "late") == nil {
			t.Error("a paused edge has answered")
		}
	}}
}

func lateCallers(t *testing.T, p *local.Process) (callers []lateCaller) {
	for _, lines := range lateOverRedis {
		callers = append(callers, lateRedisCaller(t, p, lines))
	}
	deadline, change := fmt.Sprintf("TH.DEADLINE %d\r\n", shortDeadline.Milliseconds()), "TH.DEBIT budget 1\r\n"
	callers = append(callers,
		chattyRedisCaller(t, p, deadline, change),
		chattyRedisCaller(t, p, deadline, strings.Repeat("PING\r\n", 8000)+"APPEND text x\r\n"),
		chattyRedisCaller(t, p, "PING\r\n", deadline+"TH.CHARGE acme cost 1\r\n"))
	for _, line := range lateOverHTTP {
		callers = append(callers, lateHTTPCaller(t, p, line, false), lateHTTPCaller(t, p, line, true))
	}
	for _, call := range lateFromGo {
		callers = append(callers, lateGoCaller(t, p, call))
	}
	return callers
}

func TestNothingRunsAfterItsDeadlineByAnyWayIn(t *testing.T) {
	longtest.Mark(t)
	for _, way := range []struct {
		name         string
		groups, edge int
	}{{"a replica", 1, 0}, {"an edge", 1, 1}, {"an edge with two groups", 2, 1}} {
		t.Run(way.name, func(t *testing.T) {
			config := threeGroups(1)
			config.Groups = way.groups
			config.Edges = way.edge
			c := localtest.Start(t, config)
			paused := append(c.Edges, c.Replicas...)[0]
			admin := connect(t, paused)
			for _, line := range beforeThePause {
				must(t, admin.Do(t.Context(), words(line)...).Err())
			}
			callers := lateCallers(t, paused)
			before := lookAtAll(admin)

			callWhilePaused(paused, callers...)
			for i, after := range lookAtAll(admin) {
				if after != before[i] {
					t.Errorf("%s gave %s, and now gives %s", looks[i], before[i], after)
				}
			}
		})
	}
}

func TestALoneCommandThatComesAsAPauseEndsIsInTime(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	edge := localtest.Start(t, oneCluster(1)).Edges[0]
	conn, replies := dialPlain(t, edge.Addr)
	io.WriteString(conn, "TH.DEADLINE 2000\r\n")
	must(t, errorOf(replies.ReadString('\n')))
	edge.Freeze()
	time.Sleep(2100 * time.Millisecond)
	io.WriteString(conn, "INCR n\r\n")
	edge.Thaw()
	if got, err := replies.ReadString('\n'); got != ":1\r\n" {
		t.Errorf("it got %q, %v", got, err)
	}
}

func lookAtAll(g gateway) (replies []string) {
	for _, line := range looks {
		replies = append(replies, g.ask(line))
	}
	return replies
}

func callWhilePaused(p *local.Process, callers ...lateCaller) {
	p.Freeze()
	var sending sync.WaitGroup
	for _, caller := range callers {
		sending.Go(caller.send)
	}
	sending.Wait()
	time.Sleep(shortDeadline / 2)
	p.Thaw()
	for _, caller := range callers {
		if caller.end != nil {
			caller.end()
		}
	}
	time.Sleep(pauseBeyond) // for those whose callers have left
}

func TestEnvoysCallDoesNotRunAfterItsTimeout(t *testing.T) {
	t.Parallel()
	config := oneCluster(1)
	config.Rules = t.TempDir()
	rules := `{domain: shop, descriptors: [{key: user, rate_limit: {unit: year, requests_per_unit: 10}}]}`
	must(t, os.WriteFile(filepath.Join(config.Rules, "shop.yaml"), []byte(rules), 0o600))
	edge := localtest.Start(t, config).Edges[0]
	admin := connect(t, edge)
	for range 3 { // on a busy machine the edge's own queue may refuse it
		callWhilePaused(edge, lateEnvoyCaller(t, edge))
		if admin.ask("DBSIZE") != "1" {
			break
		}
	}
	knownbug.Expect(t, "K80", "was counted", func() error {
		if admin.ask("DBSIZE") != "1" {
			return errors.New("the late call was counted")
		}
		return nil
	})
}
