package server_test

import (
	"context"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica"
)

const shareBytes = 128 << 10

// tenancy is three replicas and two edges at the least bounds. Each tenant has a
// user of its name, who is an admin under that name and a colon.
type tenancy struct {
	*local.Cluster
	t         *testing.T
	usersFile string
}

func startTenancy(t *testing.T, tenants ...string) *tenancy {
	dir := t.TempDir()
	c := &tenancy{localtest.New(t, local.Config{Replicas: 3, Edges: 2, ServeFlags: []string{"--max-disk=16MiB"}}), t, filepath.Join(dir, "users.yaml")}
	c.configure(shareBytes, tenants...)
	must(t, os.WriteFile(filepath.Join(dir, "secret"), []byte(tenantSecret), 0o600))
	for _, p := range c.Processes() {
		p.Flags = append(p.Flags, "--users", c.usersFile)
		p.Client.Authorization = "Bearer root:" + tenantSecret
	}
	for _, edge := range c.Edges {
		edge.Flags = append(edge.Flags, "--user", "root", "--secret-file", filepath.Join(dir, "secret"))
	}
	must(t, c.Start(localtest.Context(t)))
	return c
}

func (c *tenancy) configure(share int, tenants ...string) {
	secret := fmt.Sprintf("role: admin, secret_sha256: ['%x']", sha256.Sum256([]byte(tenantSecret)))
	users, shares := "users:\n- {name: root, "+secret+"}\n", "tenants:\n"
	for _, name := range tenants {
		users += fmt.Sprintf("- {name: %s, prefixes: ['%[1]s:'], %s}\n", name, secret)
		shares += fmt.Sprintf("- {name: %s, prefixes: ['%[1]s:'], share: %dB}\n", name, share)
	}
	must(c.t, os.WriteFile(c.usersFile+".new", []byte(users+shares), 0o600))
	must(c.t, os.Rename(c.usersFile+".new", c.usersFile))
}

func (c *tenancy) connectAs(user string, p *local.Process, database int) *redis.Client {
	client := redis.NewClient(&redis.Options{Addr: p.Addr, Username: user, Password: tenantSecret, DB: database, MaxRetries: -1, ReadTimeout: localtest.Timeout})
	c.t.Cleanup(func() { client.Close() })
	return client
}

// insist repeats a command while the machine is too busy for it.
func insist(t *testing.T, client *redis.Client, args ...any) (err error) {
	eventually(t, fmt.Sprint(args, " is answered"), func() bool {
		err = client.Do(t.Context(), args...).Err()
		return !isBusy(err)
	})
	return err
}

func isBusy(err error) bool {
	return err != nil && !strings.Contains(err.Error(), "tenant") &&
		slices.Contains([]string{"TRYAGAIN", "UNKNOWN", "LOADING", "CLUSTERDOWN"}, strings.TrimSuffix(strings.Fields(err.Error())[0], ":"))
}

// room waits until all replicas give a tenant the same figures, and those are as wanted.
func (c *tenancy) room(tenant, what string, wanted func(replica.TenantRoom) bool) (room replica.TenantRoom) {
	c.t.Helper()
	eventually(c.t, "every replica says that "+tenant+" "+what, func() bool {
		for i, p := range c.Replicas {
			status, _ := p.Status(c.t.Context())
			at := slices.IndexFunc(status.TenantRoom, func(r replica.TenantRoom) bool { return r.Name == tenant })
			if at < 0 || !status.Ready || !wanted(status.TenantRoom[at]) || i > 0 && status.TenantRoom[at].UsedBytes != room.UsedBytes {
				return false
			}
			room = status.TenantRoom[at]
		}
		return true
	})
	return room
}

// grabbing is one way to take room. Its last command's reply says whether it did, and it then keeps at least so many bytes.
type grabbing struct {
	tenant     string
	database   int
	leastBytes int64
	commands   func(name string) [][]any
}

var (
	longName = strings.Repeat("x", 400)

	grabbings = []grabbing{
		{"keys", 0, 40, func(name string) [][]any { return [][]any{{"INCRBY", name, 1}} }},
		{"long", 0, 400, func(name string) [][]any { return [][]any{{"TH.ADD", name + longName, 1}} }},
		{"database", 7, 40, func(name string) [][]any { return [][]any{{"TH.TAKE", name, 1, 1, hourMs}} }},
		{"holds", 0, 60, func(name string) [][]any { return [][]any{{"TH.RESERVE", "holds:budget", name, 1, hourMs}} }},
		{"ids", 0, 40, func(name string) [][]any { return [][]any{{"TH.ONCE", name, hourMs, "TH.DEBIT", "ids:budget", 1}} }},
		{"values", 0, 2000, func(name string) [][]any { return [][]any{{"SET", name, strings.Repeat(longName, 5)}} }},
		{"multi", 0, 80, func(name string) [][]any {
			return [][]any{{"MULTI"}, {"SET", name, 1}, {"SET", name + "-", 1}, {"EXEC"}}
		}},
		{"scripts", 0, 400, func(name string) [][]any { // which make a hash longer
			return [][]any{{"EVAL", "return redis.call('HSET', KEYS[1], ARGV[1], ARGV[2])", 1, "scripts:" + name[len(name)-2:], name, longName}}
		}},
		{"rename", 0, 400, func(name string) [][]any {
			return [][]any{{"MULTI"}, {"SET", "rename:budget", 1}, {"RENAME", "rename:budget", name + longName}, {"EXEC"}}
		}},
	}
)

// grab sends pipelines until a hundred replies in a row have been the tenant's OOM, and counts what was granted.
// Commands on one key may each take a round trip. So if a pipeline outlasts the deadline, the next is half as deep.
func (g grabbing) grab(t *testing.T, client *redis.Client, names, granted *atomic.Int64) {
	const inARow = 100
	for ctx, depth, refused := localtest.Context(t), inARow, 0; refused < inARow && !t.Failed(); {
		pipeline, lasts := client.Pipeline(), make([]*redis.Cmd, depth)
		for i := range lasts {
			for _, args := range g.commands(fmt.Sprintf("%s:%06d", g.tenant, names.Add(1))) {
				lasts[i] = pipeline.Do(ctx, args...)
			}
		}
		sentAt := time.Now()
		pipeline.Exec(ctx)
		if time.Since(sentAt) >= timeouts.DefaultDeadline {
			depth = (depth + 1) / 2
		}
		for _, last := range lasts {
			switch err := last.Err(); {
			case err == nil:
				refused = 0
				granted.Add(1)
			case strings.HasPrefix(err.Error(), "OOM tenant '"+g.tenant+"'"):
				refused++
			case strings.HasPrefix(err.Error(), "TRYAGAIN") || isBusy(err):
				refused = 0
			default:
				t.Errorf("%s: %v", g.tenant, err)
				return
			}
		}
	}
}

// bePolite makes and deletes keys of its own at every process, until it is stopped.
func (c *tenancy) bePolite() (stop func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	var running sync.WaitGroup
	for _, p := range c.Processes() {
		client, key := c.connectAs("polite", p, 0), "polite:"+p.Name
		running.Go(func() {
			for ctx.Err() == nil && !c.t.Failed() {
				for _, args := range [][]any{{"TH.ADD", key, 1}, {"DEL", key}} {
					if err := client.Do(c.t.Context(), args...).Err(); err != nil && !isBusy(err) {
						c.t.Errorf("a polite tenant got %v from %s", err, p.Name)
					}
				}
			}
		})
	}
	return func() { cancel(); running.Wait() }
}

//suite:cores 6
func TestAHostileTenantStopsAtItsShare(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	tenants := []string{"polite", "http"}
	for _, g := range grabbings {
		tenants = append(tenants, g.tenant)
	}
	c := startTenancy(t, tenants...)
	defer c.bePolite()()
	most := int64(shareBytes + max(shareBytes/16, 4<<10))
	expectFull := func(tenant string, keptBytes int64) {
		room := c.room(tenant, "has used its share", func(r replica.TenantRoom) bool { return r.UsedBytes > shareBytes*9/10 })
		if t.Logf("%s has used %.3f of its share", tenant, float64(room.UsedBytes)/shareBytes); room.UsedBytes > most || keptBytes > room.UsedBytes {
			t.Errorf("%s was granted at least %d bytes, and has %+v", tenant, keptBytes, room)
		}
	}
	for _, g := range grabbings {
		must(t, insist(t, c.connectAs(g.tenant, c.Edges[0], 0), "SET", g.tenant+":budget", 1_000_000))
		var names, granted atomic.Int64
		var running sync.WaitGroup
		for _, p := range slices.Concat(c.Processes(), c.Processes()) {
			client := c.connectAs(g.tenant, p, g.database)
			running.Go(func() { g.grab(t, client, &names, &granted) })
		}
		running.Wait()
		expectFull(g.tenant, granted.Load()*g.leastBytes)
	}

	// An idempotency key's id starts with no prefix of the tenant's.
	granted := int64(0)
	for i, answer := 0, ""; !strings.HasPrefix(answer, "507"); i++ {
		answer = httpAs(t, c.Edges[0], "http", `POST /v1/debit {"key":"http:budget","n":1}`, fmt.Sprintf("Idempotency-Key: %0200d", i))
		if strings.HasPrefix(answer, "200") {
			granted++
		} else if !strings.HasPrefix(answer, "5") {
			t.Fatal(answer)
		}
	}
	expectFull("http", granted*200)

	var refusals uint64
	for _, p := range c.Replicas {
		status := statusOf(t, p)
		if status.CommandsOOM != 0 {
			t.Errorf("%s counts %d refusals for a share as the cluster's failures", p.Name, status.CommandsOOM)
		}
		for _, room := range status.TenantRoom {
			refusals += room.Refusals
		}
	}
	if refusals == 0 {
		t.Error("no refusal was counted for any tenant")
	}

	for _, page := range []string{"GET /metrics", "GET /status", "GET /status/self"} {
		if text := httpAs(t, c.Replicas[0], "rename", page); !strings.Contains(text, `"rename"`) || strings.Contains(text, `"polite"`) {
			t.Errorf("%s should show a tenant itself and no other: %.500s", page, text)
		}
	}
}

func TestANewClusterGivesATenantItsWholeShareAtOnce(t *testing.T) {
	tenants := []string{"acme", "globex", "initech"}
	c, value := startTenancy(t, tenants...), strings.Repeat("x", 1000)
	time.Sleep(200 * time.Millisecond) // for which format 7 takes a peer to be silent
	for i, tenant := range tenants {
		client := c.connectAs(tenant, c.Replicas[i], 0)
		for key := range shareBytes * 8 / 10 / len(value) {
			if err := insist(t, client, "SET", fmt.Sprint(tenant, ":", key), value); err != nil {
				t.Fatalf("key %d through %s: %v", key, c.Replicas[i].Name, err)
			}
		}
	}
}

func TestAFullStoreServesATenantWithinItsShare(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c := startTenancy(t, "acme")
	root := c.connectAs("root", c.Replicas[0], 0)
	must(t, insist(t, root, "SET", "acme:budget", 100))
	fill(t, root, func(name string) []any { return []any{"SET", "other:" + name, 1} })
	for i, p := range c.Processes() {
		client, name := c.connectAs("acme", p, 0), fmt.Sprint("acme:", i)
		for _, args := range [][]any{
			{"TH.TAKE", name, 1, 1, 1},
			{"TH.RESERVE", "acme:budget", name, 1, hourMs},
			{"TH.ONCE", name, hourMs, "TH.DEBIT", "acme:budget", 1},
			{"HSET", name + ":hash", "field", "value"},
		} {
			if err := insist(t, client, args...); err != nil {
				t.Errorf("%v got %v from %s", args, err, p.Name)
			}
		}
	}
	if err := insist(t, root, "SET", "other:new", 1); !redis.IsOOMError(err) {
		t.Errorf("a key of no tenant's got %v", err)
	}
}

func TestATenantsRoomStaysRight(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c := startTenancy(t, "acme")
	ctx, root := localtest.Context(t), c.connectAs("root", c.Edges[0], 0)
	for i := range 20 {
		for _, tenant := range []string{"acme", "late"} {
			name := fmt.Sprintf("%s:%02d", tenant, i)
			must(t, insist(t, root, "SET", name, 10))
			must(t, insist(t, root, "TH.ONCE", name, hourMs, "TH.RESERVE", name, "hold", 1, hourMs))
			must(t, insist(t, root, "HSET", name+":hash", "field", longName))
		}
	}
	usedBytes := c.room("acme", "has some room", func(r replica.TenantRoom) bool { return r.UsedBytes > 20*400 }).UsedBytes
	expectSame := func(tenant, when string) {
		t.Helper()
		c.room(tenant, "has the same room "+when, func(r replica.TenantRoom) bool { return r.UsedBytes == usedBytes })
	}

	c.configure(shareBytes, "late", "acme")
	expectSame("late", "once it is configured")
	expectSame("acme", "at another place in the file")

	must(t, insist(t, root, "SET", "acme:brief", longName, "PX", 50))
	must(t, insist(t, root, "TH.ONCE", "acme:brief", 50, "TH.RESERVE", "acme:00", "brief", 1, 50))
	must(t, c.Replicas[0].Checkpoint(ctx))
	expectSame("acme", "once some records have ended")

	c.Kill()
	must(t, c.Replicas[2].Wipe())
	must(t, c.Start(ctx))
	expectSame("acme", "after a restart and a catch-up")

	c.configure(int(usedBytes), "late", "acme")
	c.room("acme", "has a lower share", func(r replica.TenantRoom) bool { return r.ShareBytes == usedBytes })
	acme := c.connectAs("acme", c.Edges[1], 0)
	if err := insist(t, acme, "SET", "acme:new", 1); !redis.IsOOMError(err) {
		t.Errorf("beyond a lowered share, a new key got %v", err)
	}
	must(t, insist(t, acme, "DEL", "acme:00:hash"))
	c.room("acme", "has given room back", func(r replica.TenantRoom) bool { return r.UsedBytes < usedBytes })
	must(t, insist(t, acme, "SET", "acme:new", 1))

	c.configure(8<<20, "late", "acme")
	eventually(t, "the log says that the shares do not fit", func() bool {
		return strings.Contains(c.Replicas[0].LogTail(50), "shares add up to more")
	})
}
