package server_test

import (
	"net"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/native/frame"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/serving/uplink/upstream"
)

// A client that was not told could send a write as the connection closes, and never learn whether it ran.
func TestAProcessThatStopsTellsItsIdleClientsFirst(t *testing.T) {
	c := startCluster(t, 1, 1)
	for _, p := range []*local.Process{c.Edges[0], c.Replicas[0]} {
		conn, err := net.Dial("tcp", p.Addr)
		must(t, err)
		client, _, err := upstream.Open(t.Context(), conn, "", "", frame.Program{})
		must(t, err)
		t.Cleanup(client.Close)

		stopped, told := make(chan error, 1), false
		client.Ping()
		_ = client.Listen(localtest.Timeout, func(submit.Pack) {}, func(pong upstream.Pong) {
			if pong.Ready {
				go func() { stopped <- p.Stop() }()
			} else {
				told = true
				client.Ping()
			}
		})
		if must(t, <-stopped); !told {
			t.Errorf("%s closed the connection without a word", p.Name)
		}
	}
}
