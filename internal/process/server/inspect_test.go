package server_test

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tallyhouse/tallyhouse/client"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

// Holds come and go through one process, and some lapse, while others are asked.
func TestInspectionsAreLinearizable(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	const budget, rounds = 1000, 100
	c, ctx := startCluster(t, 3, 1), localtest.Context(t)
	var clients []*client.Client
	for _, p := range c.Processes() {
		one, err := client.Dial(ctx, []string{p.Addr})
		must(t, err)
		defer one.Close()
		clients = append(clients, one)
	}
	must(t, clients[0].Set(ctx, "pool", budget, 0))
	hourly := client.Rate{Limit: 1, Period: time.Hour, Burst: rounds}

	var running sync.WaitGroup
	for i, writer := range clients {
		reader, own := clients[(i+1)%len(clients)], fmt.Sprint("bucket:", i)
		running.Go(func() {
			for round := range int64(rounds) {
				_, holdErr := writer.Reserve(ctx, "pool", fmt.Sprint(i, ":", round), 1, time.Duration(1+round%20)*time.Millisecond)
				_, takeErr := writer.Take(ctx, own, 1, hourly)
				pool, poolErr := reader.Inspect(ctx, "pool", client.Rate{})
				bucket, bucketErr := reader.Inspect(ctx, own, hourly)
				if err := errors.Join(holdErr, takeErr, poolErr, bucketErr); err != nil {
					t.Error(err)
					return
				}
				if pool.Kind != "counter" || pool.Balance+pool.Held != budget || bucket.Kind != "bucket" || bucket.Remaining != rounds-1-round {
					t.Errorf("round %d: the pool is %+v, and the bucket %+v", round, pool, bucket)
					return
				}
			}
		})
	}
	running.Wait()
}

// An edge sends the commands that wait for one key as a transaction, which TH.INSPECT cannot join.
func TestInspectionsInAPipelineKeepTheirPlace(t *testing.T) {
	t.Parallel()
	for _, p := range startCluster(t, 1, 1).Processes() {
		pipeline, key := connect(t, p).Pipeline(), randomName()
		for range 50 {
			pipeline.Incr(t.Context(), key)
			pipeline.Incr(t.Context(), key)
			pipeline.Do(t.Context(), "TH.INSPECT", key)
		}
		replies, err := pipeline.Exec(t.Context())
		must(t, err)
		for i := 2; i < len(replies); i += 3 {
			if got, want := replies[i].(*redis.Cmd).Val().(map[any]any)["balance"], int64(i+1)/3*2; got != want {
				t.Fatalf("%s: reply %d has the balance %v, want %d", p.Name, i, got, want)
			}
		}
	}
}
