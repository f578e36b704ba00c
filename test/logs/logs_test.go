// Package logs tries the long lists and sorted sets of limiters on real processes.
package logs

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os/exec"
	"path/filepath"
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
)

// Each log slides on until it has had total entries, and keeps the last ones.
const kept, total, batch = 20_000, 24_000, 20

// appendOnce refuses an entry that does not follow the last. So a lost write shows, and a repeat is harmless.
const appendOnce = `
	local n, last = tonumber(ARGV[1]), tonumber(redis.call('lindex', KEYS[2], -1) or 0)
	if n > last + 1 then return redis.error_reply('LOST ' .. n .. ' follows ' .. last) end
	if n <= last then return 0 end
	redis.call('zremrangebyscore', KEYS[1], 0, n - ARGV[2]) redis.call('zadd', KEYS[1], n, ARGV[1]) redis.call('expire', KEYS[1], 86400)
	redis.call('rpush', KEYS[2], ARGV[1]) redis.call('ltrim', KEYS[2], -ARGV[2], -1)
	return 1`

var (
	users = []string{"ann", "bob"}
	small = []string{"--max-disk=256MiB"}
)

func entry(n int) string { return fmt.Sprintf("%024d", n) }

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func dial(t *testing.T, p *local.Process) *redis.Client {
	client := redis.NewClient(&redis.Options{Addr: p.Addr, ReadTimeout: localtest.Timeout})
	t.Cleanup(func() { client.Close() })
	return client
}

// persist repeats what a fault has kept from being answered.
func persist(t *testing.T, try func() error) (err error) {
	for began := time.Now(); time.Since(began) < localtest.Timeout && t.Context().Err() == nil; time.Sleep(20 * time.Millisecond) {
		err = try()
		if code, _, _ := strings.Cut(fmt.Sprint(err), " "); !slices.Contains([]string{"TRYAGAIN", "LOADING", "CLUSTERDOWN", "UNKNOWN"}, strings.TrimSuffix(code, ":")) {
			break
		}
	}
	return err
}

func TestLongLogsOutlastCrashesACatchUpAndARestore(t *testing.T) {
	longtest.Mark(t)
	c := localtest.Start(t, local.Config{Replicas: 3, Edges: 1, ServeFlags: small})
	edge := dial(t, c.Edges[0])
	var written atomic.Int64
	var writers sync.WaitGroup
	t.Cleanup(writers.Wait)
	for _, user := range users {
		writers.Go(func() { write(t, edge, user, &written) })
	}
	for i, victim := range c.Replicas {
		for written.Load() < int64((i+1)*len(users)*total/4) && !t.Failed() {
			time.Sleep(20 * time.Millisecond)
		}
		must(t, victim.Checkpoint(localtest.Context(t)))
		if victim.Kill(); i == 1 {
			must(t, victim.Wipe())
		}
		must(t, victim.Start())
		must(t, victim.WaitReady(localtest.Context(t)))
	}
	writers.Wait()
	must(t, persist(t, func() error { return edge.SAdd(t.Context(), "users", users).Err() }))
	c.Kill()
	must(t, c.Start(localtest.Context(t)))
	for _, replica := range c.Replicas {
		expectLogs(t, replica)
	}

	backup := filepath.Join(t.TempDir(), "backup")
	run(t, "backup", backup, "--http", c.List(local.HTTP))
	expectExport(t, run(t, "export", backup, "--json"))
	expectLogs(t, localtest.Start(t, local.Config{Replicas: 1, Backup: backup, ServeFlags: small}).Replicas[0])
}

func write(t *testing.T, edge *redis.Client, user string, written *atomic.Int64) {
	for first := 1; first <= total; first += batch {
		err := persist(t, func() error {
			p := edge.Pipeline()
			for n := first; n < first+batch; n++ {
				p.Eval(t.Context(), appendOnce, []string{user + ":zset", user + ":list"}, entry(n), kept)
			}
			_, err := p.Exec(t.Context())
			return err
		})
		if written.Add(batch); err != nil {
			t.Errorf("%s's entry %d: %v", user, first, err)
			return
		}
	}
}

func wanted() (entries []string) {
	for n := total - kept + 1; n <= total; n++ {
		entries = append(entries, entry(n))
	}
	return entries
}

func expectLogs(t *testing.T, p *local.Process) {
	const part = 1000
	client := dial(t, p)
	for _, user := range users {
		for key, read := range map[string]string{user + ":zset": "ZRANGE", user + ":list": "LRANGE"} {
			var got []string
			for from := 0; from <= kept; from += part {
				must(t, persist(t, func() error {
					entries, err := client.Do(t.Context(), read, key, from, from+part-1).StringSlice()
					got = append(got, entries...)
					return err
				}))
			}
			if !slices.Equal(got, wanted()) {
				t.Errorf("at %s, %s has %d entries, or the wrong ones", p.Name, key, len(got))
			}
		}
	}
}

func run(t *testing.T, args ...string) []byte {
	var stderr bytes.Buffer
	cmd := exec.CommandContext(localtest.Context(t), localtest.Binary(t), args...)
	cmd.Stderr = &stderr
	output, err := cmd.Output()
	if err != nil {
		t.Fatalf("%v: %v: %s", args, err, &stderr)
	}
	return output
}

func expectExport(t *testing.T, export []byte) {
	want := map[string][]string{"list": wanted(), "set": users}
	for _, e := range wanted() {
		want["zset"] = append(want["zset"], e, strings.TrimLeft(e, "0"))
	}
	rows := 0
	for line := range bytes.Lines(export) {
		var row struct {
			Key, Kind, Expires string
			Items              []string
		}
		must(t, json.Unmarshal(line, &row))
		if rows++; len(row.Items) == 0 || !slices.Equal(row.Items, want[row.Kind]) || (row.Expires != "") != (row.Kind == "zset") {
			t.Errorf("the export has %.200s", line)
		}
	}
	if rows != 2*len(users)+1 {
		t.Errorf("the export has %d rows", rows)
	}
}

func TestWhatStillNeedsRedis(t *testing.T) {
	client := dial(t, localtest.Start(t, local.Config{Replicas: 1, ServeFlags: small}).Replicas[0])
	do := func(args ...any) error {
		return persist(t, func() error { return client.Do(t.Context(), args...).Err() })
	}
	addCounters := func(from, to int) (err error) {
		for ; from < to && err == nil; from += 100 {
			err = do("EVAL", "for i = 1, 100 do redis.call('sadd', KEYS[1], string.rep('x', 150) .. ARGV[1] + i) end return 1", 1, "counters", from)
		}
		return err
	}
	must(t, addCounters(0, 1000))
	knownbug.Expect(t, "L3", "at most 65536 bytes", func() error { return do("SMEMBERS", "counters") })
	knownbug.Expect(t, "L4", "at most 2097152 bytes", func() error { return addCounters(1000, kept) })

	for reason, args := range map[string][]any{
		"does not pass messages":      {"EVAL", "return redis.call('publish', 'free', 1)", 0},
		"send SCAN by itself":         {"EVAL", "return redis.call('scan', 0)", 0},
		"only a whole key can expire": {"HEXPIRE", "hash", 60, "FIELDS", 1, "field"},
	} {
		if err := do(args...); !strings.Contains(fmt.Sprint(err), reason) {
			t.Errorf("%v got %v", args, err)
		}
	}
}
