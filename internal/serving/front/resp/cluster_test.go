package resp

import (
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

func TestStockClientsThroughEveryReplicaAndTheEdge(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c := localtest.Start(t, local.Config{Replicas: 5, Edges: 1})
	for _, p := range c.Processes() {
		t.Run(p.Name, func(t *testing.T) { testStockClients(t, p.Name, p.Addr) })
	}
	// What went in through one front end can be read through every other.
	for _, reader := range c.Processes() {
		w := dial(t, reader.Addr)
		for _, writer := range c.Processes() {
			w.play("GET " + writer.Name + `-go3:b → "55"`)
		}
	}
}
