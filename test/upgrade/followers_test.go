package upgrade

import (
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

func TestAnActivationWaitsForTheFollowers(t *testing.T) {
	longtest.Mark(t)
	previous, this := buildReleases(t, localtest.Previous())
	c := startCluster(t, previous, local.Config{Replicas: 1})
	added, err := c.AddFollowers(c.Replicas, 1)
	must(t, err)
	voter, follower := c.Replicas[0], added[0]
	follower.Client = admin
	must(t, voter.Stop())
	c.start(voter, this)
	c.start(follower, previous)
	c.awaitStatus("the follower at " + follower.Peer + " does not have format")
	mustFail(t, "the follower at "+follower.Peer, c.activation(this.newest)...)

	must(t, follower.Stop())
	c.start(follower, this)
	c.awaitStatus("the upgrade is not finished")
	mustRun(t, c.activation(this.newest)...)
}
