package server_test

import (
	"fmt"
	"net"
	"strings"
	"sync"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/native/frame"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/serving/uplink/upstream"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

func TestAReplicaThatIsCutOffListsOnlyWhenAskedForStaleKeys(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0)
	set(t, connect(t, c.Replicas[1]), "k", 1)
	alone := redis.NewClient(&redis.Options{Addr: c.Replicas[0].Addr, MaxRetries: -1, ReadTimeout: localtest.Timeout})
	defer alone.Close()
	wantOneKey := func() {
		var keys int64
		must(t, untilItRuns(t, func() (err error) { keys, err = alone.DBSize(t.Context()).Result(); return err }))
		if keys != 1 {
			t.Fatalf("it counts %d keys", keys)
		}
	}
	wantOneKey()
	conn, err := net.Dial("tcp", c.Replicas[0].Addr)
	must(t, err)
	native, _, err := upstream.Open(t.Context(), conn, "", "", frame.Program{})
	must(t, err)
	defer native.Close()
	go native.Listen(localtest.Timeout, func(submit.Pack) {}, func(upstream.Pong) {})

	// For all that it knows, the others are changing the keys without it.
	for _, p := range c.Replicas[1:] {
		p.Freeze()
		defer p.Thaw()
	}
	listings := map[string]func() error{
		"a native count":   func() error { _, err := native.Keys(t.Context()); return err },
		"a native scan":    func() error { _, _, err := native.Scan(t.Context(), 0, 10); return err },
		"a native listing": func() error { _, _, err := native.List(t.Context(), command.Listing{}); return err },
	}
	for _, args := range [][]any{{"DBSIZE"}, {"SCAN", 0, "MATCH", "stale"}, {"TH.LIST", "IDS", "stale", 0}, {"TH.PURGE", "HOLDS", "", 0}} {
		listings[fmt.Sprint(args)] = func() error { return alone.Do(t.Context(), args...).Err() }
	}
	var all sync.WaitGroup
	for name, list := range listings {
		all.Go(func() {
			if err := list(); err == nil || !strings.Contains(err.Error(), "this replica") {
				t.Errorf("%s gave %v", name, err)
			}
		})
	}
	all.Wait()
	for want, args := range map[string][]any{"1": {"DBSIZE", "STALE"}, "[0 [k]]": {"SCAN", 0, "COUNT", 100, "stale"}, "[0 []]": {"TH.LIST", "IDS", "", 0, "STALE"}} {
		if got, err := alone.Do(t.Context(), args...).Result(); fmt.Sprint(got) != want {
			t.Errorf("%v gave %v, %v", args, got, err)
		}
	}
	c.Replicas[1].Thaw()
	wantOneKey()
}

func TestACountShowsWhatAnotherProcessHasJustAcknowledged(t *testing.T) {
	t.Parallel()
	var clients []*redis.Client
	for _, p := range startCluster(t, 3, 1).Processes() {
		clients = append(clients, connect(t, p))
	}
	for i := range 24 {
		set(t, clients[i%len(clients)], fmt.Sprint("k", i), 1)
		var keys int64
		must(t, untilItRuns(t, func() (err error) { keys, err = clients[(i+1)%len(clients)].DBSize(t.Context()).Result(); return err }))
		if keys != int64(i+1) {
			t.Fatalf("after %d keys it counts %d", i+1, keys)
		}
	}
}
