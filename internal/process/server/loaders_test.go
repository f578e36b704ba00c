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

// What the replica proposes before it sees that it is behind may get UNKNOWN, since the state has no replies.
func TestALoaderIsNotRefusedWhileItsReplicaFetchesAState(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c := localtest.Start(t, local.Config{Replicas: 3, ServeFlags: []string{"--max-disk=32MiB", "--max-memory=512MiB"}})
	ctx, lagging, other := localtest.Context(t), c.Replicas[2], connect(t, c.Replicas[0])
	conn, err := net.Dial("tcp", lagging.Addr)
	must(t, err)
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(localtest.Timeout))
	replies := bufio.NewReader(conn)
	next := func() string {
		reply, err := replies.ReadString('\n')
		must(t, err)
		return reply
	}
	fmt.Fprint(conn, "TH.DEADLINE 0\r\n")
	next()

	lagging.Freeze()
	for written, value := 0, strings.Repeat("x", 8<<10); written < 24<<20; must(t, ctx.Err()) {
		pipeline := other.Pipeline()
		for i := range 32 {
			pipeline.Set(ctx, fmt.Sprint("filler", i), value, 0)
		}
		if _, err := pipeline.Exec(ctx); err == nil {
			written += 32 * len(value)
		}
	}
	lagging.Thaw()

	const burst = 200
	got := map[byte]int{}
	for done := false; !done; {
		status, err := lagging.Status(ctx)
		done = err == nil && status.Ready && strings.Contains(lagging.LogTail(100), "installed a snapshot")
		fmt.Fprint(conn, strings.Repeat("INCR loaded\r\n", burst))
		for range burst {
			reply := next()
			if reply[0] != ':' && !strings.HasPrefix(reply, "-UNKNOWN") {
				t.Fatalf("after %d sums it got %q", got[':'], reply)
			}
			got[reply[0]]++
		}
	}
	if sum, err := other.Get(ctx, "loaded").Int(); err != nil || sum < got[':'] || sum > got[':']+got['-'] {
		t.Errorf("the sum is %d (%v), after %d were acknowledged and %d failed", sum, err, got[':'], got['-'])
	}
}
