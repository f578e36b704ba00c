package admit

import (
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
)

func TestSpareBuffersAreGivenBack(t *testing.T) {
	q := New(Config{Deadline: time.Second, Bytes: 1 << 20, Turn: 1})
	q.spares.keepBuffer(q.spares.buffer(100 << 10))
	if q.Tend(timeouts.GiveBack, Overloaded); q.spares.bytes > 0 {
		t.Error("a buffer is kept")
	}
}
