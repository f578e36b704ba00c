//go:build !race

// Package rejoin_test has a restarted replica and a wiped one rejoin under traffic, in a store that is three
// quarters full of one kind of record. `make rejoin` runs it with the default bounds and the public workload's rate.
package rejoin_test

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

var (
	bounds   = flag.String("bounds", "--max-disk=16MiB --max-memory=256MiB", "the replicas' flags")
	rate     = flag.Int("rate", 2000, "commands a second during the rejoin")
	patience = flag.Duration("patience", localtest.Timeout, "how long a rejoin may take")
)

// kinds has a command that makes one record of each. # stands for its number, and % for that of one of the pools.
var kinds = map[string]string{
	"counters":    "TH.ADD counter:# #",
	"buckets":     "TH.TAKE bucket:# 1 5 864000000",
	"windows":     "TH.WINDOW window:# 1 5 864000000",
	"sliding":     "TH.SLIDE sliding:# 1 5 86400000",
	"holds":       "TH.RESERVE pool:% # 1 86400000",
	"joint-holds": "TH.HOLD call:# 86400000 DEBIT pool:% 1",
	"ids":         "TH.ONCE id:# 86400000 TH.ADD pool:% 1",
	"books":       "TH.SPEND customer:# 1 PLAN basic",
	"hashes":      "HSET hash:# field #",
}

const pools = 6400

func TestAReplicaRejoinsUnderTrafficWhateverTheStoreHolds(t *testing.T) {
	longtest.Mark(t)
	for kind, pattern := range kinds {
		t.Run(kind, func(t *testing.T) {
			c := localtest.Start(t, local.Config{Replicas: 3, ServeFlags: strings.Fields(*bounds)})
			fill(t, c.Replicas[0], pattern)
			flowing := sendTraffic(t, c.Replicas[:2])
			p := c.Replicas[2]
			p.Kill()
			rejoin(t, p, "restarted")
			p.Kill()
			must(t, p.Wipe())
			rejoin(t, p, "wiped")
			if !flowing() {
				t.Error("the traffic has ended early")
			}
			log, _ := os.ReadFile(p.LogPath)
			t.Logf("%s", regexp.MustCompile(`state_took=\S+|installed|keys in memory`).FindAll(log, -1))
		})
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func fill(t *testing.T, p *local.Process, pattern string) {
	client := redis.NewClient(&redis.Options{
		Addr: p.Addr, MaxRetries: -1, ReadTimeout: localtest.Timeout,
		OnConnect: func(ctx context.Context, conn *redis.Conn) error { return conn.Do(ctx, "TH.DEADLINE", 0).Err() },
	})
	defer client.Close()
	must(t, send(t.Context(), client, "TH.PLAN SET basic ALLOWANCE 100 EVERY MONTH", 0, 1))
	must(t, send(t.Context(), client, "TH.ADD pool:# 1000000000000", 0, pools))
	var records atomic.Int64
	fillers, ctx := errgroup.WithContext(t.Context())
	for range 4 {
		fillers.Go(func() error {
			const atOnce = 500
			for {
				if status, err := p.Status(ctx); err != nil || status.Fullness >= 0.75 {
					return err
				}
				// An id that has waited too long is refused, and is not missed.
				if err := send(ctx, client, pattern, records.Add(atOnce), atOnce); err != nil && !strings.HasPrefix(err.Error(), "TRYAGAIN") {
					return err
				}
			}
		})
	}
	must(t, fillers.Wait())
	t.Logf("%d records", records.Load())
}

func send(ctx context.Context, client *redis.Client, pattern string, first, count int64) error {
	pipe := client.Pipeline()
	for i := first; i < first+count; i++ {
		var args []any
		for word := range strings.FieldsSeq(strings.ReplaceAll(strings.ReplaceAll(pattern, "#", fmt.Sprint(i)), "%", fmt.Sprint(i%pools))) {
			args = append(args, word)
		}
		pipe.Do(ctx, args...)
	}
	_, err := pipe.Exec(ctx)
	return err
}

// sendTraffic returns once the public workload flows. It has a key for each command of a second, since the store has no room for them all.
func sendTraffic(t *testing.T, to []*local.Process) (flowing func() bool) {
	applied := func() uint64 {
		status, err := to[0].Status(t.Context())
		must(t, err)
		return status.CommandsApplied
	}
	var said bytes.Buffer
	bench := exec.CommandContext(t.Context(), to[0].Binary, "bench", "--quiet", "--steps=load,send", "--seconds=7200", "--connections=100",
		"--addrs="+local.Join(to, local.RESP), fmt.Sprint("--rate=", *rate), fmt.Sprint("--key-scale=", float64(*rate)/20e6))
	bench.Stderr = &said
	loaded := applied() + uint64(*rate)*5/4
	must(t, bench.Start())
	var ended atomic.Bool
	go func() {
		_ = bench.Wait() // it is killed with the test
		ended.Store(true)
	}()
	for ; applied() < loaded; time.Sleep(20 * time.Millisecond) {
		if ended.Load() {
			t.Fatalf("the traffic has not begun: %s", &said)
		}
	}
	began := time.Now()
	return func() bool {
		t.Logf("%.0f commands a second", float64(applied()-loaded)/time.Since(began).Seconds())
		return !ended.Load()
	}
}

func rejoin(t *testing.T, p *local.Process, how string) {
	ctx, cancel := context.WithTimeout(t.Context(), *patience)
	defer cancel()
	began := time.Now()
	must(t, p.Start())
	if err := p.WaitReady(ctx); err != nil {
		t.Fatalf("the %s replica has not rejoined: %v", how, err)
	}
	t.Logf("the %s replica took %v", how, time.Since(began).Round(time.Millisecond))
}
