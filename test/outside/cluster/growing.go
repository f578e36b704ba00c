package cluster

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tallyhouse/tallyhouse/test/outside/ledger"
)

// Founders are the first voters of a cluster that is to be split. The other Machines begin as their followers.
var Founders = []int{0, 1, 2}

// FoundToGrow is Found for such a cluster. Its links have no proxies, since a split tells of real addresses.
func FoundToGrow(config Config, dir string, l *ledger.Ledger) *Cluster {
	c := newCluster(config, dir, l, Founders)
	c.StartAsFounded(slices.Concat(Machines, Edges)...)
	return c
}

// StartAsFounded gives its processes the flags of their first day, whatever they have become since.
func (c *Cluster) StartAsFounded(ids ...int) {
	for _, id := range ids {
		switch c.SetClock("0s", id); {
		case slices.Contains(Edges, id):
			c.StartEdge(id, addresses(Founders, func(id int) string { return c.RESP(id).Address }))
		case slices.Contains(Founders, id):
			c.serve(id, c.placeFlags(id, Founders, c.PeerAddress), nil)
		default:
			c.serve(id, []string{"--follow", c.Peers(Founders), "--data", c.Data(id), "--marker-dir", c.markerDir(id)}, nil)
		}
	}
}

// Peers lists some machines as the tools take them.
func (c *Cluster) Peers(ids []int) string { return strings.Join(addresses(ids, c.PeerAddress), ",") }

// ToolAt is Tool for the group on some machines.
func (c *Cluster) ToolAt(ids []int, args ...string) (output string, err error) {
	list := addresses(ids, func(id int) string { return c.HTTP(id).Address })
	return c.Tool(append(args, fmt.Sprint("--http=", strings.Join(list, ",")))...)
}
