package upgrade

import (
	"slices"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

func TestRetiredReleases(t *testing.T) {
	longtest.Mark(t)
	this := thisRelease(t)
	for _, earlier := range localtest.Retired {
		t.Run(earlier.Version, func(t *testing.T) {
			old := release{binary: earlier.Source(t).Build(t, "./cmd/tallyhouse"), newest: earlier.Newest}
			if earlier == localtest.Version03 {
				t.Run("has its edges served", func(t *testing.T) { serveOldEdge(t, old, this) })
			} else {
				t.Run("has its edges refused", func(t *testing.T) { refuseOldEdge(t, old, this) })
			}
			for _, f := range fillings {
				if slices.Contains([]string{"holds", "ids", "lists"}, f.name) {
					t.Run("leaves a store full of "+f.name, func(t *testing.T) { openFullStore(t, old, this, f) })
				}
			}
		})
	}
}

func startOldEdge(t *testing.T, old, this release) *local.Process {
	c := newCluster(t, this, local.Config{Replicas: 1, Edges: 1})
	c.start(c.Replicas[0], this)
	edge := c.Edges[0]
	edge.Binary = old.binary
	must(t, edge.Start())
	return edge
}

func refuseOldEdge(t *testing.T, old, this release) {
	awaitLog(t, startOldEdge(t, old, this), "no edge or Go client from before version 0.3")
}

// serveOldEdge stands for the Go client too, which speaks the same protocol from inside other people's programs.
func serveOldEdge(t *testing.T, old, this release) {
	edge := startOldEdge(t, old, this)
	must(t, edge.WaitReady(localtest.Context(t)))
	sum, err := send(connect(t, edge), []string{"INCRBY", "k", "7"})
	if sum != int64(7) {
		t.Errorf("the edge gave %v (%v)", sum, err)
	}
}

// openFullStore keeps the bounds, under which this release counts some records for more.
func openFullStore(t *testing.T, old, this release, f filling) {
	t.Parallel()
	c := startCluster(t, old, leastBounds())
	f.fill(t, connect(t, c.Replicas[1]))
	for _, p := range c.Replicas {
		p.Kill()
		p.Binary = this.binary
	}
	c.startAndRecover(old.newest)
	mustRun(t, c.activation(this.newest)...)
	must(t, c.Start(localtest.Context(t)))
	if old.newest > format.First {
		must(t, c.growAValue())
	} else if f.name == "holds" { // which lose the most
		knownbug.Expect(t, "K39", "^OOM", c.growAValue)
	}
	f.goOn(c, new(int))
	c.requireOneState()
}
