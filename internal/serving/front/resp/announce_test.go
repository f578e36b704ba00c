package resp

import (
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	hashslot "github.com/tallyhouse/tallyhouse/internal/state/slot"
)

func announcing(address string) Config {
	return Config{Backend: constant(nil), Browser: constant(nil), Announcement: must(NewAnnouncement(address, []string{"one", "two"}))}
}

func TestAnEdgeIsAClusterOfOneNode(t *testing.T) {
	config, store := announcing("quotas.example:6380"), must(hashslot.NewStore("eu", []string{"foo"}))
	config.Store = func() *hashslot.Store { return &store }
	_, addr := start(t, config)
	dial(t, addr).play(`
		CLUSTER SLOTS            → [[0 16383 ["quotas.example" 6380 "…" []]]]
		CLUSTER NODES            → "… quotas.example:6380@0 myself,master - 0 0 1 connected 0-16383…"
		CLUSTER INFO             → "cluster_state:ok…cluster_slots_assigned:16384…cluster_slots_ok:16384…
		CLUSTER KEYSLOT {foo}bar → 12182
		CLUSTER KEYSLOT foobar   → 12182
		CLUSTER KEYSLOT          → -ERR unknown subcommand…
		CLUSTER FAILOVER         → -ERR unknown subcommand…
		INFO cluster             → "# Cluster…cluster_enabled:1…
		COMMAND INFO th.all th.once th.native → [["th.all" -4 [write] 2 2 1 …] ["th.once" -4 [write] 1 1 1 …] ["th.native" 1 [loading] 0 0 0 …]]`)
	for _, protocol := range []int{2, 3} {
		client := redis.NewClient(&redis.Options{Addr: addr, Protocol: protocol, ReadTimeout: timeout})
		defer client.Close()
		shard, id := must(client.ClusterShards(t.Context()).Result())[0], must(client.ClusterMyID(t.Context()).Result())
		if node := shard.Nodes[0]; shard.Slots[0].End != lastSlot || node.Endpoint != "quotas.example" || node.Port != 6380 || node.ID != id || len(id) != 40 {
			t.Errorf("the shard of %q is %+v", id, shard)
		}
	}
}

func TestAnEdgeIsItsOwnSentinel(t *testing.T) {
	config := announcing("[2001:db8::1]:6380")
	config.Info = func() []Field { return []Field{{"role", "edge"}} }
	_, addr := start(t, config)
	dial(t, addr).play(`
		SENTINEL get-master-addr-by-name any → ["2001:db8::1" "6380"]
		SENTINEL MASTER any    → ["name" "any" "ip" "2001:db8::1" "port" "6380" … "flags" "master" …]
		SENTINEL MASTERS       → [["name" "one" …] ["name" "two" …]]
		SENTINEL REPLICAS any  → []
		SENTINEL SENTINELS any → []
		SENTINEL MASTER        → -ERR unknown subcommand…
		SENTINEL FAILOVER any  → -ERR unknown subcommand…
		INFO                   → "…role:edge…role:master…
		INFO tallyhouse        → "# Tallyhouse…role:edge…`)
}

// Even on loopback there may be a balancer in front of it.
func TestAnEdgeDoesNotGuessItsAddress(t *testing.T) {
	_, addr := start(t, announcing(""))
	dial(t, addr).play(`
		SENTINEL GET-MASTER-ADDR-BY-NAME any → -ERR …--announce…
		CLUSTER SLOTS    → -ERR for Cluster mode…--announce…
		SUBSCRIBE +sdown → -ERR …--announce…
		INFO cluster     → "# Cluster…cluster_enabled:0…
		INFO replication → ""`)
}

func TestAnAddressThatNobodyCanDialIsNotAnnounced(t *testing.T) {
	for _, address := range []string{"host", ":7379", "0.0.0.0:7379", "[::]:7379", "host:0", "host:65536", "a b:1", "a:1,b:1", "redis://host:1"} {
		if _, err := NewAnnouncement(address, nil); err == nil || !strings.Contains(err.Error(), "--announce") {
			t.Errorf("%q gave %v", address, err)
		}
	}
}

func TestOnlyASentinelsNewsCanBeSubscribedTo(t *testing.T) {
	_, addr := start(t, announcing("host:1"))
	w := dial(t, addr)
	w.send("SUBSCRIBE +sdown news", "SUBSCRIBE"+strings.Repeat(" +sdown", 100), "PING", "SUBSCRIBE +switch-master +sdown +sdown", "PSUBSCRIBE [-+]odown", "PING", "PING x")
	w.expect("-ERR Tallyhouse publishes nothing, so 'news'…", "-ERR a command may name at most…", "PONG",
		`["subscribe" "+switch-master" 1]`, `["subscribe" "+sdown" 2]`, `["subscribe" "+sdown" 2]`, `["psubscribe" "[-+]odown" 3]`, `["pong" ""]`, `["pong" "x"]`)
	w.send("UNSUBSCRIBE", "UNSUBSCRIBE", "PUNSUBSCRIBE [-+]odown", "PING", "HELLO 3", "SUBSCRIBE +sdown", "PING")
	w.expect(`["unsubscribe" "+switch-master" 2]`, `["unsubscribe" "+sdown" 1]`, `["unsubscribe" nil 1]`, `["punsubscribe" "[-+]odown" 0]`, "PONG",
		"{…}", `>["subscribe" "+sdown" 1]`, "PONG")
}

// A client that loses its Sentinel looks for the master again, and may drop its connections.
func TestASubscriberIsNeverIdle(t *testing.T) {
	config := announcing("host:1")
	config.Limits.IdleTimeout = time.Second
	onFakeClock(t, config, func(t *testing.T, _ *Server, dial func() *wire) {
		subscriber := dial()
		subscriber.play(`SUBSCRIBE +switch-master → ["subscribe" …`)
		for range 2 {
			dial().expect("closed")
		}
		subscriber.play(`UNSUBSCRIBE → ["unsubscribe" …`)
		subscriber.expect("closed")
	})
}

func TestAnAnnouncedEdgeDoesNotMakeClientsDropTheirConnections(t *testing.T) {
	for _, address := range []string{"", "host:1"} {
		config := announcing(address)
		config.Backend = constant(command.AppendError(nil, command.CodeClusterDown, "not now"))
		_, addr := start(t, config)
		w := dial(t, addr)
		w.play("INCR a → -CLUSTERDOWN: not now")
		w.play("INCR a → -CLUSTERDOWN: not now\nINCR b → -CLUSTERDOWN: not now")
		w.play("INCR a → -CLUSTERDOWN: not now")
	}
}

func TestClientSideCachingIsRefusedByName(t *testing.T) {
	_, addr := start(t, Config{})
	dial(t, addr).play("CLIENT TRACKING ON OPTIN → -ERR …DisableCache…\nCLIENT CACHING YES → -ERR …DisableCache…\nCLIENT TRACKING OFF → OK")
}

func TestAReplicaSendsBothModesToAnEdge(t *testing.T) {
	_, addr := start(t, Config{})
	dial(t, addr).play(`
		CLUSTER SLOTS    → -ERR …connect to an edge
		SENTINEL MASTERS → -ERR …connect to an edge
		SUBSCRIBE +sdown → -ERR …connect to an edge
		INFO cluster replication → "# Cluster…cluster_enabled:0…`)
}
