package groups

import (
	"regexp"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

func TestAFirstSplitNeedsItsCallersPinned(t *testing.T) {
	longtest.Mark(t)
	c := localtest.Start(t, local.Config{Replicas: 1, Edges: 1, ServeFlags: []string{"--max-disk=256MiB"}})
	follow(t, c, c.Replicas)
	split := splitOf(c.Replicas, "--unpinned=false", "--slots", "1/2")
	tool(t, false, "give edges --cluster", split...)

	name := regexp.MustCompile(`"cluster": *"([0-9a-f]{16})"`).FindStringSubmatch(tool(t, true, "cluster", "status", "--json", "--http", c.Replicas[0].HTTP))[1]
	edge := c.Edges[0]
	edge.Kill()
	edge.Flags = append(edge.Flags, "--cluster", name)
	must(t, c.Start(localtest.Context(t)))
	tool(t, true, "The split is done", split...)
}
