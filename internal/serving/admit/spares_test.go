package admit

import (
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
)

func TestSpareBuffersAreGivenBack(t *testing.T) {
	q := New(Config{Deadline: time.Second, Bytes: 1 << 20, Turn: 1})
	q.spares.keepBuffer(q.spares.buffer(100 << 10))
	if q.Tend(timeouts.GiveBack, Overloaded); q.spares.bytes > 0 {
		t.Error("a buffer is kept")
	}
}

func TestDeliveredRepliesOutlastLaterCommands(t *testing.T) {
	q := New(Config{Deadline: time.Second, Bytes: 1 << 20, Turn: 1})
	var answered, other Source
	q.Submit(0, &answered, nil, submit.Terms{})
	q.Reply(&answered, 1, []byte("the reply"))
	var delivered submit.Pack
	q.Deliver(func(_ *Source, replies submit.Pack) { delivered = replies })
	q.Submit(0, &other, submit.Pack(nil).Append(2, []byte("a command")), submit.Terms{})
	q.Reply(&other, 2, []byte("another"))
	if _, reply, _, _ := delivered.Next(); string(reply) != "the reply" {
		t.Errorf("the reply has become %q", reply)
	}
}
