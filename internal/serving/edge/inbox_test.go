package edge

import (
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/process/poll"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
)

func TestWhatOneUserPilesUpForAStalledLoopGetsNobodyRefused(t *testing.T) {
	in := inbox{loop: poll.StartGuest()}
	defer in.loop.Close()
	heavy := submit.Pack(nil).Append(0, make([]byte, 1<<20))
	for range 32 {
		in.submit(0, event{terms: submit.Terms{User: "heavy", Patient: true}}, heavy)
	}
	if _, refusal := in.submit(0, event{terms: submit.Terms{User: "light"}}, submit.Pack(nil).Append(0, []byte{0})); refusal != nil {
		t.Errorf("another user got %v", refusal)
	}
}
