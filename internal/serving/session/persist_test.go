package session

import (
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// cutOff breaks every link under load, so that some commands have run unheard, and others never arrived.
func cutOff(t *testing.T, persistent bool, outage time.Duration) (w *world, unknown int) {
	w = newWorld(t, 1, Config{Deadline: second, SessionLife: horizon / 2})
	w.persistent = persistent
	for i := range w.replicas {
		w.kill(i, 100*ms, 100*ms+outage)
	}
	w.offer(0, 100*ms, 50_000)
	w.offer(outage+200*ms, outage+second, 1000)
	w.run(outage + 3*second) // which checks each reply against how often its command ran
	for _, r := range w.requests {
		if r.reply == nil {
			t.Fatalf("%s got no reply", r.key)
		} else if r.reply.Code() == command.CodeUnknown {
			unknown++
		}
	}
	if after := w.tally(outage+200*ms, never, ""); after.missed > 0 {
		t.Errorf("after the outage: %+v", after)
	}
	return w, unknown
}

func TestAPersistentCommandGetsItsOutcomeAfterAnOutage(t *testing.T) {
	t.Parallel()
	if _, unknown := cutOff(t, false, horizon/2); unknown == 0 {
		t.Fatal("the outage left no ordinary command in doubt")
	}
	if w, unknown := cutOff(t, true, horizon/2); unknown > 0 {
		t.Errorf("%d stayed in doubt: %+v", unknown, w.stats)
	}
}

func TestAPersistentCommandThatOutlivesItsSessionIsNotRunAgain(t *testing.T) {
	t.Parallel()
	if _, unknown := cutOff(t, true, 2*horizon); unknown == 0 {
		t.Error("no command was said to be in doubt")
	}
}
