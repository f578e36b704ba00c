package replica

import (
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// The replica that lags has not yet reclaimed the room of a deleted key, nor seen the key that took it.
func TestAKeyThatWasJustMadeInAFullShareWorksThroughEveryReplica(t *testing.T) {
	t.Parallel()
	long := strings.Repeat("x", 100) // so that no such key fits in what the others leave
	inEachFormat(t, func(t *testing.T, s *smallShares) {
		s.ask(0, manyKeys("a:old"+long, 1))
		for s.fill(0) != "small OOM" {
		}
		s.wait(time.Second)
		s.lag = 100 * time.Millisecond
		s.ask(0, command.Op{Kind: command.KindDel, Key: []byte("a:old" + long + "0")}.Append(nil))
		for until := s.now + 10*time.Second; s.ask(0, manyKeys("a:new"+long, 1)) != "OK"; s.wait(10 * time.Millisecond) {
			if s.now > until {
				t.Fatal("a deleted key's room does not come back")
			}
		}
		reply := s.ask(4, command.Op{Kind: command.KindIncrBy, Key: []byte("a:new" + long + "0"), N: 1}.Append(nil))
		if reply != "8" {
			t.Errorf("a key that exists gets %s", reply)
		}
	})
}

func TestAHoldThatWasJustOpenedInAFullShareIsClosedThroughEveryReplica(t *testing.T) {
	t.Parallel()
	s := newSmallShares(t)
	joint := func(kind command.Kind) command.Command {
		j := command.Joint{Kind: kind, Name: []byte("a:call"), LifeMs: command.ReceiptLifeMs}
		return j.AppendCheck(j.AppendHead(nil, 1), command.Op{Kind: command.KindDebit, Key: []byte("a:budget0"), N: 5})
	}
	old := "a:" + strings.Repeat("x", 500)
	s.ask(0, manyKeys("a:budget", 1))
	s.ask(0, manyKeys(old, 1))
	for s.fill(0) != "small OOM" {
	}
	s.wait(time.Second)
	s.lag = 100 * time.Millisecond
	s.ask(0, command.Op{Kind: command.KindDel, Key: []byte(old + "0")}.Append(nil))
	for until := s.now + 10*time.Second; !strings.HasPrefix(s.ask(0, joint(command.KindHold)), "[1"); s.wait(10 * time.Millisecond) {
		if s.now > until {
			t.Fatal("a deleted key's room does not come back")
		}
	}
	if reply := s.ask(4, joint(command.KindClose)); !strings.HasPrefix(reply, "[1") {
		t.Errorf("the close gets %s", reply)
	}
}
