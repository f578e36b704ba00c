package server_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
)

func TestAProcessTellsNoTimeUntilItHasTheClusters(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 1)
	c.Kill()
	alone := []*local.Process{c.Replicas[0], c.Edges[0]}
	for _, p := range alone {
		must(t, p.Start())
		client := connect(t, p)
		eventually(t, "it listens", func() bool { return client.Ping(t.Context()).Err() == nil })
		if now, err := client.Time(t.Context()).Result(); !strings.HasPrefix(fmt.Sprint(err), "LOADING") {
			t.Errorf("%s gave %v and %v", p.Addr, now, err)
		}
	}
	for _, p := range c.Replicas[1:] {
		must(t, p.Start())
	}
	for _, p := range alone {
		must(t, p.WaitReady(localtest.Context(t)))
		must(t, connect(t, p).Time(t.Context()).Err())
	}
}
