package groups

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	common "github.com/envoyproxy/go-control-plane/envoy/extensions/common/ratelimit/v3"
	rls "github.com/envoyproxy/go-control-plane/envoy/service/ratelimit/v3"
	"github.com/redis/go-redis/v9"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/tallyhouse/tallyhouse/client"
	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
)

func TestAKeyIsInOneGroupAndACommandInOneSlot(t *testing.T) {
	c := localtest.Start(t, threeGroups(1))
	edge := connect(t, c.Edges[0])
	for owner, tag := range tags {
		edge.expect("MSET "+tag+"x 10 "+tag+"y 10", "OK")
		for group, p := range c.Replicas {
			connect(t, p).expect("INCRBY "+tag+"x 0", map[bool]string{true: "10", false: "WRONGGROUP"}[group == owner])
		}
	}
	for _, g := range []gateway{edge, connect(t, c.Replicas[0])} {
		g.expect(
			"TH.ALL DEBIT {b}x 1 DEBIT {a}x 1", "CROSSSLOT",
			"MSET {b}x 1 {f}x 1", "CROSSSLOT", // two slots of the first group
			"EVAL redis.call('set',KEYS[1],1);redis.call('set','{a}x',1) 1 {b}x", "CROSSSLOT",
			"MULTI", "OK", "INCR {b}x", "QUEUED", "INCR {a}x", "QUEUED", "EXEC", "CROSSSLOT",
			"MULTI", "OK", "INCR {b}x", "QUEUED", "TH.FORGET id", "QUEUED", "EXEC", "CROSSSLOT",
			"WATCH {b}x", "OK", "MULTI", "OK", "INCR {a}x", "QUEUED", "EXEC", "CROSSSLOT")
	}
	for _, list := range []string{c.List(local.RESP), c.Edges[0].Addr} {
		_, err := dial(t, list).All(t.Context(), client.Debit("{b}x", 1), client.Debit("{a}x", 1))
		if !errors.Is(err, client.ErrInvalid) || !strings.Contains(err.Error(), "CROSSSLOT") {
			t.Errorf("the Go client at %s got %v", list, err)
		}
	}
	response, err := http.Post("http://"+c.Edges[0].HTTP+"/v1/all", "application/json",
		strings.NewReader(`{"checks": [{"op": "debit", "key": "{b}x", "n": 1}, {"op": "debit", "key": "{a}x", "n": 1}]}`))
	must(t, err)
	defer response.Body.Close()
	if body, _ := io.ReadAll(response.Body); response.StatusCode != http.StatusBadRequest || !strings.Contains(string(body), "CROSSSLOT") {
		t.Errorf("HTTP got %s %s", response.Status, body)
	}
	edge.expect("GET {b}x", "10", "GET {a}x", "10", "EXISTS {f}x", "0")
}

func TestAPipelineOverAllGroupsKeepsItsOrderOnEachKey(t *testing.T) {
	pipe := connect(t, localtest.Start(t, threeGroups(1)).Edges[0]).Pipeline()
	const keys = 7
	var replies []*redis.IntCmd
	for i := range 3000 {
		replies = append(replies, pipe.Incr(t.Context(), fmt.Sprint("key", i%keys)))
	}
	_, err := pipe.Exec(t.Context())
	must(t, err)
	for i, reply := range replies {
		if reply.Val() != int64(1+i/keys) {
			t.Fatalf("command %d got %v", i, reply)
		}
	}
}

func TestCommandsWithoutKeysCoverTheStore(t *testing.T) {
	config := threeGroups(1)
	config.Edges = 2
	c := localtest.New(t, config)
	backwards := c.Addrs()
	slices.Reverse(backwards)
	c.Edges[1].Replicas = strings.Join(backwards, "/")
	must(t, c.Start(localtest.Context(t)))
	edges := []gateway{connect(t, c.Edges[0]), connect(t, c.Edges[1])}

	pipe, left := edges[0].Pipeline(), map[string]bool{}
	for i := range 2000 {
		left[fmt.Sprint("k", i)] = true
		pipe.Set(t.Context(), fmt.Sprint("k", i), 1, 0)
	}
	_, err := pipe.Exec(t.Context())
	must(t, err)
	for page, cursor := 0, uint64(0); page == 0 || cursor != 0; page++ {
		keys, next, err := edges[page%2].Scan(t.Context(), cursor, "*", 100).Result()
		must(t, err)
		for _, key := range keys {
			if !left[key] {
				t.Fatalf("%s came twice", key)
			}
			delete(left, key)
		}
		cursor = uint64(float64(next))
	}
	if len(left) > 0 {
		t.Errorf("the scan missed %d keys", len(left))
	}
	edges[1].expect("DBSIZE", "2000", "SCAN 9007199254740991", "[0 []]", "FLUSHALL", "OK", "DBSIZE", "0")

	hash := edges[0].ask("SCRIPT LOAD return(redis.call('incr',KEYS[1]))")
	for i, tag := range tags {
		once := fmt.Sprint("TH.ONCE id", i, " 60000 INCRBY ", tag, " 5")
		edges[0].expect(once, "5", "EVAL return(redis.call('get','"+tag+"')) 0", "5")
		edges[1].expect(once, "5", fmt.Sprint("TH.FORGET id", i), "1", fmt.Sprint("TH.FORGET id", i), "0", once, "10", "EVALSHA "+hash+" 1 "+tag, "11")
		connect(t, c.Replicas[i]).expect("EVALSHA "+hash+" 1 "+tag, "12")
	}
	edges[0].expect("EVAL return(7) 0", "7", "TH.PURGE IDS id 0", "[0 3]")
}

func TestEnvoysLimitsGoByDomain(t *testing.T) {
	config := threeGroups(1)
	config.Rules = t.TempDir()
	addDomain(t, config, "early")
	c := localtest.New(t, config)
	addDomain(t, config, "late") // which the store was not founded with
	must(t, c.Start(localtest.Context(t)))
	edge := connect(t, c.Edges[0])
	for domain, keys := range map[string][2]string{
		"early": {"early:account={a}", "early:account={b}"},
		"late":  {"late:account=%7Ba%7D{late}", "late:account=%7Bb%7D{late}"},
	} {
		edge.expect("MSET "+keys[0]+" 1 "+keys[1]+" 5", "OK")
		spendThroughEnvoy(t, c, domain, keys)
	}
}

// spendThroughEnvoy takes the keys of two budgets of 1 and 5.
func spendThroughEnvoy(t *testing.T, c *local.Cluster, domain string, keys [2]string) {
	conn, err := grpc.NewClient(c.Edges[0].GRPC, grpc.WithTransportCredentials(insecure.NewCredentials()))
	must(t, err)
	defer conn.Close()

	request := &rls.RateLimitRequest{Domain: domain}
	for _, account := range []string{"{a}", "{b}"} {
		entry := &common.RateLimitDescriptor_Entry{Key: "account", Value: account}
		request.Descriptors = append(request.Descriptors, &common.RateLimitDescriptor{Entries: []*common.RateLimitDescriptor_Entry{entry}})
	}
	for _, want := range []rls.RateLimitResponse_Code{rls.RateLimitResponse_OK, rls.RateLimitResponse_OVER_LIMIT} {
		if response, err := rls.NewRateLimitServiceClient(conn).ShouldRateLimit(t.Context(), request); response.GetOverallCode() != want {
			t.Errorf("%s: got %v, %v, want %v", domain, response, err, want)
		}
	}
	connect(t, c.Edges[0]).expect("MGET "+keys[0]+" "+keys[1], "[0 4]")
}

func TestEnvoysKeysKeepTheirNamesThroughASplit(t *testing.T) {
	t.Parallel()
	config := oneCluster(1)
	config.Rules = t.TempDir()
	addDomain(t, config, "shop")
	addDomain(t, config, "{new}")
	c := localtest.Start(t, config)
	keysOf := func(domain string) [2]string { return [2]string{domain + ":account={a}", domain + ":account={b}"} }
	connect(t, c.Edges[0]).expect("MSET shop:account={a} 1 shop:account={b} 5 {new}:account={a} 1 {new}:account={b} 5", "OK")
	follow(t, c, c.Replicas)
	tool(t, true, "The split is done", splitOf(c.Replicas, "--together", "shop:")...)
	for _, domain := range []string{"shop", "{new}"} {
		spendThroughEnvoy(t, c, domain, keysOf(domain))
	}
}

func addDomain(t *testing.T, config local.Config, name string) {
	rules := "domain: '" + name + "'\ndescriptors:\n  - {key: account, rate_limit: {algorithm: budget, charge: admitted}}\n"
	must(t, os.WriteFile(filepath.Join(config.Rules, name+".yaml"), []byte(rules), 0o600))
}

func TestATenantThatIsKeptTogetherHasOneShare(t *testing.T) {
	const secret = "a-secret-that-is-long-enough"
	dir, config := t.TempDir(), threeGroups(1)
	users, secretFile := filepath.Join(dir, "users.yaml"), filepath.Join(dir, "ops.secret")
	must(t, os.WriteFile(secretFile, []byte(secret), 0o600))
	must(t, os.WriteFile(users, []byte("users:\n  - {name: ops, role: admin, secret_file: ops.secret}\n"+
		"tenants:\n  - {name: trial, prefixes: ['trial:'], share: 150B}\n  - {name: wide, prefixes: ['wide:']}\n"), 0o600))
	login := []string{"--user", "ops", "--secret-file", secretFile}
	config.Together, config.ServeFlags, config.EdgeFlags = []string{"trial:"}, append(config.ServeFlags, "--users", users), append(login, "--users", users)
	c := localtest.Start(t, config)
	edge := connectAs(t, c.Edges[0], "ops", secret)
	edge.expect("MSET trial:a 1 trial:b 1", "OK")
	for _, tag := range tags {
		edge.expect("SET trial:"+tag+" 1", "OOM", "SET wide:"+tag+" 1", "OK", "TH.DEBIT wide:"+tag+" 1", "[1 0]")
	}
	for ctx := localtest.Context(t); ; time.Sleep(100 * time.Millisecond) {
		table := tool(t, true, "TENANT", append([]string{"status", "--http", c.Edges[0].HTTP}, login...)...)
		if strings.Contains(strings.Join(strings.Fields(table), " "), "wide 3 0 0") {
			return
		} else if ctx.Err() != nil {
			t.Fatalf("the groups' counts are not added up:\n%s", table)
		}
	}
}
