package edge

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/serving/front/resp"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit/submittest"
	"github.com/tallyhouse/tallyhouse/internal/serving/uplink"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// leapingClock is what an edge sees if it is frozen between any two pongs.
type leapingClock struct {
	browsingBackend
	leaps *atomic.Int64
}

func (c leapingClock) Now() time.Time {
	return c.browsingBackend.Now().Add(time.Duration(c.leaps.Add(1)) * 10 * time.Second)
}

func TestATrysReplyComesAfterThePongThatChecksItsDate(t *testing.T) {
	store := leapingClock{submittest.New(submittest.Options{}), new(atomic.Int64)}
	c := newCaller(start(t, uplink.Config{Replicas: []string{serve(t, store, always, resp.Config{})}}))
	if got := c.incr("k"); got != "1" {
		t.Fatalf("a command without an id got %s", got)
	}
	try := command.Op{Kind: command.KindAdd, Key: []byte("k"), N: 1}.Append(command.AppendOnce(nil, []byte("id"), 100))
	c.source.Submit(submit.Pack(nil).Append(0, try), submit.Terms{})
	if got := <-c.replies; got.Code() != command.CodeUnknown {
		t.Errorf("a try with the time from before a leap got %v", got)
	}
}
