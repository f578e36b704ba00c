package server_test

import (
	"crypto/rand"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

const (
	fullDiskBytes = 16 << 20
	nameBytes     = 400
	fillBatch     = 200
	hourMs        = 3_600_000
)

// Each kind of record can fill the bound. The store must then refuse more, keep
// all that it took, serve the keys that it has, and still fit on its disk.
func TestAFullBoundRefusesOnlyWhatIsNew(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	for kind, create := range map[string]func(name string) []any{
		"keys":  func(name string) []any { return []any{"SET", name, 1} },
		"holds": func(name string) []any { return []any{"TH.RESERVE", "budget", name, 1, hourMs} },
		"ids":   func(name string) []any { return []any{"TH.ONCE", name, hourMs, "TH.DEBIT", "budget", 1} },
	} {
		t.Run(kind, func(t *testing.T) {
			c := localtest.Start(t, local.Config{Replicas: 1, ServeFlags: []string{"--max-disk=16MiB"}})
			ctx, client := localtest.Context(t), connect(t, c.Replicas[0])
			const budget = 1_000_000
			if err := client.Set(ctx, "budget", budget, 0).Err(); err != nil {
				t.Fatal(err)
			}
			taken := fill(t, client, create)

			// Two checkpoints put the largest snapshot in both of its places.
			for range 2 {
				if err := c.Replicas[0].Checkpoint(ctx); err != nil {
					t.Fatal(err)
				}
			}
			if used := c.Replicas[0].DiskBytes(); used > fullDiskBytes {
				t.Errorf("the folder has %d bytes", used)
			}
			c.Kill()
			if err := c.Start(ctx); err != nil {
				t.Fatal(err)
			}

			client = connect(t, c.Replicas[0])
			balance, err := client.DecrBy(ctx, "budget", 1).Result()
			keys := client.DBSize(ctx).Val()
			// Whatever was taken is either a key or a charge.
			if kept := keys - 1 + budget - 1 - balance; err != nil || kept != taken {
				t.Errorf("of %d, %d were kept (%v)", taken, kept, err)
			}
			if err := client.Set(ctx, "new", 1, 0).Err(); !redis.IsOOMError(err) {
				t.Errorf("a new key got %v", err)
			}
		})
	}
}

// fill sends commands until one gets OOM, and counts those that ran. It passes over TRYAGAIN.
func fill(t *testing.T, client *redis.Client, create func(name string) []any) (taken int64) {
	for ctx, full := localtest.Context(t), false; !full; {
		batch := client.Pipeline()
		for range fillBatch {
			batch.Do(ctx, create(randomName())...)
		}
		replies, _ := batch.Exec(ctx)
		for _, reply := range replies {
			switch err := reply.Err(); {
			case err == nil:
				taken++
			case redis.IsOOMError(err):
				full = true
			case !redis.HasErrorPrefix(err, "TRYAGAIN"):
				t.Fatal(reply)
			}
		}
		if taken*nameBytes > fullDiskBytes {
			t.Fatalf("%d were taken, and none refused", taken)
		}
	}
	if taken < fullDiskBytes/nameBytes/5 {
		t.Fatalf("OOM after only %d", taken)
	}
	return taken
}

// randomName is one that a snapshot cannot compress.
func randomName() string {
	name := make([]byte, nameBytes)
	rand.Read(name)
	return string(name)
}

// Bounds are raised one replica at a time, and clients go on asking for new keys meanwhile.
//
//suite:cores 6
func TestNewKeysNeedRoomOnEveryReplica(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c := localtest.Start(t, local.Config{Replicas: 3, ServeFlags: []string{"--max-disk=16MiB"}})
	ctx := localtest.Context(t)
	raise := func(p *local.Process) {
		p.Kill()
		p.Flags = []string{"--max-disk=64MiB"}
		must(t, p.Start())
		must(t, p.WaitReady(ctx))
	}
	raise(c.Replicas[0])
	raise(c.Replicas[1])
	c.Replicas[2].Kill() // it must find room for all that it has missed
	client := connect(t, c.Replicas[0])
	fill(t, client, func(name string) []any { return []any{"SET", name, 1} })
	if status := statusOf(t, c.Replicas[0]); !status.RefusesNewKeys() {
		t.Errorf("it refuses new keys at a fullness of %.2f", status.Fullness)
	}
	must(t, c.Replicas[2].Start())
	must(t, c.Replicas[2].WaitReady(ctx))

	raise(c.Replicas[2])
	eventually(t, "a new key is taken", func() bool { return client.Set(ctx, "new", 1, 0).Err() == nil })
}

// An add must be looked up there, and a debit need not. A stall of the host may break a few chains too.
func TestAFullStoreKeepsAnEdgesChainsInOrder(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	const rounds, broken = 40, "edge_chains_broken_total"
	c := localtest.Start(t, local.Config{Replicas: 1, Edges: 1, ServeFlags: []string{"--max-disk=16MiB"}})
	replica := connect(t, c.Replicas[0])
	must(t, replica.Set(t.Context(), "k", 0, 0).Err())
	fill(t, replica, func(name string) []any { return []any{"TH.ONCE", name, hourMs, "EXISTS", "k"} })
	for range rounds {
		batch := connect(t, c.Edges[0]).Pipeline()
		for _, name := range []string{"TH.ADD", "TH.DEBIT", "TH.ADD"} {
			batch.Do(t.Context(), name, "k", 1)
		}
		_, err := batch.Exec(localtest.Context(t))
		must(t, err)
	}
	if got, chains := get(t, replica, "k"), metric(t, c.Edges[0], broken); got != rounds || chains > rounds/4 || metric(t, c.Edges[0], "edge_commands_chained_total") == 0 {
		t.Errorf("the key is %d, and %v chains were broken", got, chains)
	}
}
