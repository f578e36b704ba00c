package quota

import (
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

func startRedis(t *testing.T) *redis.Client {
	longtest.Need(t, "redis-server", "apt-get install redis-server")
	dir, err := os.MkdirTemp("", "redis") // t.TempDir is too long for a socket on macOS
	if err != nil {
		t.Fatal(err)
	}
	socket := filepath.Join(dir, "socket")
	server := exec.Command("redis-server", "--port", "0", "--unixsocket", socket, "--save", "", "--dir", dir)
	if err := server.Start(); err != nil {
		t.Fatal(err)
	}
	client := redis.NewClient(&redis.Options{Network: "unix", Addr: socket, Protocol: 2})
	t.Cleanup(func() { _, _, _, _ = client.Close(), server.Process.Kill(), server.Wait(), os.RemoveAll(dir) })
	for range 1000 {
		if _, err = os.Stat(socket); err == nil {
			return client
		}
		time.Sleep(10 * time.Millisecond)
	}
	t.Fatal(err)
	return nil
}

// redisCase gives one random command in the scripts' notation and in Redis's.
// Expiries are absolute and hours apart, so that no answer depends on timing.
func redisCase(w *world, nowMs int64) (ours, theirs string) {
	key, other := pick(w, "a", "b", "c"), pick(w, "a", "b", "c")
	n := pick[int64](w, 0, 1, -7, 1000, math.MaxInt64, math.MinInt64)
	when := nowMs + pick[int64](w, -1, 1, 2, 3)*3_600_000
	switch w.IntN(8) {
	case 0, 1:
		options := pick(w, "", " nx", " xx", " nx xx") + pick(w, "", " get") + pick(w, "", "", " keepttl")
		if w.IntN(2) == 0 {
			return fmt.Sprintf("set %s %d %d at%s", key, n, when, options), fmt.Sprintf("set %s %d pxat %d%s", key, n, when, options)
		}
		ours = fmt.Sprintf("set %s %d%s", key, n, options)
	case 2, 3:
		options := pick(w, "", "", " nx", " xx") + pick(w, "", " gt", " lt", " gt lt")
		return fmt.Sprintf("expire %s %d at%s", key, when, options), fmt.Sprintf("pexpireat %s %d%s", key, when, options)
	case 4:
		ours = fmt.Sprintf("%s %s %d", pick(w, "incrby", "setnx"), key, n)
	case 5:
		name := pick(w, "del", "exists")
		return fmt.Sprintf("m%s %s %s", name, key, other), fmt.Sprintf("%s %s %s", name, key, other)
	case 6:
		ours = pick(w, fmt.Sprintf("mset %s %d, %s 5", key, n, other), "mget a b c")
		return ours, strings.ReplaceAll(ours, ",", "")
	default:
		ours = pick(w, "get", "getdel", "type", "persist", "ttl", "ttl") + " " + key
	}
	return ours, ours
}

// askRedis prints its reply as Reply.String would, but without quotes.
func askRedis(t *testing.T, client *redis.Client, line string) string {
	var args []any
	for _, word := range strings.Fields(line) {
		args = append(args, word)
	}
	reply, err := client.Do(t.Context(), args...).Result()
	if err != nil && !errors.Is(err, redis.Nil) {
		return err.Error()
	}
	return strings.ReplaceAll(fmt.Sprint(reply), "<nil>", "nil")
}

func inHours(ttl string) string {
	if seconds := number(ttl); seconds >= 0 {
		return strconv.FormatInt((seconds+1800)/3600, 10) + "h"
	}
	return ttl
}

func TestRepliesMatchRedis(t *testing.T) {
	client, w, m, now := startRedis(t), newWorld(1), NewMachine(worldConfig), time.Now()
	for range 5000 {
		ours, theirs := redisCase(w, now.UnixMilli())
		var got string
		if err := parse(ours).Validate(); err != nil {
			got = "ERR " + err.Error()
		} else {
			got = strings.ReplaceAll(apply(m, parse(ours), command.Time(now.UnixNano())).String(), `"`, "")
		}
		want := askRedis(t, client, theirs)
		if strings.HasPrefix(ours, "ttl") {
			got, want = inHours(got), inHours(want)
		}
		if got != want {
			t.Fatalf("%s gave %s, and Redis %s", theirs, got, want)
		}
	}
}
