package edge

import (
	"slices"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/call"
	"github.com/tallyhouse/tallyhouse/internal/poll"
	"github.com/tallyhouse/tallyhouse/internal/quota"
)

func tagsOf(pack call.Pack) (tags []uint64) {
	for tag, _, rest, ok := pack.Next(); ok; tag, _, rest, ok = rest.Next() {
		tags = append(tags, tag)
	}
	return tags
}

func TestExcessIsRefusedAtTheDoorButLoneRequestsGetIn(t *testing.T) {
	var e Edge // no loop runs
	e.inbox.loop = new(poll.Loop)
	e.inbox.room.Store(2)
	var refused []uint64
	port := e.Open(func(replies call.Pack) {
		if _, reply, _, _ := replies.Next(); quota.Reply(reply).Code() != quota.CodeTryAgain {
			t.Errorf("refused with %v", quota.Reply(reply))
		}
		refused = append(refused, tagsOf(replies)...)
	})
	for _, tags := range [][]uint64{{1, 2, 3, 4}, {5}, {6, 7}} {
		var pack call.Pack
		for _, tag := range tags {
			pack = pack.Append(tag, quota.Op{Kind: quota.KindGet, Key: []byte("k")}.Append(nil))
		}
		port.Submit(pack, call.Terms{})
	}
	var m mail
	e.inbox.swap(&m)
	if in := tagsOf(m.bytes); !slices.Equal(in, []uint64{1, 2, 5, 6}) || !slices.Equal(refused, []uint64{3, 4, 7}) || m.turnedAway != 3 {
		t.Errorf("let in %v, refused %v, counted %d", in, refused, m.turnedAway)
	}
}

func TestACallerMayRefuseTheExcessItself(t *testing.T) {
	var e Edge
	e.inbox.loop = new(poll.Loop)
	e.inbox.room.Store(3)
	port := e.Open(func(call.Pack) { t.Error("refused, though there was room") })
	gauge := port.(call.Gauge)
	var rooms []int
	for tag := range uint64(4) {
		rooms = append(rooms, gauge.Room())
		port.Submit(call.Pack{}.Append(tag, quota.Op{Kind: quota.KindGet, Key: []byte("k")}.Append(nil)), call.Terms{})
	}
	gauge.Refused(7)
	if !slices.Equal(rooms, []int{3, 2, 1, 1}) || e.inbox.mail.turnedAway != 7 {
		t.Errorf("rooms %v, counted %d", rooms, e.inbox.mail.turnedAway)
	}
}
