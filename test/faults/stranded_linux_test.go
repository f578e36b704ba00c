package faults

import (
	"bufio"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/timeouts"
)

func TestAStrandedReserveDoesNotRunThoughMoreIsSentBehindIt(t *testing.T) {
	t.Parallel()
	replica := localtest.Start(t, local.Config{Binary: binary(t), Replicas: 1}).Replicas[0]
	conn, err := net.Dial("tcp", replica.Addr)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(localtest.Timeout))
	replies := bufio.NewReader(conn)
	fmt.Fprint(conn, "TH.DEADLINE 60000\r\n")
	if _, err := replies.ReadString('\n'); err != nil {
		t.Fatal(err)
	}
	replica.Freeze()
	time.Sleep(time.Second) // until all its threads have stopped
	fmt.Fprint(conn, "TH.RESERVE b h 0 60000\r\n")
	time.Sleep(timeouts.LateReserve + time.Second)
	fmt.Fprint(conn, "PING\r\n")
	replica.Thaw()
	reply, err := replies.ReadString('\n')
	if err != nil {
		t.Fatal(err)
	}
	knownbug.Expect(t, "A `TH.RESERVE` that waits in a socket can open a settled hold again.", func() error {
		if !strings.HasPrefix(reply, "-TRYAGAIN") {
			return fmt.Errorf("after six seconds it ran, and got %q", reply)
		}
		return nil
	})
}
