package catchup

import "testing"

// A replica that has just installed a state asks for what follows it. The donor's
// index is sparse, and its nearest entry may be in a file that is gone. On a quiet
// cluster, no later cut would come to the rescue.
func TestWhatFollowsTheNewestCutIsAlwaysOnOffer(t *testing.T) {
	const head, logStart = 10, 16 << 10
	var index Index
	index.Note(5, 16, 0)
	for base, want := range map[uint64]uint64{head - 1: 16, head: logStart} {
		if from, ok := index.Start(&HistoryRequest{Base: base}, head, logStart); !ok || from.Group != want {
			t.Errorf("the history after base %d is read from %d (%v), want %d", base, from.Group, ok, want)
		}
	}
}
