package faults

import (
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
)

func TestAnEdgeKeepsALongDeadline(t *testing.T) {
	cluster := localtest.Start(t, local.Config{Binary: binary(t), Replicas: 1, Edges: 1})
	conn, err := user{}.dial(t.Context(), cluster.Edges[0].Addr)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	cluster.Replicas[0].Kill()
	for ctx := localtest.Context(t); (user{}).info(ctx, cluster.Edges[0].Addr)["not_ready_reason"] != "no_replica"; time.Sleep(10 * time.Millisecond) {
		if ctx.Err() != nil {
			t.Fatal("the edge does not miss its replica")
		}
	}
	if replies, _ := exchange(conn, 3*timeout, [][]string{{"TH.DEADLINE", "60000"}, {"INCR", "a"}}); len(replies) == 2 {
		t.Errorf("a command with a deadline of a minute got %q", replies[1])
	}
}
