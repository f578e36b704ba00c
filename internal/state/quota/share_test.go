package quota

import (
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/price"
)

// fleet is some clients of one owner, each with a session.
type fleet struct {
	*lanes
	owner    command.Owner
	sessions []command.SessionID
	// number is the last that each has used.
	number uint64
}

// start returns how many of count new clients were refused.
func (f *fleet) start(count int) (refused int) {
	for range count {
		id := f.owner.NewSessionID(f.now, uint64(len(f.sessions)))
		if f.do(numbered(parse("debit k 1"), id, 1, 0)).IsCrowded() {
			refused++
		} else {
			f.sessions = append(f.sessions, id)
		}
	}
	f.number = max(f.number, 1)
	return refused
}

// work has each client send its next command.
func (f *fleet) work() (refused int) {
	f.number++
	for _, id := range f.sessions {
		if f.do(numbered(parse("debit k 1"), id, f.number, f.number-1)).IsCrowded() {
			refused++
		}
	}
	return refused
}

// pass lets time go by, with a barrier and a lap of the sweep.
func (l *lanes) pass(d time.Duration) {
	l.now += command.Time(d)
	l.m.Barrier(l.now)
	for range l.m.store.Config.Chunks {
		l.m.Sweep()
	}
}

// fillShare stores long replies until the owner is refused, and returns the last number that ran.
func (l *lanes) fillShare(id command.SessionID) (number uint64) {
	l.do(parse("window w 1 5 999999999"))
	for _, parts := range []int{command.MaxOps, 30, 8, 2} {
		for !l.do(numbered(longReply(parts, 0), id, number+1, 0)).IsCrowded() {
			number++
		}
	}
	return number
}

// The mission's fleet under the default bounds, with both at a tenth.
func TestAFleetCanRestartBesideASpenderWhoTookItsShare(t *testing.T) {
	const clients = 4000
	l := newLanes(capacity.Config{Chunks: 16, SessionHorizon: command.DefaultSessionHorizon, MaxMemoryBytes: 3036 << 20 / 10, MaxSnapshotBytes: 2400 << 20 / 10})
	for life := range 2 {
		f := &fleet{lanes: l, owner: command.OwnerOf("gateway")}
		refused := f.start(clients)
		for range price.PageNumbers + 4 {
			refused += f.work()
			l.pass(time.Second)
		}
		if refused > 0 {
			t.Fatalf("in its life number %d, %d commands were refused", life+1, refused)
		}
		l.fillShare(command.OwnerOf("spender").NewSessionID(l.now, 1))
	}
}

func TestAnOwnerBeyondItsShareCannotKeepItsSessions(t *testing.T) {
	l := newLanes(capacity.Config{Chunks: 16, SessionHorizon: command.DefaultSessionHorizon, MaxMemoryBytes: 64 << 20, MaxSnapshotBytes: 1 << 30})
	id := command.OwnerOf("spender").NewSessionID(l.now, 1)
	last := l.fillShare(id)
	lastCommand := numbered(longReply(2, 0), id, last, 0)
	f := &fleet{lanes: l, owner: command.OwnerOf("gateway")}
	for f.start(1) == 0 {
	}
	for minute := range uint64(command.DefaultSessionHorizon / time.Minute) {
		if reply := l.do(lastCommand); reply.Code() != 0 {
			t.Fatalf("after %d minutes a copy gets %v", minute, reply)
		}
		l.do(numbered(parse("debit k 1"), id, last+1, 1+minute/9)) // refused, but for its acknowledgement
		if refused := f.work(); refused > 0 {
			t.Fatalf("%d running clients were refused", refused)
		}
		l.pass(time.Minute)
	}
	if refused := f.start(len(f.sessions) / 2); refused > 0 {
		t.Errorf("%d new clients are still refused", refused)
	}
	if reply := l.do(lastCommand); reply.Code() != command.CodeSessionExpired {
		t.Errorf("a copy from the session that was taken back gets %v", reply)
	}
}
