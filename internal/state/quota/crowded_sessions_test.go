package quota

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
)

// besideAThousand has each of so many users keep one reply that it has not acknowledged, inside its share.
// isRefused sends a debit in the session that an edge's light users share.
func besideAThousand(t *testing.T) (l *lanes, isRefused func() bool) {
	l = newLanes(capacity.Config{Chunks: 16, SessionHorizon: command.DefaultSessionHorizon, MaxMemoryBytes: 16 << 20, MaxSnapshotBytes: 8 << 20})
	l.do(parse("window w 1 5 999999999"))
	shared, number := command.OwnerOf("edge").NewSessionID(l.now, 1), uint64(0)
	isRefused = func() bool {
		number++
		return l.do(numbered(parse("debit k 1"), shared, number, 0)).IsCrowded()
	}
	for range 1000 { // the light users' commands that are in flight
		if isRefused() {
			t.Fatal("an edge is refused though it is alone")
		}
	}
	for user := range 1000 {
		for _, parts := range []int{100, 10, 1} {
			if !l.do(numbered(longReply(parts, 0), sessionOfUser(l, user), 1, 0)).IsCrowded() {
				break
			}
		}
	}
	return l, isRefused
}

func sessionOfUser(l *lanes, user int) command.SessionID {
	return command.OwnerOf(fmt.Sprint("user", user)).NewSessionID(l.now, 1)
}

func TestALightUserBesideAThousandBusyOnes(t *testing.T) {
	if _, isRefused := besideAThousand(t); isRefused() {
		t.Error("a debit in the session that light users share was refused")
	}
}

func TestALightUserBesideAThousandWhoPileUpShortReplies(t *testing.T) {
	l, isRefused := besideAThousand(t)
	for user := range 1000 {
		for n := uint64(2); !l.do(numbered(parse("debit k 1"), sessionOfUser(l, user), n, 0)).IsCrowded(); n++ {
		}
	}
	knownbug.Expect(t, "K46", "a debit in the session that light users share was refused", func() error {
		if isRefused() {
			return errors.New("a debit in the session that light users share was refused")
		}
		return nil
	})
}

// An edge waits for its first command, so it can acknowledge none of the later ones. Then it is killed.
func TestAUserCanStartASessionBesideItsOwnDeadOne(t *testing.T) {
	l := newLanes(capacity.Config{Chunks: 16, SessionHorizon: command.DefaultSessionHorizon, MaxMemoryBytes: 16 << 20, MaxSnapshotBytes: 8 << 20})
	dead := sessionOfUser(l, 0)
	for n := uint64(2); !l.do(numbered(parse("debit k 1"), dead, n, 0)).IsCrowded(); n++ {
	}
	isRefused := func() bool { return (&fleet{lanes: l, owner: dead.Owner()}).start(1) > 0 }
	l.pass(time.Minute)
	if isRefused() {
		t.Error("a minute later, the user's first write in a new session was refused")
	}
	if l.pass(command.DefaultSessionHorizon); isRefused() {
		t.Error("it is still refused when the dead session has ended")
	}
}

// A slow script keeps a lodger from acknowledging anything.
func TestALodgerCannotFillASmallShare(t *testing.T) {
	for _, parts := range []int{1, 10, 200} {
		l := newLanes(capacity.Config{Chunks: 16, SessionHorizon: command.DefaultSessionHorizon, MaxMemoryBytes: 16 << 20, MaxSnapshotBytes: 16 << 20})
		l.do(parse("window w 1 5 999999999"))
		edge, number := command.OwnerOf("edge"), uint64(2)
		for _, parts := range []int{parts, 1} {
			for !l.do(numbered(longReply(parts, 0), edge.NewSessionID(l.now, 1).AsLodging(), number, 0)).IsCrowded() {
				number++
			}
		}
		for name, id := range map[string]command.SessionID{"the edge": edge.NewSessionID(l.now, 2), "another lodger": edge.NewSessionID(l.now, 3).AsLodging()} {
			if reply := l.do(numbered(longReply(150, 0), id, 1, 0)); reply.Code() != 0 {
				t.Errorf("beside %d replies of %d parts, %s gets %v", number, parts, name, reply)
			}
		}
	}
}

// No barrier passes, so all its replies are still kept.
func TestALodgerThatAcknowledgesHasAsMuchRoomAsItsEdge(t *testing.T) {
	served := func(id command.SessionID) (number uint64) {
		l := newLanes(capacity.Config{Chunks: 16, SessionHorizon: command.DefaultSessionHorizon, MaxMemoryBytes: 16 << 20, MaxSnapshotBytes: 16 << 20})
		l.do(parse("window w 1 5 999999999"))
		for l.do(numbered(longReply(20, 0), id, number+1, number)).Code() == 0 {
			number++
		}
		return number
	}
	id := command.OwnerOf("edge").NewSessionID(epoch, 1)
	if edge, lodger := served(id), served(id.AsLodging()); edge == 0 || lodger < edge*9/10 {
		t.Errorf("the edge is served %d times, and a lodger %d", edge, lodger)
	}
}
