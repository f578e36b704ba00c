package session

import (
	"testing"
)

// age makes the client as it would be after so many packs on each link, and commands in its session.
func (w *world) age(commands uint64) *session {
	for i := range w.links.all {
		l := &w.links.all[i]
		l.packs.first, l.packs.end, l.unsent, l.sent = commands, commands, commands, commands
	}
	s := w.accounts.sessionWithRoom(w.now, &w.accounts.own, false, nil)
	s.finished.first, s.finished.end = commands, commands
	return s
}

// At 300,000 commands a second, numbers and tags pass 2^32 in four hours.
func TestEveryAnswerIsTrueAfterBillionsOfCommands(t *testing.T) {
	t.Parallel()
	for _, threshold := range []uint64{1 << 31, 1 << 32, 1 << 53} {
		w := newWorld(t, threshold>>30, Config{Deadline: second})
		s := w.age(threshold - 100)
		w.mischief, w.hotShare = 0.05, 0.2
		w.offer(0, 2*second, 1000)
		w.kill(1, 50*ms, 200*ms)
		w.freeze(2, 100*ms, 600*ms)
		w.run(6 * second)
		if got := w.tally(0, never, ""); got.failed > got.offered/10 || s.finished.first < threshold {
			t.Errorf("around %d: %+v, and %d are acknowledged", threshold, got, s.finished.first)
		}
		for _, l := range w.links.all {
			if l.packs.first < threshold {
				t.Errorf("the tags of replica %d stopped at %d, short of %d", l.replica, l.packs.first, threshold)
			}
		}
	}
}
