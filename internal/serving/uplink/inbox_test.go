package uplink

import (
	"testing"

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
