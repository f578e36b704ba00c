package server_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

func TestIDsAndHoldsCannotLiveForYears(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Config{Replicas: 1, Edges: 1, ServeFlags: smallBounds})
	const yearMs = 365 * 24 * hourMs
	for _, p := range c.Processes() {
		// Through an edge these wait for each other, and so go as one transaction.
		batch := connect(t, p).Pipeline()
		tooLong := []bool{false, false, true, false, true, false}
		batch.Do(t.Context(), "SET", "k", 10)
		batch.Do(t.Context(), "TH.ONCE", "day", 24*hourMs, "TH.DEBIT", "k", 1)
		batch.Do(t.Context(), "TH.ONCE", "year", yearMs, "TH.DEBIT", "k", 1)
		batch.Do(t.Context(), "TH.RESERVE", "k", "day", 1, 24*hourMs)
		batch.Do(t.Context(), "TH.RESERVE", "k", "year", 1, yearMs)
		batch.Do(t.Context(), "GET", "k")
		replies, _ := batch.Exec(t.Context())
		for i, reply := range replies {
			if err := reply.Err(); (err != nil) != tooLong[i] || err != nil && !strings.HasPrefix(err.Error(), "ERR ttl_ms") {
				t.Errorf("through %s: %v", p.Addr, reply)
			}
		}
	}
}

// everyPage repeats TH.LIST or TH.PURGE until its cursor is 0, and counts what it gives.
func everyPage(t *testing.T, client *redis.Client, command, what, prefix string) (total int64) {
	for cursor, first := "0", true; first || cursor != "0"; first = false {
		page, err := client.Do(t.Context(), command, what, prefix, cursor).Slice()
		must(t, err)
		cursor = page[0].(string)
		if items, listed := page[1].([]any); listed {
			total += int64(len(items))
		} else {
			total += page[1].(int64)
		}
	}
	return total
}

func TestAnAdminPurgesAStoreThatIsFullOfIDsOrHolds(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	for what, create := range map[string]func(prefix, name string) []any{
		"HOLDS": func(prefix, name string) []any { return []any{"TH.RESERVE", prefix + "budget", name, 1, hourMs} },
		"IDS":   func(prefix, name string) []any { return []any{"TH.ONCE", prefix + name, hourMs, "EXISTS", "k"} },
	} {
		t.Run(what, func(t *testing.T) {
			c := localtest.Start(t, local.Config{Replicas: 1, Edges: 1, ServeFlags: []string{"--max-disk=16MiB"}})
			replica, edge := connect(t, c.Replicas[0]), connect(t, c.Edges[0])
			const budget = 1_000_000
			must(t, replica.MSet(t.Context(), "bad:budget", budget, "good:budget", budget).Err())
			must(t, replica.Do(t.Context(), create("good:", "kept")...).Err())
			taken := fill(t, replica, func(name string) []any { return create("bad:", name) })

			if listed, purged := everyPage(t, edge, "TH.LIST", what, "bad:"), everyPage(t, edge, "TH.PURGE", what, "bad:"); listed != taken || purged != taken {
				t.Errorf("of %d, %d were listed and %d purged", taken, listed, purged)
			}
			if left := everyPage(t, replica, "TH.LIST", what, ""); left != 1 || get(t, edge, "bad:budget") != budget {
				t.Errorf("%d are left, and a budget of %d", left, get(t, edge, "bad:budget"))
			}
			set := func() error { return edge.Set(t.Context(), "new", 1, 0).Err() }
			if what == "HOLDS" {
				eventually(t, "their tombstones have ended", func() bool { return set() == nil })
			}
			must(t, set())
		})
	}
}

func TestOnlyAnAdminListsAndPurges(t *testing.T) {
	t.Parallel()
	c := startTenants(t)
	for _, command := range [][]any{{"TH.LIST", "IDS", "acme:", 0}, {"TH.PURGE", "HOLDS", "acme:", 0}, {"TH.FORGET", "acme:id"}} {
		must(t, respAs(t, c.Replicas[0], "root", command...))
		if err := respAs(t, c.Replicas[0], "acme", command...); !strings.HasPrefix(fmt.Sprint(err), "NOPERM") {
			t.Errorf("a spender's %v gets %v", command, err)
		}
		// This edge's own user only spends, and the replica checks that too.
		if err := respAs(t, c.Edges[0], "root", command...); !strings.HasPrefix(fmt.Sprint(err), "NOPERM") {
			t.Errorf("through a spender's edge, %v gets %v", command, err)
		}
	}
}

func TestAnAdminPurgesJointHoldsAndThenTheirNames(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Config{Replicas: 1, Edges: 1, ServeFlags: smallBounds})
	edge := connect(t, c.Edges[0])
	must(t, edge.MSet(t.Context(), "a:kept", 10, "a:deleted", 10).Err())
	must(t, edge.Do(t.Context(), "TH.HOLD", "call", hourMs, "DEBIT", "a:kept", 4, "DEBIT", "a:deleted", 4).Err())
	must(t, edge.Del(t.Context(), "a:deleted").Err())
	for _, step := range []struct {
		command, what string
		want          int64
	}{{"TH.LIST", "HOLDS", 1}, {"TH.PURGE", "IDS", 0}, {"TH.PURGE", "HOLDS", 2}, {"TH.LIST", "HOLDS", 0}, {"TH.PURGE", "IDS", 1}} {
		if got := everyPage(t, edge, step.command, step.what, ""); got != step.want {
			t.Errorf("%+v gives %d", step, got)
		}
	}
	if left := get(t, edge, "a:kept"); left != 10 {
		t.Errorf("the budget is %d", left)
	}
}

// A purge first tries a settle, which finds no part of a joint hold, and so would need room.
func TestJointHoldsArePurgedWhereASettleOfNothingIsRefused(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c := localtest.Start(t, local.Config{Replicas: 1, Edges: 1, ServeFlags: []string{"--max-disk=16MiB"}})
	ctx, replica, edge := t.Context(), connect(t, c.Replicas[0]), connect(t, c.Edges[0])
	must(t, replica.Set(ctx, "a:budget", 10, 0).Err())
	must(t, replica.Do(ctx, "TH.HOLD", "call", hourMs, "DEBIT", "a:budget", 4).Err())
	must(t, replica.Do(ctx, "TH.RESERVE", "a:budget", "open", 2, hourMs).Err())
	fill(t, replica, func(name string) []any { return []any{"SET", name, 1} })
	for i, refused := 0, false; !refused; i++ {
		err := replica.Do(ctx, "TH.SETTLE", "a:budget", randomName(), 0).Err()
		if refused = redis.IsOOMError(err); !refused && (err != nil || i > 100_000) {
			t.Fatalf("settle %d gets %v", i, err)
		}
	}
	// Through an edge these wait for each other, and so go as one transaction.
	batch := edge.Pipeline()
	batch.Get(ctx, "a:budget")
	unknown, open := batch.Do(ctx, "TH.SETTLE", "a:budget", randomName(), 0), batch.Do(ctx, "TH.SETTLE", "a:budget", "open", 1)
	if _, _ = batch.Exec(ctx); !redis.IsOOMError(unknown.Err()) || open.Err() != nil {
		t.Errorf("a pipeline gets %v and %v", unknown, open)
	}
	if purged, left := everyPage(t, edge, "TH.PURGE", "HOLDS", "a:"), get(t, edge, "a:budget"); purged != 1 || left != 9 {
		t.Errorf("%d were purged, and the budget has %d", purged, left)
	}
}
