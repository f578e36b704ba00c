package native

import (
	"encoding/binary"
	"slices"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/serving/front/native/frame"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// earlyReply is the answer to one command from a build before the first release.
func earlyReply(t *testing.T, cmd []byte) command.Reply {
	const version = 1
	conn, _ := serve(t, server, everyone)
	go conn.Write(frame.Append(frame.Append(nil, frame.Hello, nil, version), frame.Commands, submit.Pack{}.Append(0, cmd), 0))
	for frames := frame.NewReader(conn); ; {
		k, payload, err := frames.Next()
		if err != nil {
			t.Fatal(err)
		}
		if k == frame.Replies {
			_, reply, _, _ := submit.Pack(payload).Next()
			return reply
		}
	}
}

// An early TH.ONCE has no arrival. Read as one of today's, its id loses ten bytes, and
// may still be valid. Two ids would then be one, and a restored id would run again.
func TestNoCommandOfAnEarlyClientIsMisread(t *testing.T) {
	debit := command.Op{Kind: command.KindDebit, Key: []byte("budget"), N: 1}.Append(nil)
	id := []byte("order-0010" + strings.Repeat("x", '0'))
	once := slices.Concat(binary.AppendVarint(command.AppendBytes([]byte{byte(command.KindOnce)}, id), 60_000), debit)
	for _, cmd := range []command.Command{
		once,
		slices.Concat(command.AppendGroup(nil, command.KindMulti, 2), debit, once),
		command.AppendNumbered(nil, once, command.NewSessionID(1e18, 7), 1, 0),
	} {
		if err := cmd.Validate(); err != nil {
			t.Fatal("this test needs a command that can be misread:", err)
		}
		if reply := earlyReply(t, cmd); !strings.Contains(reply.String(), "needs a newer edge or Go client") {
			t.Errorf("%x gave %v", []byte(cmd), reply)
		}
	}
	if reply := earlyReply(t, debit); reply.Code() != 0 {
		t.Errorf("a command that has not changed gave %v", reply)
	}
}
