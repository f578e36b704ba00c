package importer

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"net"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/process/admin/status"
	"github.com/tallyhouse/tallyhouse/internal/process/auth"
)

func dial(t *testing.T, addr string, database int) *redis.Client {
	client := redis.NewClient(&redis.Options{Addr: addr, DB: database, ReadTimeout: localtest.Timeout})
	t.Cleanup(func() { client.Close() })
	return client
}

func do(t *testing.T, server *redis.Client, args ...any) string {
	t.Helper()
	reply, err := server.Do(t.Context(), args...).Result()
	if err != nil {
		t.Fatalf("%.80v: %v", args, err)
	}
	return fmt.Sprint(reply)
}

func startTarget(t *testing.T, groups int) string {
	return localtest.Start(t, local.Config{Replicas: 1, Groups: groups, Edges: 1, ServeFlags: []string{"--max-disk=1GiB"}}).Edges[0].Addr
}

// run returns the problems by key. meanwhile is called after each page that has been copied.
func run(t *testing.T, from, to *redis.Client, meanwhile func(), patterns ...string) (Result, map[string]string) {
	t.Helper()
	problems := map[string]string{}
	result, err := Import{
		From: &redis.Options{Addr: from.Options().Addr, DB: from.Options().DB}, To: &redis.Options{Addr: to.Options().Addr}, Patterns: patterns,
		Problem: func(key, what string) { problems[key] = what },
		Progress: func(doing string, _ int) {
			if doing == "copying" {
				meanwhile()
			}
		},
	}.Run(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return result, problems
}

func TestEachTypeComesWithItsLifeAndTheRestIsNamed(t *testing.T) {
	t.Parallel()
	from := dial(t, localtest.Redis(t), 3)
	to := dial(t, startTarget(t, 2), 3)
	const odd = "a: \"key\"\r\n\xff"
	long, tooLongHere := "a:"+strings.Repeat("k", 600), "a:"+strings.Repeat("k", 509)
	for _, command := range [][]any{
		{"SET", "a:count", -42, "EX", 3600}, {"SET", odd, "007"}, {"SET", "a:empty", ""}, {"SET", "other", 1},
		{"HSET", "b:hash", "z", 1, "y", "two"}, {"EXPIRE", "b:hash", 7200}, {"RPUSH", "b:list", 3, 1, 3}, {"ZADD", "b:zset", 0.1, "x", math.Inf(-1), "y"},
		{"XADD", "a:stream", "*", "f", "v"}, {"SET", "a:large", strings.Repeat("x", 1<<20)}, {"HSET", "a:wide", "f", strings.Repeat("x", 1<<20)},
		{"SET", long, 1}, {"RPUSH", tooLongHere, 1},
	} {
		do(t, from, command...)
	}
	do(t, to, "SET", "b:list", 5, "EX", 1000)
	for range 2 {
		result, problems := run(t, from, to, func() {}, "a:*", "b:*")
		if result != (Result{Copied: 6, Verified: 6, Skipped: 5}) {
			t.Fatalf("%+v %q", result, problems)
		}
		for key, want := range map[string]string{"a:stream": "no type stream", "a:large": "value is over", "a:wide": "value is over", long: "name is over", tooLongHere: "key"} {
			if !strings.Contains(problems[key], want) {
				t.Errorf("%.20s: %q", key, problems[key])
			}
		}
	}
	for want, command := range map[string][]any{
		"-41": {"INCR", "a:count"}, "007": {"GET", odd}, "0": {"EXISTS", "other"}, "two": {"HGET", "b:hash", "y"},
		"[3 1 3]": {"LRANGE", "b:list", 0, -1}, "-1": {"TTL", "b:list"}, "0.1": {"ZSCORE", "b:zset", "x"},
	} {
		if got := do(t, to, command...); got != want {
			t.Errorf("%q got %s", command, got)
		}
	}
	for key, life := range map[string]time.Duration{"a:count": time.Hour, "b:hash": 2 * time.Hour} {
		if got := to.TTL(t.Context(), key).Val(); got > life+slack || got < life-10*time.Minute {
			t.Errorf("%s has %v left", key, got)
		}
	}
}

func TestWhatChangesDuringTheCopyIsFoundAndARepeatMendsIt(t *testing.T) {
	t.Parallel()
	from := dial(t, localtest.Redis(t), 0)
	to := dial(t, startTarget(t, 1), 0)
	do(t, from, "MSET", "spent", 10, "ending", 1, "calm", 1)
	_, problems := run(t, from, to, func() {
		from.MSet(t.Context(), "spent", 9, "new", 1)
		from.Expire(t.Context(), "ending", time.Hour)
	}, "*")
	if want := map[string]string{"spent": "its value differs", "ending": "its time to live differs", "new": "it is missing"}; !maps.Equal(problems, want) {
		t.Errorf("it found %q", problems)
	}
	if result, _ := run(t, from, to, func() {}, "*"); result != (Result{Copied: 4, Verified: 4}) || do(t, to, "GET", "spent") != "9" {
		t.Errorf("the repeat gave %+v", result)
	}
}

// startRedisCluster has two masters, with the keys b and a.
func startRedisCluster(t *testing.T) (nodes [2]*redis.Client) {
	var bus string
	for i := range nodes {
		free, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		_, bus, _ = net.SplitHostPort(free.Addr().String())
		free.Close()
		nodes[i] = dial(t, localtest.Redis(t, "--cluster-enabled", "yes", "--cluster-port", bus), 0)
		do(t, nodes[i], "CLUSTER", "ADDSLOTSRANGE", 8192*i, 8192*i+8191)
	}
	host, port, _ := net.SplitHostPort(nodes[1].Options().Addr)
	do(t, nodes[0], "CLUSTER", "MEET", host, port, bus)
	for i, key := range []string{"b", "a"} { // whose slots are 3300 and 15495
		for ctx := localtest.Context(t); nodes[i].Set(ctx, key, i, 0).Err() != nil && ctx.Err() == nil; {
			time.Sleep(100 * time.Millisecond)
		}
	}
	return nodes
}

func TestEveryMasterOfAClusterIsCopied(t *testing.T) {
	t.Parallel()
	nodes, to := startRedisCluster(t), dial(t, startTarget(t, 1), 0)
	if result, problems := run(t, nodes[0], to, func() {}, "*"); do(t, to, "MGET", "b", "a") != "[0 1]" {
		t.Errorf("%+v %q", result, problems)
	}
}

func TestTheCommandSaysWhatWentWrong(t *testing.T) {
	t.Parallel()
	source := localtest.Redis(t, "--user", "reader", "on", ">its-password", "~*", "+@read", "+@connection")
	target := startTarget(t, 1)
	do(t, dial(t, source, 0), "XADD", "log", "*", "f", "v")
	do(t, dial(t, source, 0), "SET", "budget", 1)
	for _, c := range []struct {
		args, want string
		succeeds   bool
	}{
		{"redis://reader:its-password@" + source + " --match b*", "copied 1 keys", true},
		{"redis://" + source, `"log": skipped: Tallyhouse has no type stream`, false},
		{"redis://" + source + " --match budgets:", "no key matches", false},
		{"redis://reader:wrong@" + source, "Redis at " + source + ": WRONGPASS", false},
		{"redis://" + source + " --to " + source, "it is not Tallyhouse", false},
		{"redis://reader:its-password%@" + source, "redis://user:password@host:6379/0", false},
	} {
		out, err := exec.Command(localtest.Binary(t), append([]string{"import", "--to", target}, strings.Fields(c.args)...)...).CombinedOutput()
		if (err == nil) != c.succeeds || !strings.Contains(string(out), c.want) || strings.Contains(string(out), "its-password") {
			t.Errorf("%s: %v: %s", c.args, err, out)
		}
	}
}

func TestTheCommandReachesAnEdgeOverTLS(t *testing.T) {
	t.Parallel()
	source, dir := localtest.Redis(t), t.TempDir()
	do(t, dial(t, source, 0), "SET", "budget", 1)
	tool := func(args ...string) {
		if out, err := exec.Command(localtest.Binary(t), args...).CombinedOutput(); err != nil {
			t.Fatalf("%v: %v: %s", args, err, out)
		}
	}
	tool("certs", "--dir", dir, "--replica-hosts", "a", "--edge-hosts", "127.0.0.1")
	certs, err := auth.LoadCerts(auth.CertFiles{CA: dir + "/ca.crt"})
	edge := localtest.Start(t, local.Config{Replicas: 1, Edges: 1}).Edges[0]
	edge.Kill()
	edge.Flags, edge.Client = []string{"--tls-cert", dir + "/edge.crt", "--tls-key", dir + "/edge.key"}, status.NewClient(certs.Gateway())
	if err := errors.Join(err, edge.Start(), edge.WaitReady(localtest.Context(t))); err != nil {
		t.Fatal(err)
	}
	tool("import", "redis://"+source, "--to", edge.Addr, "--tls-ca", dir+"/ca.crt")
}

func TestSetsAndLargeCollectionsAreCopied(t *testing.T) {
	t.Parallel()
	from := dial(t, localtest.Redis(t), 0)
	to := dial(t, startTarget(t, 1), 0)
	do(t, from, "EVAL", `
		for i = 1, 20000 do
			local name = redis.sha1hex(i)
			redis.call('ZADD', 'zset', i / 10, name) redis.call('RPUSH', 'list', name .. name)
			redis.call('HSET', 'hash', name, i) redis.call('SADD', 'set', name)
			redis.call('RPUSH', 'heavy', name:rep(3)) redis.call('RPUSH', 'long', 1, 2, 3, 4)
		end
		redis.call('EXPIRE', 'zset', 3600)
		return redis.call('SADD', 'small', 3, 1, 2)`, 0)
	for range 2 {
		result, problems := run(t, from, to, func() {}, "*")
		want := map[string]string{"heavy": "skipped: its value is over 2 MiB", "long": "skipped: its value is over 65000 elements"}
		if result != (Result{Copied: 5, Verified: 5, Skipped: 2}) || !maps.Equal(problems, want) {
			t.Fatalf("%+v %q", result, problems)
		}
	}
	for kind, f := range forms {
		if got := do(t, to, f.length, kind); got != "20000" && kind != "string" {
			t.Errorf("the %s has %s elements", kind, got)
		}
	}
}

// Such scores and members cost a command much work.
func TestALogOfTimesIsCopied(t *testing.T) {
	t.Parallel()
	from := dial(t, localtest.Redis(t), 0)
	to := dial(t, startTarget(t, 1), 0)
	do(t, from, "EVAL", "for i = 1, 3000 do redis.call('ZADD', 'log', 1.8e12 + i, ('%040d'):format(i)) end return 1", 0)
	if result, problems := run(t, from, to, func() {}, "*"); result != (Result{Copied: 1, Verified: 1}) {
		t.Errorf("%+v %q", result, problems)
	}
}

func TestCollectionsAtTheLimitsAreCopied(t *testing.T) {
	t.Parallel()
	from := dial(t, localtest.Redis(t), 0)
	to := dial(t, startTarget(t, 1), 0)
	do(t, from, "EVAL", `
		for i = 1, 20000 do
			redis.call('ZADD', 'long scores', 1.8e9 + i / 7, redis.sha1hex(i) .. ('x'):rep(50))
			redis.call('RPUSH', 'empty elements', '')
		end
		return 1`, 0)
	if result, problems := run(t, from, to, func() {}, "*"); result != (Result{Copied: 2, Verified: 2}) {
		t.Errorf("%+v %q", result, problems)
	}
}

func TestAWriteThatWaitsEndsNoLater(t *testing.T) {
	t.Parallel()
	to, end := dial(t, startTarget(t, 1), 0), time.Now().Add(time.Hour)
	const ahead = time.Minute
	for _, kind := range []string{"string", "list"} {
		pipeline := to.Pipeline()
		write(t.Context(), pipeline, &entry{key: kind, kind: kind, words: []string{"x"}, endsBefore: end}, ahead)
		time.Sleep(50 * time.Millisecond)
		pipeline.Exec(t.Context())
		if got, want := do(t, to, "PEXPIRETIME", kind), fmt.Sprint(end.Add(ahead).UnixMilli()); got != want {
			t.Errorf("the %s ends at %s, and not at %s", kind, got, want)
		}
	}
}
