package server_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk"
	"github.com/tallyhouse/tallyhouse/internal/serving/edge"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/serving/uplink"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// limiter returns the caller's place among those admitted, or 0.
var limiter = redis.NewScript(`
local used = tonumber(redis.call('HGET', KEYS[1], 'used') or 0)
if used >= tonumber(ARGV[1]) then return 0 end
redis.call('HSET', KEYS[1], 'used', used + 1)
redis.call('EXPIRE', KEYS[1], 3600)
return used + 1`)

// Each place must be given once. A call that ran twice would leave one out, and a lost write would repeat one.
//
//suite:cores 6
func TestAScriptAdmitsExactlyItsLimitThroughFailures(t *testing.T) {
	longtest.Mark(t)
	const callers, edges, limit = 64, 4, 30_000
	c := startCluster(t, 5, edges)
	ctx := localtest.Context(t)
	var given [limit + 1]atomic.Int32
	var admitted atomic.Int64
	var running sync.WaitGroup
	for i := range callers {
		client := connect(t, c.Edges[i%edges])
		running.Go(func() {
			for place := 1; place != 0 && ctx.Err() == nil; {
				switch n, err := limiter.Run(ctx, client, []string{"hot"}, limit).Int(); {
				case err == nil:
					place = n
					given[place].Add(1)
					admitted.Add(1)
				case !certainlyDidNotRun(err):
					t.Errorf("a caller got %v", err)
					return
				}
			}
		})
	}
	reach := func(n int64) {
		eventually(t, fmt.Sprint(n, " are admitted"), func() bool { return admitted.Load() >= n })
	}
	// The follower is the one that has run the most of the key's calls.
	reach(limit / 4)
	coordinator, err := c.Coordinator(ctx)
	must(t, err)
	followers := slices.DeleteFunc(slices.Clone(c.Replicas), func(p *local.Process) bool { return p == coordinator })
	follower := slices.MaxFunc(followers, func(a, b *local.Process) int { return int(statusOf(t, a).Calls) - int(statusOf(t, b).Calls) })
	follower.Freeze()
	coordinator.Kill()
	reach(limit / 2)
	follower.Thaw() // and it proposes what it was in the middle of
	running.Wait()
	for place := 1; place <= limit; place++ {
		if n := given[place].Load(); n != 1 {
			t.Fatalf("place %d was given %d times", place, n)
		}
	}
}

func TestReplicasThatRunOneKeysScriptsAllGetTurns(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	const callers, each = 20, 50
	c := startCluster(t, 5, 0)
	var running sync.WaitGroup
	for i := range callers {
		client := connect(t, c.Replicas[i%5])
		running.Go(func() {
			for done := 0; done < each && !t.Failed(); {
				if err := limiter.Run(localtest.Context(t), client, []string{"hot"}, 1e9).Err(); err == nil {
					done++
				} else if !certainlyDidNotRun(err) {
					t.Error(err)
				}
			}
		})
	}
	running.Wait()
	if used, err := connect(t, c.Replicas[0]).HGet(t.Context(), "hot", "used").Int(); used != callers*each {
		t.Errorf("%d were counted (%v)", used, err)
	}
}

func TestAScriptHasTheRightsOfBothItsCallerAndItsEdge(t *testing.T) {
	t.Parallel()
	c := startTenants(t)
	const relay = "return redis.call(unpack(ARGV))"
	must(t, respAs(t, c.Replicas[0], "root", "EVAL", relay, 1, "acme:budget", "SET", "acme:budget", 5))
	for _, p := range c.Processes() {
		must(t, respAs(t, p, "acme", "EVAL", relay, 1, "acme:budget", "DECR", "acme:budget"))
	}
	for _, user := range []string{"acme", "globex", "root"} { // the edge only spends
		if err := respAs(t, c.Edges[0], user, "EVAL", relay, 1, "acme:budget", "INCR", "acme:budget"); !redis.HasErrorPrefix(err, "NOPERM") {
			t.Errorf("%s raised a budget, and got %v", user, err)
		}
	}
	if err := respAs(t, c.Edges[0], "root", "FLUSHALL"); !redis.HasErrorPrefix(err, "NOPERM") {
		t.Errorf("a flush through an edge that sees only some keys got %v", err)
	}
}

// A replica that has just thawed has none of the keys, and must not take that for an empty store.
//
//suite:cores 6
func TestAFlushMissesNoKeyThatWasAcknowledged(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	const keys = 5000
	c := startCluster(t, 3, 1)
	ctx, writer := localtest.Context(t), connect(t, c.Replicas[1])
	for _, frontEnd := range []*local.Process{c.Replicas[0], c.Edges[0]} {
		flusher, names := connect(t, frontEnd), make([]string, keys)
		must(t, flusher.Ping(ctx).Err())
		c.Replicas[0].Freeze()
		set(t, writer, "first", 1)
		_, err := writer.Pipelined(ctx, func(p redis.Pipeliner) error {
			for i := range names {
				names[i] = fmt.Sprint("k", i)
				p.Set(ctx, names[i], 1, 0)
			}
			return nil
		})
		must(t, err)
		c.Replicas[0].Thaw()
		eventually(t, "the flush succeeds", func() bool { return flusher.FlushAll(ctx).Err() == nil })
		for some := range slices.Chunk(names, 1000) {
			if left, err := writer.Exists(ctx, some...).Result(); left != 0 || err != nil {
				t.Fatalf("a flush through %s left %d keys (%v)", frontEnd.Name, left, err)
			}
		}
	}
}

func randomValue(size int) string {
	value := make([]byte, size)
	rand.Read(value)
	return string(value)
}

//suite:cores 6
func TestLongValuesStayInsideTheBoundsAndSurvive(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c := startSmall(t, local.Config{Replicas: 3})
	ctx, client, kept := localtest.Context(t), connect(t, c.Replicas[0]), map[string]string{}
	c.Replicas[2].Kill()
	for i, err := 0, error(nil); !redis.IsOOMError(err); i++ {
		key, value := fmt.Sprint("k", i), randomValue(command.MaxValueBytes>>(i%3))
		if err = client.Set(ctx, key, value, time.Hour).Err(); err == nil {
			kept[key] = value
		} else if !redis.IsOOMError(err) && !certainlyDidNotRun(err) {
			t.Fatal(err)
		}
	}
	// A full store still rewrites what it has, and lets values grow, but not without end.
	kept["k0"] = randomValue(command.MaxValueBytes)
	run := func(args ...any) error { return client.Do(ctx, args...).Err() }
	must(t, run("SET", "k0", kept["k0"]))
	for i, grown := 2, 0; ; i += 3 { // these have a quarter of the most
		key, more := fmt.Sprint("k", i), randomValue(command.MaxValueBytes/2)
		err := run("APPEND", key, more)
		if redis.IsOOMError(err) && grown > 0 && kept[key] != "" {
			break
		} else if err != nil {
			t.Fatalf("after %d others, a longer value got %v", grown, err)
		}
		kept[key], grown = kept[key]+more, grown+1
	}
	if err := run("APPEND", "k0", "x"); !redis.HasErrorPrefix(err, "a value may take at most") {
		t.Errorf("too long a value got %v", err)
	}
	must(t, c.Replicas[2].Wipe())
	must(t, c.Replicas[0].Checkpoint(ctx))
	must(t, c.Start(ctx))
	for _, p := range c.Replicas {
		if checkPeak(t, p, leastMemoryMiB); p.DiskBytes() > 64<<20 {
			t.Errorf("%s's folder has %d bytes", p.Name, p.DiskBytes())
		}
	}
	c.Kill()
	must(t, c.Start(ctx))
	client = connect(t, c.Replicas[2])
	for key, value := range kept {
		if got, err := client.Get(ctx, key).Result(); got != value {
			t.Fatalf("%s, of %d keys, has changed (%v)", key, len(kept), err)
		}
	}
}

func TestPoisonousScriptsBreakNoBoundAndWriteNothing(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c := startSmall(t, local.Config{Replicas: 1})
	ctx, p := localtest.Context(t), c.Replicas[0]
	var running sync.WaitGroup
	for i, poison := range slices.Repeat([]string{
		"while true do end",
		"local t = {} for i = 1, 1e9 do t[i] = ('x'):rep(4000) .. i end",
		"local s = ('x'):rep(48000) for i = 1, 1e9 do redis.call('SET', KEYS[i % #KEYS + 1], s) end",
		"for i = 1, 1e9 do redis.call('MGET', unpack(KEYS)) end",
		"for i = 1, 1e9 do redis.call('DEL', unpack(KEYS)) end",
	}, 8) {
		client, keys := connect(t, p), make([]string, 100)
		for k := range keys {
			keys[k] = fmt.Sprintf("%d:%0400d", i, k)
		}
		running.Go(func() {
			for range 10 {
				if err := client.Eval(ctx, "redis.call('INCR', KEYS[1]) "+poison, keys).Err(); err == nil {
					t.Errorf("%q succeeded", poison)
				}
			}
		})
	}
	running.Wait()
	if keys, err := connect(t, p).DBSize(ctx).Result(); keys != 0 || err != nil || statusOf(t, p).CallsAborted < 20 {
		t.Errorf("%d keys were written (%v), and %d calls aborted", keys, err, statusOf(t, p).CallsAborted)
	}
	checkPeak(t, p, leastMemoryMiB)
}

func TestBackupsAndExportsHaveEveryType(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 0)
	ctx, conn := localtest.Context(t), connect(t, c.Replicas[0]).Conn()
	for _, line := range []string{"SET s a,b", "HSET h f 1 g a,b", "ZADD z 2.5 m", "SELECT 1", "RPUSH l \xff", "PEXPIREAT l 4000000000000"} {
		must(t, do(ctx, conn, line).Err())
	}
	run := func(args ...string) string {
		var problems bytes.Buffer
		cmd := exec.Command(c.Replicas[0].Binary, args...)
		cmd.Stderr = &problems
		out, err := cmd.Output()
		if err != nil {
			t.Fatalf("%v: %v: %s", args, err, &problems)
		}
		return strings.Join(slices.Sorted(strings.Lines(string(out))), "")
	}
	file := filepath.Join(t.TempDir(), "backup")
	run("backup", file, "--http", c.Replicas[0].HTTP)
	for format, want := range map[string]string{
		"--json=false": `h,hash,"f,1,g,""a,b""",,
key,kind,value,hold,expires
l,list@1,` + "\xff" + `,,2096-10-02T07:06:40.000Z
s,string,"a,b",,
z,zset,"m,2.5",,
`,
		"--json": `{"key":"h","kind":"hash","items":["f","1","g","a,b"]}
{"key":"l","kind":"list","expires":"2096-10-02T07:06:40.000Z","database":1,"items_base64":["/w=="]}
{"key":"s","kind":"string","items":["a,b"]}
{"key":"z","kind":"zset","items":["m","2.5"]}
`} {
		if got := run("export", file, format); got != want {
			t.Errorf("the export is\n%s", got)
		}
	}
	p := c.Replicas[0]
	must(t, p.Wipe())
	run("restore", "--whole-store", file, "--id", "0", "--peers", p.Peer, "--data", p.Dir)
	must(t, c.Start(ctx))
	if got, err := connect(t, p).HGet(ctx, "h", "g").Result(); got != "a,b" {
		t.Errorf("the restored hash has %q (%v)", got, err)
	}
}

func do(ctx context.Context, conn *redis.Conn, line string) *redis.Cmd {
	var args []any
	for word := range strings.SplitSeq(line, " ") {
		args = append(args, word)
	}
	return conn.Do(ctx, args...)
}

// An earlier build hashed keys in another way, and its log means something else.
func TestAFolderOfAnEarlierBuildIsRefusedUntouched(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 0)
	p := c.Replicas[0]
	set(t, connect(t, p), "budget", 7)
	must(t, p.Stop())
	for earlier := range byte(format.First) {
		relabel(t, p.Dir, earlier)
		before := contentsOf(t, p.Dir)
		must(t, p.Start())
		stop := time.AfterFunc(localtest.Timeout, p.Kill).Stop
		if err := p.Wait(); err == nil || !strings.Contains(p.LogTail(1), "Take a backup with the release that wrote it") {
			t.Fatalf("on a folder of format %d it ended with %v: %s", earlier, err, p.LogTail(1))
		}
		if stop(); !maps.Equal(before, contentsOf(t, p.Dir)) {
			t.Errorf("the folder of format %d has changed", earlier)
		}
	}
}

func relabel(t *testing.T, dir string, format byte) {
	folder, err := disk.OpenOS(dir)
	must(t, err)
	defer folder.Close()
	label, err := disk.ReadChecked(folder, "label")
	must(t, err)
	label[0] = format
	must(t, disk.WriteAtomic(folder, "label", label))
}

func contentsOf(t *testing.T, dir string) map[string]string {
	entries, err := os.ReadDir(dir)
	must(t, err)
	files := map[string]string{}
	for _, entry := range entries {
		data, err := os.ReadFile(filepath.Join(dir, entry.Name()))
		must(t, err)
		files[entry.Name()] = string(data)
	}
	return files
}

// Behind a load balancer, a client loads a script through one process and calls it through another.
func TestAScriptThatIsLoadedAnywhereIsKnownEverywhere(t *testing.T) {
	t.Parallel()
	c, ctx := startCluster(t, 3, 2), t.Context()
	var clients []*redis.Client
	for _, process := range slices.Concat(c.Edges, c.Replicas) {
		clients = append(clients, connect(t, process))
	}
	for from, loader := range clients {
		source := fmt.Sprintf("return %d -- %s", from, strings.Repeat("long ", 12_000))
		for to, caller := range clients {
			// On a busy machine the news may be late. But the caller itself is never sent the script.
			eventually(t, fmt.Sprintf("process %d knows what %d has loaded", to, from), func() bool {
				n, err := caller.EvalSha(ctx, loader.ScriptLoad(ctx, source).Val(), nil).Int()
				return err == nil && n == from
			})
		}
	}
	hash := clients[0].ScriptLoad(ctx, "return 0").Val()
	eventually(t, "an edge does not fetch again what it was told to forget", func() bool {
		must(t, clients[0].ScriptFlush(ctx).Err())
		return slices.Equal(clients[0].ScriptExists(ctx, hash).Val(), []bool{false})
	})
}

// The second route is a native client's, which claims to send for its victim.
func TestOneUserOfAnEdgeCannotPushOutAnothersScripts(t *testing.T) {
	t.Parallel()
	c, ctx := startTenancy(t, "light", "heavy"), t.Context()
	impostor, err := edge.New(uplink.Config{Replicas: c.Addrs(), Credentials: func() (string, string, error) { return "heavy", tenantSecret, nil }})
	must(t, err)
	defer impostor.Uplink.Close()
	eventually(t, "the impostor is connected", func() bool { _, err := impostor.Uplink.Keys(ctx); return err == nil })

	loader, caller, heavy := c.connectAs("light", c.Edges[0], 0), c.connectAs("light", c.Edges[1], 0), c.connectAs("heavy", c.Edges[0], 0)
	round := 0
	eventually(t, "a script outlasts the other user's", func() bool { // on a busy machine, it may not have been spread
		round++
		hash := loader.ScriptLoad(ctx, fmt.Sprint("return ", round)).Val()
		for i := range 40 {
			filler := fmt.Sprintf("return %d, %d -- %s", round, i, strings.Repeat("long ", 12_000))
			heavy.ScriptLoad(ctx, filler)
			impostor.SpreadScript(ctx, submit.ScriptNews{User: "light", Source: []byte(filler + "too")})
		}
		return caller.EvalSha(ctx, hash, nil).Err() == nil
	})
}
