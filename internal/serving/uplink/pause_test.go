package uplink

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/serving/session"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

func TestATryIsDatedBeforeAPauseInTheInbox(t *testing.T) {
	const postedAt, now = time.Second, 1500 * time.Millisecond
	zero := time.Unix(1_800_000_000, 0)
	u := unstarted(1)
	u.state.Groups[0].Input().LinkUp(0, 0, session.Pong{Clock: zero, Ready: true})
	try := command.Op{Kind: command.KindAdd, Key: []byte("k"), N: 1}.Append(command.AppendOnce(nil, []byte("id"), 100))
	u.inbox.hold.Store(int64(now)) // so that it needs no loop to wake
	u.inbox.submit(postedAt, &source{}, submit.Pack(nil).Append(1, try), &submit.Terms{})

	u.handle(now, &u.inbox.mail.events[0], &u.inbox.mail)
	sends := u.state.Groups[0].Input().Flush(now).Sends
	if len(sends) != 1 {
		t.Fatalf("it sent %d packs", len(sends))
	}
	_, sent, _, _ := sends[0].Commands.Next()
	_, inner, _ := command.Command(sent).Numbering()
	if got := time.Unix(0, int64(inner.Arrival())).Sub(zero); got != postedAt {
		t.Errorf("it is dated %v, and came at %v", got, postedAt)
	}
}

func TestAShortWaitInTheInboxDoesNotMoveADate(t *testing.T) {
	const wait = 30 * time.Millisecond
	zero := time.Unix(1_800_000_000, 0)
	u := unstarted(1)
	u.state.Groups[0].Input().LinkUp(0, 0, session.Pong{Clock: zero, Ready: true})
	try := command.Op{Kind: command.KindAdd, Key: []byte("k"), N: 1}.Append(command.AppendOnce(nil, []byte("id"), 10))
	u.inbox.hold.Store(int64(time.Second))
	terms := submit.Terms{At: u.state.Start, Epoch: u.state.Start}
	u.inbox.submit(0, &source{}, submit.Pack(nil).Append(1, try), &terms)

	u.handle(wait, &u.inbox.mail.events[0], &u.inbox.mail)
	_, sent, _, _ := u.state.Groups[0].Input().Flush(wait).Sends[0].Commands.Next()
	if _, inner, _ := command.Command(sent).Numbering(); int64(inner.Arrival()) != zero.UnixNano() || inner.Doubt() != 0 {
		t.Errorf("it is dated %v late, and doubted by %v", time.Unix(0, int64(inner.Arrival())).Sub(zero), inner.Doubt())
	}
}

func TestAnEdgeTellsOneTimeThoughItsReplicasDiffer(t *testing.T) {
	zero := time.Unix(1_800_000_000, 0)
	ahead := zero.Add(80 * time.Millisecond)
	u := unstarted(2)
	u.state.Groups[0].Input().LinkUp(0, 0, session.Pong{Clock: zero, Ready: true})
	u.state.Groups[0].Input().LinkUp(0, 1, session.Pong{Clock: zero, Ready: true})
	const later = time.Hour // so that no ping falls due in the turn, for which there is no link
	u.state.Groups[0].Input().Flush(later)
	u.state.Groups[0].Input().Pong(later, 0, session.Pong{Clock: ahead.Add(later), Ready: true})
	u.state.Groups[0].Input().Pong(later, 1, session.Pong{Clock: zero.Add(later), Ready: true})
	u.turn(new(mail), false)
	if got := time.Unix(0, u.clockOffset.Load()); !got.Equal(ahead) {
		t.Errorf("its time went back by %v", ahead.Sub(got))
	}
}

func unstarted(replicas int) *Uplink {
	u, err := assemble(Config{Replicas: slices.Repeat([]string{"127.0.0.1:0"}, replicas)})
	if err != nil {
		panic(err)
	}
	return u
}
