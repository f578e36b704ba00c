package edge

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/serving/front/resp"
	"github.com/tallyhouse/tallyhouse/internal/serving/session"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit/submittest"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

func TestATryIsDatedBeforeAPauseInTheInbox(t *testing.T) {
	const postedAt, now = time.Second, 1500 * time.Millisecond
	zero := time.Unix(1_800_000_000, 0)
	e := unstarted(1)
	e.groups[0].Input().LinkUp(0, 0, session.Pong{Clock: zero, Ready: true})
	try := command.Op{Kind: command.KindAdd, Key: []byte("k"), N: 1}.Append(command.AppendOnce(nil, []byte("id"), 100))
	e.inbox.hold.Store(int64(now)) // so that it needs no loop to wake
	e.inbox.submit(postedAt, &source{}, submit.Pack(nil).Append(1, try), &submit.Terms{})

	e.handle(now, &e.inbox.mail.events[0], &e.inbox.mail)
	sends := e.groups[0].Input().Flush(now).Sends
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
	e := unstarted(1)
	e.groups[0].Input().LinkUp(0, 0, session.Pong{Clock: zero, Ready: true})
	try := command.Op{Kind: command.KindAdd, Key: []byte("k"), N: 1}.Append(command.AppendOnce(nil, []byte("id"), 10))
	e.inbox.hold.Store(int64(time.Second))
	terms := submit.Terms{At: e.start, Epoch: e.start}
	e.inbox.submit(0, &source{}, submit.Pack(nil).Append(1, try), &terms)

	e.handle(wait, &e.inbox.mail.events[0], &e.inbox.mail)
	_, sent, _, _ := e.groups[0].Input().Flush(wait).Sends[0].Commands.Next()
	if _, inner, _ := command.Command(sent).Numbering(); int64(inner.Arrival()) != zero.UnixNano() || inner.Doubt() != 0 {
		t.Errorf("it is dated %v late, and doubted by %v", time.Unix(0, int64(inner.Arrival())).Sub(zero), inner.Doubt())
	}
}

func TestAnEdgeTellsOneTimeThoughItsReplicasDiffer(t *testing.T) {
	zero := time.Unix(1_800_000_000, 0)
	ahead := zero.Add(80 * time.Millisecond)
	e := unstarted(2)
	e.groups[0].Input().LinkUp(0, 0, session.Pong{Clock: zero, Ready: true})
	e.groups[0].Input().LinkUp(0, 1, session.Pong{Clock: zero, Ready: true})
	const later = time.Hour // so that no ping falls due in the turn, for which there is no link
	e.groups[0].Input().Flush(later)
	e.groups[0].Input().Pong(later, 0, session.Pong{Clock: ahead.Add(later), Ready: true})
	e.groups[0].Input().Pong(later, 1, session.Pong{Clock: zero.Add(later), Ready: true})
	e.turn(new(mail), false)
	if got := time.Unix(0, e.clockOffset.Load()); !got.Equal(ahead) {
		t.Errorf("its time went back by %v", ahead.Sub(got))
	}
}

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
	c := newCaller(start(t, Config{Replicas: []string{serve(t, store, always, resp.Config{})}}))
	if got := c.incr("k"); got != "1" {
		t.Fatalf("a command without an id got %s", got)
	}
	try := command.Op{Kind: command.KindAdd, Key: []byte("k"), N: 1}.Append(command.AppendOnce(nil, []byte("id"), 100))
	c.source.Submit(submit.Pack(nil).Append(0, try), submit.Terms{})
	if got := <-c.replies; got.Code() != command.CodeUnknown {
		t.Errorf("a try with the time from before a leap got %v", got)
	}
}

func unstarted(replicas int) *Edge {
	e, err := assemble(Config{Replicas: slices.Repeat([]string{"127.0.0.1:0"}, replicas)})
	if err != nil {
		panic(err)
	}
	return e
}
