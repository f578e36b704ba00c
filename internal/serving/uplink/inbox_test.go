package uplink

import (
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
)

func TestWhatOneUserPilesUpForAStalledLoopGetsNobodyRefused(t *testing.T) {
	in := inbox{loop: newGoroutines()}
	heavy := submit.Pack(nil).Append(0, make([]byte, 1<<20))
	for range 32 {
		in.submit(0, new(source), heavy, &submit.Terms{User: "heavy", Patient: true})
	}
	if !in.submit(0, new(source), submit.Pack(nil).Append(0, []byte{0}), &submit.Terms{User: "light"}) || in.mail.events[32].isRefused {
		t.Error("another user is refused")
	}
}

func TestTheLoopIsBehindUntilItIsDoneWithOldMail(t *testing.T) {
	const posted, late = time.Second, time.Second + 2*timeouts.LoopBehind
	in := inbox{loop: newGoroutines()}
	in.submit(posted, new(source), nil, &submit.Terms{})
	if in.lag(posted+time.Millisecond) != 0 || in.lag(late) != late-posted {
		t.Errorf("the lag is %v, and then %v", in.lag(posted+time.Millisecond), in.lag(late))
	}
	in.swap(new(mail), late)
	in.submit(late, new(source), nil, &submit.Terms{})
	if in.lag(late) == 0 {
		t.Error("the mail in hand does not count")
	}
	if in.endTurn(); in.lag(late) != 0 || in.lag(2*late) != late {
		t.Errorf("after the turn the lag is %v, and then %v", in.lag(late), in.lag(2*late))
	}
}
