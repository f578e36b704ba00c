package edge

import (
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/serving/route"
	"github.com/tallyhouse/tallyhouse/internal/serving/session"
)

// group is one cluster, and the links to its replicas.
type group struct {
	*route.Group
	links []*link
	// browsedLast is the link that last answered a scan, a listing or a count.
	browsedLast atomic.Int32
	// epoch is the latest that the links have told of, since epochAt.
	epoch   uint64
	epochAt time.Time
	// heard means that a link has come, gone or ponged since the loop last looked.
	heard bool
	// retold means that the links may no longer be those to the voters.
	retold bool
	// cluster is the name of the one that was then in use.
	cluster uint64
	// hangUp ends the life of the links of a group that the edge was not given.
	life   context.Context
	hangUp func()
}

func checkAddresses(addresses []string) error {
	if len(addresses) > session.MaxReplicas {
		return fmt.Errorf("give 1 to %d replica addresses, not %d", session.MaxReplicas, len(addresses))
	}
	for _, address := range addresses {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return fmt.Errorf("a replica's address must be host:port: %w", err)
		}
	}
	return nil
}

func newGroup(addresses []string, tuning session.Config) *group {
	tuning.Replicas, tuning.Addresses = len(addresses), addresses
	rand.Read(tuning.Seed[:])
	g := &group{Group: route.NewGroup(route.Name(addresses), tuning)}
	for i, address := range addresses {
		g.links = append(g.links, &link{group: g, replica: i, address: address})
	}
	return g
}

// ready needs Edge.mu.
func (g *group) ready() bool { return g.Client().Ready() && !g.Down() }
