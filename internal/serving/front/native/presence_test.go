package native

import (
	"sync/atomic"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

func halfOfAStore(half int) *slot.Ownership {
	o, _ := slot.NewOwnership(slot.Store{Name: "eu"}, slot.Part(half, 2))
	return o
}

// The backend goes from one cluster to the next between any two looks at it.
func TestNoPongHasOneClustersNameAndAnothersSlots(t *testing.T) {
	parent := &submit.Presence{Cluster: 1, Ownership: halfOfAStore(0), Serves: true}
	child := &submit.Presence{Cluster: 2, Ownership: halfOfAStore(1), Serves: true}
	for looksBefore := range int32(4) {
		var looks atomic.Int32
		l := connect(t, &Server{Backend: mirror{}, Browser: mirror{}, Ready: server.Ready, Buffers: server.Buffers, Presence: func() *submit.Presence {
			if looks.Add(1) <= 1+looksBefore {
				return parent
			}
			return child
		}}, everyone)
		l.Ping()
		select {
		case pong := <-l.pongs:
			if pong.Cluster != 1 || pong.Ownership.Encode() != parent.Ownership.Encode() {
				t.Errorf("cluster %d has slots %s", pong.Cluster, pong.Ownership.Slots())
			}
		case <-l.ended:
		}
	}
}

// Release 0.2 cannot read that part of an ownership.
func TestNoClientIsToldThatASplitIsUnfinished(t *testing.T) {
	var now atomic.Pointer[submit.Presence]
	publish := func(half int) {
		o := halfOfAStore(half)
		o.Provisional, o.Version = true, o.Version+uint64(half)
		now.Store(&submit.Presence{Cluster: 1, Ownership: o, Serves: true})
	}
	publish(0)
	l := connect(t, &Server{Backend: mirror{}, Browser: mirror{}, Ready: server.Ready, Buffers: server.Buffers, Presence: now.Load}, everyone)
	publish(1)
	for l.Ping(); ; {
		select {
		case pong := <-l.pongs:
			if pong.Ownership.Provisional {
				t.Fatalf("it is told so with the slots %s", pong.Ownership.Slots())
			} else if pong.Ownership.Version == now.Load().Ownership.Version {
				return
			}
		case <-l.ended:
			t.Fatal("the link has ended")
		}
	}
}

func TestAnEdgeHangsUpOnceAGroupHasBeenRestored(t *testing.T) {
	var now atomic.Pointer[submit.Presence]
	now.Store(&submit.Presence{Cluster: 1, Serves: true})
	l := connect(t, &Server{Backend: mirror{}, Browser: mirror{}, Ready: server.Ready, Buffers: server.Buffers, Presence: now.Load}, everyone)
	now.Store(&submit.Presence{Cluster: 1, Serves: true, Successions: 1})
	l.Send(submit.Pack(nil).Append(0, []byte(command.DoNothing)), 0)
	select {
	case <-l.replies:
		t.Error("a retry would follow it into the restored group")
	case <-l.ended:
	}
}
