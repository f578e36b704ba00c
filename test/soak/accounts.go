package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/accountcheck/traffic"
	"github.com/tallyhouse/tallyhouse/internal/lab/workload"
)

const (
	meteringClients = 3
	meteringPause   = 20 * time.Millisecond
	replyTimeout    = 5 * time.Second
)

// meterAccounts has a few customers make calls through the edge until ctx ends, and audits them. Their
// periods turn every second and their receipts soon end, so they too must leave nothing behind.
func meterAccounts(ctx context.Context, address string) error {
	var mu sync.Mutex
	var failure error
	counts := map[string]int{}
	ctx, giveUp := context.WithCancel(ctx)
	defer giveUp()
	accounts := traffic.New(traffic.Config{
		Prefix: "customer:", Timed: true, Steady: true,
		Check: func(rule traffic.Rule, err error) {
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				failure = errors.Join(failure, fmt.Errorf("%s: %w", rule, err))
				giveUp()
			}
		},
		Count: func(what string, n int) {
			mu.Lock()
			defer mu.Unlock()
			counts[what] += n
		},
	})
	connect := func() (traffic.Port, func()) {
		return traffic.Redialing("edge", replyTimeout, func() (traffic.Conn, error) { return workload.Dial(context.Background(), address, "", "") })
	}
	var clients sync.WaitGroup
	for range meteringClients {
		clients.Go(func() {
			port, hangUp := connect()
			defer hangUp()
			for ; ctx.Err() == nil; time.Sleep(meteringPause) {
				accounts.Step(port)
			}
		})
	}
	clients.Wait()
	port, hangUp := connect()
	defer hangUp()
	accounts.ReadBack(port, healTimeout)
	for _, what := range slices.Sorted(maps.Keys(counts)) {
		fmt.Println(counts[what], what)
	}
	return failure
}
