package upgrade

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
)

// A filling makes its i-th record, and later changes or ends it in a way that a full store must take.
type filling struct {
	name       string
	make, then func(i string) []any
}

var fillings = []filling{
	{"counters", func(i string) []any { return []any{"SET", i, 5} }, func(i string) []any { return []any{"DECR", i} }},
	{"holds", func(i string) []any { return []any{"TH.RESERVE", "b", i, 1, hourMs} }, func(i string) []any { return []any{"TH.SETTLE", "b", i, 1} }},
	{"ids", func(i string) []any { return []any{"TH.ONCE", i, hourMs, "TH.DEBIT", "b", 1} }, func(i string) []any { return []any{"TH.FORGET", i} }},
	{"buckets", limit("TH.TAKE"), limit("TH.TAKE")},
	{"windows", limit("TH.WINDOW"), limit("TH.WINDOW")},
	{"lists", longList, func(i string) []any { return []any{"LPOP", i} }},
	{"sliding windows", limit("TH.SLIDE"), limit("TH.SLIDE")},
	{"books", spend, spend},
	{"joint holds",
		func(i string) []any {
			return []any{"TH.HOLD", i, hourMs, "DEBIT", "b", 2, "TAKE", i, 2, 9, 100 * hourMs}
		},
		func(i string) []any { return []any{"TH.CLOSE", i, "DEBIT", "b", 1, "TAKE", i, 1, 9, 100 * hourMs} }},
}

func limit(command string) func(string) []any {
	const centuryMs = 3_150_000_000_000
	return func(key string) []any { return []any{command, key, 1, 9, centuryMs} }
}

func spend(key string) []any { return []any{"TH.SPEND", key, 1, "PLAN", "p"} }

func longList(key string) []any {
	return append([]any{"RPUSH", key}, slices.Repeat([]any{fmt.Sprintf("%0100d", 0)}, 130)...)
}

// leastBounds has the least memory, which fills before the disk does. A small disk leaves it little slack.
func leastBounds() local.Config {
	return local.Config{Replicas: 3, ServeFlags: []string{"--max-memory=160MiB", "--max-disk=32MiB"}}
}

func upgradeOfFullStores(t *testing.T, previous, this release) {
	for _, f := range fillings {
		t.Run(f.name, func(t *testing.T) {
			t.Parallel()
			config := leastBounds()
			c, file := startCluster(t, previous, config), filepath.Join(t.TempDir(), "backup")
			used := 0
			install := func(r release, processes ...*local.Process) {
				for _, p := range processes {
					p.Kill()
					c.start(p, r)
					f.goOn(c, &used)
				}
			}
			must(t, c.Replicas[0].Stop())
			c.start(c.Replicas[0], this) // which must hold whatever the others admit
			f.fill(t, connect(t, c.Replicas[1]))
			mustRun(t, c.tool("backup", file)...)

			install(this, c.Replicas[1:]...)
			must(t, c.growAValue())
			install(previous, c.Replicas[0])
			install(this, c.Replicas[0])
			mustRun(t, c.activation(this.newest)...)
			must(t, c.growAValue())
			install(this, c.Replicas[1])
			c.requireOneState()
			c.Kill()

			config.Backup, used = file, 0
			c = startCluster(t, this, config)
			must(t, c.growAValue())
			f.goOn(c, &used)
		})
	}
}

func (f filling) fill(t *testing.T, client *redis.Client) {
	ctx := localtest.Context(t)
	must(t, client.Set(ctx, "b", 1<<40, 0).Err())
	must(t, client.RPush(ctx, "small", 1).Err())
	if f.name == "books" {
		must(t, client.Do(ctx, "TH.PLAN", "SET", "p", "ALLOWANCE", 100, "EVERY", "MONTH").Err())
	}
	for i := 0; ; {
		batch := client.Pipeline()
		for range 1 + 199*min(i/60, 1) { // those that are used again go alone, so that none is turned away
			batch.Do(ctx, f.make(fmt.Sprint(i))...)
			i++
		}
		if _, err := batch.Exec(ctx); redis.HasErrorPrefix(err, "OOM") && i > 60 {
			return
		} else if !redis.HasErrorPrefix(err, "TRYAGAIN") || i <= 60 {
			must(t, err)
		}
	}
}

// goOn takes the next few records through each replica.
func (f filling) goOn(c cluster, used *int) {
	c.t.Helper()
	for _, p := range slices.Repeat(c.Replicas, 4) {
		if reply := connect(c.t, p).Do(c.t.Context(), f.then(fmt.Sprint(*used))...); reply.Err() != nil {
			c.t.Fatal(p.Name, reply)
		}
		*used++
	}
}

// growAValue needs the margin that a full store keeps.
func (c cluster) growAValue() error {
	return connect(c.t, c.Replicas[1]).RPush(c.t.Context(), "small", fmt.Sprintf("%0100d", 0)).Err()
}
