package groups

import (
	"fmt"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
)

func TestPagesGoWithTheirKeysInASplit(t *testing.T) {
	t.Parallel()
	const grow = `local entries = {}
		for i = 1, 500 do entries[i] = redis.sha1hex(ARGV[1] .. i) end
		redis.call('rpush', KEYS[1], unpack(entries))
		return #table.concat(redis.call('lrange', KEYS[1], 0, -1)) / 20000`
	c := localtest.Start(t, oneCluster(1))
	growAll := func(round int) {
		edge := connect(t, c.Edges[0])
		for i := range 8 {
			if got, err := edge.Eval(t.Context(), grow, []string{fmt.Sprint("log", i)}, round).Int(); got != round {
				t.Fatalf("in round %d, log %d gave %d, %v", round, i, got, err)
			}
		}
	}
	growAll(1)
	child := follow(t, c, c.Replicas)
	tool(t, true, "now belong to", splitOf(c.Replicas)...)
	growAll(2)
	must(t, c.Replicas[0].Checkpoint(localtest.Context(t)))
	must(t, child[0].Checkpoint(localtest.Context(t)))
	c.Kill()
	must(t, c.Start(localtest.Context(t)))
	growAll(3)
}
