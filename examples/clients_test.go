package examples

import (
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
	"github.com/tallyhouse/tallyhouse/internal/process/admin/status"
	"github.com/tallyhouse/tallyhouse/internal/process/auth/authtest"
)

// redisClient is one client in a program of clients/, whose README has the settings and actions.
type redisClient struct {
	program       string
	library, mode string
	settings      string
}

func (c redisClient) String() string { return c.library + "/" + c.mode }

// with returns another client, which has one more setting.
func (c redisClient) with(name string, values ...string) redisClient {
	c.settings += "&" + name + "=" + url.QueryEscape(strings.Join(values, ","))
	return c
}

// impatient is for connections that will break. Redisson waits out its timeout even then.
func (c redisClient) impatient() redisClient {
	if c.library == "redisson" {
		return c.with("timeout", "1")
	}
	return c
}

func (c redisClient) actions() []string {
	hasTransactions := c.String() != "jedis/cluster" && c.String() != "lettuce/cluster"
	return append([]string{"incr", "pipeline", "script", "once"}, only(hasTransactions, "transaction")...)
}

// resendsByDefault is the guide's table.
func (c redisClient) resendsByDefault() bool {
	switch c.library {
	case "node-redis":
		return c.mode == "sentinel"
	case "jedis":
		return c.mode == "cluster"
	case "redis-py", "redis-py-asyncio":
		return c.mode != "sentinel"
	}
	return c.library != "rueidis"
}

// needsBalancer is true of those whose commands on keys may not outlive an edge without one.
func (c redisClient) needsBalancer() bool {
	return c.library == "redisson" || c.String() == "jedis/sentinel"
}

// charge is one action on a key of its own, and how it ended for the client.
type charge struct {
	action, key string
	err         error
}

var keysMade atomic.Int64

func newKey() string { return fmt.Sprintf("limiter:{%d}", keysMade.Add(1)) }

// do posts, since Go would itself resend a GET.
func (c redisClient) do(action, key string) charge {
	reply, err := web.Post(fmt.Sprintf("http://%s/%s/%s?library=%s&mode=%s%s", c.program, action, url.PathEscape(key), c.library, c.mode, c.settings), "", nil)
	if err == nil {
		defer reply.Body.Close()
		if text, _ := io.ReadAll(reply.Body); reply.StatusCode != http.StatusOK {
			err = fmt.Errorf("%s", text)
		}
	}
	return charge{action, key, err}
}

// await charges until that succeeds, and returns all the tries.
func (c redisClient) await(t *testing.T) (tries []charge) {
	t.Helper()
	for patience := localtest.Context(t); ; time.Sleep(20 * time.Millisecond) {
		try := c.do("incr", newKey())
		if tries = append(tries, try); try.err == nil {
			return tries
		}
		if patience.Err() != nil {
			t.Errorf("%v does not work: %v", c, try.err)
			return tries
		}
	}
}

// ledger reads what was really charged.
type ledger struct{ *redis.Client }

func openLedger(t *testing.T, addr string) ledger {
	l := ledger{redis.NewClient(&redis.Options{Addr: addr, MaxRetries: 50})}
	t.Cleanup(func() { l.Close() })
	return l
}

// times returns how often a charge's commands ran: the least and the most, if it has two.
func (l ledger) times(t *testing.T, c charge) (least, most int) {
	t.Helper()
	var counts [2]int
	values, err := l.MGet(t.Context(), c.key, c.key+":2").Result()
	must(t, err)
	for i, value := range values {
		fmt.Sscan(fmt.Sprint(value), &counts[i])
	}
	if c.action != "pipeline" && c.action != "transaction" {
		return counts[0], counts[0]
	}
	return min(counts[0], counts[1]), max(counts[0], counts[1])
}

// expectOnce wants nothing to have run twice, and all that succeeded to have run.
func (l ledger) expectOnce(t *testing.T, charges ...charge) {
	t.Helper()
	for _, c := range charges {
		if least, most := l.times(t, c); most > 1 || least == 0 && c.err == nil {
			t.Errorf("%s on %s ran %d to %d times, and its error is %v", c.action, c.key, least, most, c.err)
		}
	}
}

// redisClients is every library in every mode.
type redisClients []redisClient

func startRedisClients(t *testing.T, authority string) (all redisClients) {
	start := func(run func(e example, env []string, path string), path string, libraries ...string) {
		e := newExample(t)
		run(e, []string{"PORT=" + port(e.addr), "SSL_CERT_FILE=" + authority}, path)
		for _, library := range libraries {
			for _, mode := range []string{"single", "cluster", "sentinel"} {
				all = append(all, redisClient{program: e.addr, library: library, mode: mode})
			}
		}
	}
	start(func(e example, env []string, path string) {
		e.run(env, longtest.Need(t, "../.tools/python/bin/python", "make tools"), path)
	}, "clients/clients.py", "redis-py", "redis-py-asyncio")
	start(func(e example, env []string, path string) { e.runNode(env, "node", path) }, "clients/clients.mjs", "ioredis", "node-redis")
	start(func(e example, env []string, path string) { e.runGo(env, "clients-go", path) }, "clients/go", "go-redis", "rueidis")
	start(example.runJava, "clients/Clients.java", "jedis", "lettuce", "redisson")
	return all
}

// without leaves out libraries, modes, or libraries in one mode.
func (all redisClients) without(names ...string) redisClients {
	return slices.DeleteFunc(slices.Clone(all), func(c redisClient) bool {
		return slices.Contains(names, c.library) || slices.Contains(names, c.mode) || slices.Contains(names, c.String())
	})
}

// each returns when the test has ended for all of them. No two tests share a client.
func (all redisClients) each(t *testing.T, test func(*testing.T, redisClient)) {
	var wg sync.WaitGroup
	for _, c := range all {
		wg.Go(func() { t.Run(c.String(), func(t *testing.T) { test(t, c.with("test", t.Name())) }) })
	}
	wg.Wait()
}

var masterName = []string{"--sentinel-masters", "quotas"}

func TestRedisClients(t *testing.T) {
	longtest.Mark(t)
	certificate := authtest.NewCertificate(t, "localhost")
	all := startRedisClients(t, certificate.CA)
	t.Run("work behind a balancer", all.workBehindABalancer)
	t.Run("are not led astray with no address announced", all.findNoMasterUnannounced)
	t.Run("work with TLS, users and groups", func(t *testing.T) { all.workWhenGuarded(t, certificate) })
	t.Run("are refused a cache", all.areRefusedACache)
	t.Run("lose a reply", all.loseAReply)
	t.Run("resend nothing for an error", all.resendNothingForAnError)
	t.Run("outlive edges behind a balancer", func(t *testing.T) { all.outliveEdges(t, true) })
	t.Run("outlive edges that they list", func(t *testing.T) { all.without("single").outliveEdges(t, false) })
	t.Run("leave a dead edge for one that they list", all.leaveADeadEdge)
}

// expectToWork tries each action until it has no passing error.
func (c redisClient) expectToWork(t *testing.T, l ledger) {
	for _, action := range c.actions() {
		done := c.do(action, newKey())
		for patience := localtest.Context(t); isPassing(done.err) && patience.Err() == nil; {
			done = c.do(action, newKey())
		}
		if l.expectOnce(t, done); done.err != nil {
			t.Fatalf("%s: %v", action, done.err)
		}
	}
}

// isPassing knows the errors that a busy machine causes.
func isPassing(err error) bool {
	text := fmt.Sprint(err)
	return strings.Contains(text, "TRYAGAIN") || strings.Contains(text, "CLUSTERDOWN") || strings.Contains(text, "UNKNOWN")
}

func (all redisClients) workBehindABalancer(t *testing.T) {
	b, cluster := startBalanced(t, 1)
	l := openLedger(t, cluster.Edges[0].Addr)
	all.each(t, func(t *testing.T, c redisClient) { c.with("addrs", b.addr).expectToWork(t, l) })
}

// If each edge named itself, go-redis would see failovers, and charge twice.
func (all redisClients) findNoMasterUnannounced(t *testing.T) {
	edges := localtest.Start(t, local.Config{Replicas: 1, Edges: 2}).Edges
	addr, l := spread(t, []string{edges[0].Addr, edges[1].Addr}), openLedger(t, edges[0].Addr)
	all.each(t, func(t *testing.T, c redisClient) {
		if c = c.with("addrs", addr); c.mode == "single" || c.String() == "rueidis/cluster" { // which falls back to one server
			c.expectToWork(t, l)
		} else if c.library == "go-redis" {
			if err := c.do("incr", newKey()).err; !strings.Contains(fmt.Sprint(err), "--announce") {
				t.Errorf("got %v, which does not name the flag", err)
			}
		}
	})
}

func (all redisClients) workWhenGuarded(t *testing.T, certificate authtest.Certificate) {
	b, cluster := newBalancer(t), localtest.New(t, local.Config{Groups: 2, Replicas: 1, Edges: 3})
	name := "localhost:" + port(b.addr)
	for _, edge := range cluster.Edges[1:] {
		edge.Flags = append([]string{"--announce", name, "--users", limiterUsersFile(t), "--tls-cert", certificate.Cert, "--tls-key", certificate.Key}, masterName...)
		edge.Client = status.NewClient(certificate.Client)
	}
	must(t, cluster.Start(localtest.Context(t)))
	go b.serve(cluster.Edges[1].Addr, cluster.Edges[2].Addr)
	l := openLedger(t, cluster.Edges[0].Addr)
	all.each(t, func(t *testing.T, c redisClient) {
		c.with("addrs", name).with("secret", limiterSecret).expectToWork(t, l)
	})
}

func (all redisClients) areRefusedACache(t *testing.T) {
	edge := localtest.Start(t, local.Config{Replicas: 1, Edges: 1, Announce: true, EdgeFlags: masterName}).Edges[0]
	all.without("ioredis", "redis-py-asyncio", "lettuce", "redisson").each(t, func(t *testing.T, c redisClient) { // which have no such option
		want := map[string]string{
			"rueidis": "DisableCache", "node-redis": "clientSideCache", "redis-py": "cache_config",
			"jedis":    "side caching", // it goes by the version, and does not ask
			"go-redis": "<nil>",        // it carries on without a cache
		}[c.library]
		if c.String() == "redis-py/cluster" {
			want = "Cluster mode is not enabled" // which is what it makes of any error
		}
		if err := c.with("addrs", edge.Addr).with("cache", "1").do("incr", newKey()).err; !isPassing(err) && !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	})
	must(t, edge.Stop())
	if n := strings.Count(edge.LogTail(100), "cache_config"); n != 1 {
		t.Errorf("the edge's log names the option %d times", n)
	}
}

// startBalanced returns edges that announce the balancer in front of them.
func startBalanced(t *testing.T, replicas int) (*balancer, *local.Cluster) {
	b := newBalancer(t)
	cluster := localtest.Start(t, local.Config{Replicas: replicas, Edges: 2, EdgeFlags: append([]string{"--announce", b.addr}, masterName...)})
	go b.serve(cluster.Edges[0].Addr, cluster.Edges[1].Addr)
	return b, cluster
}

func (all redisClients) loseAReply(t *testing.T) {
	b, cluster := startBalanced(t, 1)
	l := openLedger(t, cluster.Edges[0].Addr)
	all.each(t, func(t *testing.T, c redisClient) {
		lose := func(c redisClient, action string, silence time.Duration) charge {
			for patience := localtest.Context(t); patience.Err() == nil; {
				c.await(t)
				key := newKey()
				b.loseReplyTo(key, silence)
				lost := c.do(action, key)
				if _, times := l.times(t, lost); times > 0 { // or a busy machine has refused it
					return lost
				}
			}
			t.Fatalf("%s never ran", action)
			return charge{}
		}
		c = c.with("addrs", b.addr).impatient()
		resent := "incr"
		if c.library == "redisson" { // which spares a lone increment
			resent = "script"
		}
		if _, times := l.times(t, lose(c, resent, 0)); times != map[bool]int{false: 1, true: 2}[c.resendsByDefault()] {
			t.Errorf("with its defaults it charged %d times, which is not what the guide says", times)
		}
		l.expectOnce(t, lose(c, "once", 0))
		for _, action := range c.actions() {
			lost := lose(c.with("careful", "1"), action, 0)
			if l.expectOnce(t, lost); lost.err == nil {
				t.Errorf("%s succeeded without a reply", action)
			}
		}
		l.expectOnce(t, lose(c.with("careful", "1").with("timeout", "1"), "incr", 3*time.Second))
		if c.library == "redis-py" && c.mode != "cluster" {
			l.expectOnce(t, lose(c.with("careful", "1"), "guarded", 0))
		}
		if c.library == "lettuce" && c.mode != "cluster" {
			c.with("careful", "1").loseAWatch(t, b, l)
		}
	})
}

// loseAWatch breaks the connection after a watched key has changed. The transaction must not then run on another.
func (c redisClient) loseAWatch(t *testing.T, b *balancer, l ledger) {
	c.await(t)
	key := newKey()
	b.loseReplyTo(key, 0)
	done := c.do("watched", key)
	if _, times := l.times(t, done); times > 0 || done.err == nil {
		t.Errorf("a transaction whose watch had failed ran %d times, and its error is %v", times, done.err)
	}
}

// load charges from several callers until it is stopped.
func (c redisClient) load() (stop func() []charge) {
	var (
		stopped atomic.Bool
		wg      sync.WaitGroup
		actions = c.actions()
		charges = make([][]charge, len(actions))
	)
	for i, action := range actions {
		wg.Go(func() {
			for !stopped.Load() {
				done := c.do(action, newKey())
				if charges[i] = append(charges[i], done); done.err != nil {
					time.Sleep(20 * time.Millisecond)
				}
			}
		})
	}
	return func() []charge {
		stopped.Store(true)
		wg.Wait()
		return slices.Concat(charges...)
	}
}

// outliveEdges kills each of two edges in turn, under all the clients at once.
func (all redisClients) outliveEdges(t *testing.T, balanced bool) {
	var cluster *local.Cluster
	var addrs string
	if balanced {
		b, c := startBalanced(t, 3)
		cluster, addrs = c, b.addr
	} else {
		cluster = localtest.Start(t, local.Config{Replicas: 3, Edges: 2, Announce: true, EdgeFlags: masterName})
		addrs = local.Join(cluster.Edges, local.RESP)
	}
	records := make([][]charge, len(all))
	together := func(step func(c redisClient) []charge) {
		var wg sync.WaitGroup
		for i, c := range all {
			wg.Go(func() {
				records[i] = append(records[i], step(c.with("addrs", addrs).with("careful", "1").impatient())...)
			})
		}
		wg.Wait()
	}
	for _, edge := range cluster.Edges {
		var loaded sync.WaitGroup
		loaded.Add(len(all))
		kill := sync.OnceFunc(func() { loaded.Wait(); edge.Kill() })
		together(func(c redisClient) []charge {
			await := c.await
			if !balanced && c.needsBalancer() { // it may stay stuck, but must not charge twice either
				await = func(*testing.T) []charge { return []charge{c.do("incr", newKey())} }
			}
			before := await(t)
			stop := c.load()
			for range 10 {
				before = append(before, c.do("incr", newKey()))
			}
			loaded.Done()
			kill()
			return slices.Concat(before, await(t), stop())
		})
		must(t, cluster.Start(localtest.Context(t)))
	}
	l := openLedger(t, cluster.Edges[0].Addr)
	all.each(t, func(t *testing.T, c redisClient) {
		record := records[slices.IndexFunc(all, func(other redisClient) bool { return other.String() == c.String() })]
		l.expectOnce(t, record...)
		total := len(record)
		t.Logf("%d of %d charges failed", len(slices.DeleteFunc(record, func(c charge) bool { return c.err == nil })), total)
	})
}

// Jedis moves only on news from a Sentinel, or when it connects to one again.
func (all redisClients) leaveADeadEdge(t *testing.T) {
	cluster := localtest.Start(t, local.Config{Replicas: 1, Edges: 2, Announce: true, EdgeFlags: masterName})
	jedis := all[slices.IndexFunc(all, func(c redisClient) bool { return c.String() == "jedis/sentinel" })]
	knownbug.Expect(t, "K10", "Failed to connect", func() error {
		for i := range 30 { // it may have chosen the other edge
			c := jedis.with("addrs", local.Join(cluster.Edges, local.RESP)).with("test", fmt.Sprint(t.Name(), i))
			c.await(t)
			cluster.Edges[i%2].Kill()
			err := c.do("incr", newKey()).err
			for try := 0; err != nil && try < 30; try++ {
				time.Sleep(100 * time.Millisecond)
				err = c.do("incr", newKey()).err
			}
			if err != nil {
				return err
			}
			must(t, cluster.Start(localtest.Context(t)))
		}
		return nil
	})
}
