package operator

import (
	"errors"
	"os/exec"
	"syscall"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/interrupt"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

// Each run is killed one request later than the last, and goes on from what that has left.
func TestASplitEndsThoughItIsKilledAtEachRequest(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c := localtest.Start(t, small(t, 1))
	followers, err := c.AddFollowers(c.Replicas, 1)
	must(t, errors.Join(err, c.Start(localtest.Context(t))))
	parent, child := c.Replicas[0], followers[0]
	set(t, parent, "a", "1")
	set(t, parent, "b", "2")
	hasGiven := func() bool { return send(t, parent, "GET", "a").Err() != nil }

	fault, given := interrupt.Fault{Under: interrupt.Sockets}, false
	for outcome := (interrupt.Outcome{Struck: true}); outcome.Struck; {
		if !given && hasGiven() { // from here on a run begins further ahead
			fault.Step, given = 0, true
		}
		fault.Step++
		outcome, err = fault.Run(exec.Command(localtest.PlainBinary(t), "split", "--http", parent.HTTP, "--slots", "1/2", "--to", child.Peer, "--watch", "10ms"))
		if errors.Is(err, syscall.EPERM) {
			t.Skip("no program may be traced here:", err)
		}
		must(t, err)
		if !outcome.Struck && (!outcome.Succeeded || !given) {
			t.Fatalf("left alone from request %d, it ended with %+v; killed after the cede: %v", fault.Step, outcome, given)
		}
	}
	requireValue(t, child, "a", "1")
	requireValue(t, parent, "b", "2")
}
