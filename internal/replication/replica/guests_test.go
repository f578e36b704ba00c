package replica

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/replication/replica/propose"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/script"
)

func TestOneUsersLongReadsThroughAnEdgeLeaveRoomForAnothers(t *testing.T) {
	c := newLockstep(t, 1, nil)
	node, refused := c.nodes[0], map[string]int{}
	users, due := []string{"mallory", "ann"}, [2]int{} // by tag
	edge := &propose.Source{Deliver: func(replies submit.Pack) {
		for tag, reply, rest, ok := replies.Next(); ok; tag, reply, rest, ok = rest.Next() {
			if due[tag]--; bytes.Equal(reply, command.RunnerBusy) {
				refused[users[tag]]++
			}
		}
	}}
	send := func(user uint64, cmd command.Command, copies int) {
		pack := bytes.Repeat(submit.Pack(nil).Append(user, cmd), copies)
		node.Submit(edge, pack, submit.Terms{User: "edge", For: command.OwnerOf(users[user])})
		due[user] += copies
	}
	wait := func(user int) {
		for due[user] > 0 {
			c.step()
		}
	}
	var keys [][]byte
	for i := range users {
		keys = append(keys, fmt.Append(nil, "text", i))
	}
	send(0, new(script.Builder).Eval([]byte("redis.call('SET', KEYS[1], string.rep('x', 40000))"), keys[:1], nil, false), 1)
	send(1, new(script.Builder).Eval([]byte("redis.call('SET', KEYS[1], string.rep('x', 1000))"), keys[1:], nil, false), 1)
	wait(0)
	wait(1)
	for rounds := 0; rounds < 20; c.step() {
		send(0, command.Op{Kind: command.KindGet, Key: keys[0]}.Append(nil), 200)
		send(1, command.Op{Kind: command.KindGet, Key: keys[1]}.Append(nil), 1)
		if refused["mallory"] > 0 {
			rounds++
		}
	}
	if wait(1); refused["ann"] > 0 {
		t.Errorf("these reads were refused: %v", refused)
	}
}
