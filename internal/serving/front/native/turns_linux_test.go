package native

import (
	"net"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/process/poll"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit/share"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/native/frame"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// runCounter notes how many commands came together.
type runCounter struct {
	submit.Source
	runs []int
}

func (r *runCounter) Submit(commands submit.Pack, _ submit.Terms) {
	r.runs = append(r.runs, commands.Count())
}

// Vetting a frame of such commands takes milliseconds, in which another user's requests would lie unread.
func TestLargeCommandsAreNotVettedPastTheEndOfATurn(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	socket, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	loop := poll.Start()
	defer loop.Close()

	const parts, count = 1024, 8
	large := command.AppendGroup(nil, command.KindMulti, parts)
	for range parts {
		large = command.Op{Kind: command.KindAdd, Key: []byte("key"), N: 1}.Append(large)
	}
	var commands submit.Pack
	for tag := range uint64(count) {
		commands = commands.Append(tag, large)
	}
	conn, source := loop.Adopt(socket), &runCounter{}
	c := &serverConn{Server: &Server{}, user: everyone, out: frame.NewOutbox(conn), source: source}
	c.allowance = newAllowance(share.NewPool(1<<20).For(everyone), c.out)
	conn.Run(func() {
		for !conn.Overdue() {
			time.Sleep(time.Millisecond)
		}
		c.submitRun(commands, mostAllowanceBytes)
	})
	if len(source.runs) != 1 || source.runs[0] != 1 {
		t.Errorf("after its turn, it vetted %v commands", source.runs)
	}
}
