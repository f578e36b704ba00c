package admit

import (
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
)

// While nobody reads, the kernel delays its acknowledgement, and the sender waits for that.
func TestOneWriteThatWaitedForAnAcknowledgementIsDeep(t *testing.T) {
	const sentAt, delayedAck = time.Second, 41 * time.Millisecond
	var f Inflow
	f.Begin(sentAt, Backlog{})
	f.Add(sentAt, 2, 16_384, true)
	f.Add(sentAt+delayedAck, 8, 83_926, false)
	var terms submit.Terms
	if f.Describe(&terms); !terms.Deep {
		t.Error("100 KB in one write is not deep")
	}
}
