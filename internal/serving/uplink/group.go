package uplink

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

// Group is one cluster, and the links to its replicas.
type Group struct {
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
	// Cluster is the name of the one that was then in use.
	Cluster uint64
	// hangUp ends the life of the links of a group that the uplink was not given.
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

func newGroup(addresses []string, tuning session.Config) *Group {
	tuning.Replicas, tuning.Addresses = len(addresses), addresses
	rand.Read(tuning.Seed[:])
	g := &Group{Group: route.NewGroup(route.Name(addresses), tuning)}
	for i, address := range addresses {
		g.links = append(g.links, &link{group: g, replica: i, address: address})
	}
	return g
}

// Ready needs Uplink.mu.
func (g *Group) Ready() bool { return g.Client().Ready() && !g.Down() }

// ReplicaStats is what an uplink knows of one replica.
type ReplicaStats struct {
	Address string
	// Health is "healthy", "slow", "shedding", "silent", "not ready" or "down".
	Health string
	// Usable is whether the replica is connected, ready and answering.
	Usable bool
	Sent   uint64
	// Problem says why a replica is down.
	Problem string
}

// Replicas describes those that matter, given the session client's figures. It needs Uplink.mu.
func (g *Group) Replicas(links []session.LinkStats) (replicas []ReplicaStats) {
	for i, l := range g.links {
		seen := links[i]
		if l.unlisted && seen.Health >= session.NotReady {
			continue // nobody is to be alarmed by that
		}
		replica := ReplicaStats{
			Address: l.address, Health: seen.Health.String(), Usable: seen.Health < session.Silent,
			Sent: seen.Sent,
		}
		if problem := l.problem.Load(); problem != nil {
			replica.Problem = (*problem).Error()
		}
		replicas = append(replicas, replica)
	}
	return replicas
}
