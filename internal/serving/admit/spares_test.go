package admit

import (
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
)

func TestSpareBuffersAreGivenBack(t *testing.T) {
	q := New(Config{Deadline: time.Second, Bytes: 1 << 20, Turn: 1})
	q.spares.keep(make(submit.Pack, 100<<10), q.config.Bytes)
	if q.Tend(timeouts.GiveBack, Overloaded); q.spares.long.pop() != nil {
		t.Error("a buffer is kept")
	}
}
