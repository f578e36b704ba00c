package operator

import (
	"slices"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

func TestASpareHealsFoundersThatHaveOtherNamesForEachOther(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c := localtest.New(t, small(t, 3))
	for id, p := range c.Replicas {
		p.Peers = strings.Split(strings.ReplaceAll(c.List(local.Peer), "127.0.0.1", "localhost"), ",")
		p.Peers[id] = p.Peer
	}
	spares, err := c.AddFollowers(c.Replicas, 1)
	must(t, err)
	spare := spares[0]
	spare.Flags = slices.Concat(spare.Flags, []string{"--spare-after=3s"})
	for _, p := range c.Replicas {
		must(t, p.Start())
	}
	for _, p := range c.Replicas {
		set(t, p, "budget", "300")
	}

	c.Replicas[2].Kill()
	must(t, spare.Start())
	eventually(t, "the spare votes", func() bool {
		s, err := spare.Status(t.Context())
		return err == nil && s.ID >= 0 && s.Ready
	})
	requireValue(t, spare, "budget", "300")
}
