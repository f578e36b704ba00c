package server_test

import (
	"bufio"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

// The first page comes from one replica, and says that there is more. The next is asked of one that has yet to hear of that event.
func TestAReplicaThatLagsDoesNotEndAReadOfEventsEarly(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c := localtest.Start(t, local.Config{Replicas: 3})
	coordinator, err := c.Coordinator(localtest.Context(t))
	must(t, err)
	lagging := c.Replicas[0]
	if lagging == coordinator {
		lagging = c.Replicas[1]
	}
	ctx, ahead, answered := t.Context(), connect(t, coordinator), 0
	for round := range 20 {
		prefix := fmt.Sprint("round", round, ":")
		must(t, ahead.Do(ctx, "TH.DEBIT", prefix+"first", 1).Err())
		must(t, connect(t, lagging).Do(ctx, "TH.EVENTS", 0, "PREFIX", prefix).Err())
		conn, err := net.Dial("tcp", lagging.Addr)
		must(t, err)
		defer conn.Close()
		must(t, conn.SetDeadline(time.Now().Add(time.Minute)))
		replies := bufio.NewReader(conn)
		fmt.Fprint(conn, "PING\r\n")
		_, err = replies.ReadString('\n')
		must(t, err)

		lagging.Freeze()
		backlog := ahead.Pipeline()
		for i := range 20 {
			backlog.Set(ctx, fmt.Sprint("backlog", i), strings.Repeat("x", 40_000), 0)
		}
		_, err = backlog.Exec(ctx)
		must(t, err)
		must(t, ahead.Do(ctx, "TH.DEBIT", prefix+"second", 1).Err())
		page, err := ahead.Do(ctx, "TH.EVENTS", 0, "PREFIX", prefix, "COUNT", 1).Result()
		must(t, err)
		fmt.Fprintf(conn, "TH.EVENTS %s PREFIX %s\r\nPING\r\n", page.(map[any]any)["cursor"], prefix)
		lagging.Thaw()

		var next string
		for !strings.HasSuffix(next, "PONG\r\n") {
			line, err := replies.ReadString('\n')
			must(t, err)
			next += line
		}
		if strings.Contains(next, prefix+"second") {
			answered++
		} else if !strings.HasPrefix(next, "-TRYAGAIN") {
			t.Fatalf("after %v comes %q", page, next)
		}
	}
	if answered == 0 {
		t.Error("the replica that lagged has answered no read")
	}
}
