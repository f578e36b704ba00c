package route

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

func TestAGoClientsIDEndsOnTimeInAGroupWhoseTimeIsAhead(t *testing.T) {
	w := newWorld(t, "")
	w.groups[2].skew = 3 * time.Second
	w.connect(0, 1, 2)
	try := func(number uint64) (tag int) {
		once := w.translate("TH.ONCE id 1000 INCR a")
		once.SetArrival(command.Time(w.router.ClockAtZero(w.now).Add(w.now).UnixNano()))
		return w.submit(command.AppendNumbered(nil, once, command.NewSessionID(command.Time(zero.UnixNano()), 1), number, 0))
	}
	w.expect(try(1), "1")
	w.run(2 * time.Second)
	again := try(2)
	w.run(5 * time.Millisecond)
	knownbug.Expect(t, "Behind an edge, a Go client's ids go by other groups' time.", "still gets the reply 1", func() error {
		if w.replies[again] != "2" {
			return fmt.Errorf("a second after its end it still gets the reply %s", w.replies[again])
		}
		return nil
	})
}
