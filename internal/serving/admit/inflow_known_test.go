package admit

import (
	"errors"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
)

// While nobody reads, the kernel delays its acknowledgement, and the sender waits for that.
func TestOneWriteThatWaitedForAnAcknowledgementIsDeep(t *testing.T) {
	const sentAt, delayedAck = time.Second, 41 * time.Millisecond
	var f Inflow
	f.Begin(sentAt, Backlog{})
	f.Add(sentAt, 2, 16_384, true)
	f.Add(sentAt+delayedAck, 8, 83_926, false)
	knownbug.Expect(t, "A pause can get a pipeline of long values refused.", "100 KB in one write is not deep", func() error {
		var terms submit.Terms
		if f.Describe(&terms); !terms.Patient {
			return errors.New("100 KB in one write is not deep")
		}
		return nil
	})
}

func TestAQuickGatewayWithLongCommandsIsNotDeepInAStall(t *testing.T) {
	knownbug.Expect(t, "A gateway with very long commands can stay in a retry storm.", "is never refused", func() error {
		if isDeepInAStall(time.Second / 250) {
			return errors.New("it is deep, and so is never refused")
		}
		return nil
	})
}
