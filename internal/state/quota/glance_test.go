package quota

import (
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/draft"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/eval"
)

func TestAGlanceShowsItsOwnPlaceAndLeavesNoTrace(t *testing.T) {
	m, draft := NewMachine(leastConfig), draft.New()
	for _, c := range []string{"set n 10", "take b 5 5 60000 5", "window w 1 5 60000"} {
		apply(m, parse(c), epoch)
	}
	reads := eval.ReadsOf(groupOf(command.KindMGet, parse("get n"), parse("get b"), parse("get w")))
	later, seen := epoch+command.Millisecond, 0
	glance := eval.Glance(1, later, reads, 1)
	m.committer.AwaitGlance(glance, func(stamp command.Time) {
		seen++
		draft.Begin(m.Store(), stamp)
		draft.Loader.Load(m.Store(), reads, 0)
	})
	m.Apply([]command.Command{parse("add n 1"), glance, parse("add n 100")}, epoch, func(int, command.Reply) {})
	draft.Start(reads, 0)
	if _, n, _ := draft.Get([]byte("n")); string(n) != "11" {
		t.Errorf("between the adds the counter is %q", n)
	}
	for _, key := range []string{"b", "w"} {
		if at := m.store.TimeOfKey([]byte(key)); at >= later {
			t.Errorf("a reader has written the time of %s", key)
		}
	}
	m.committer.ForgetGlance(glance)
	if apply(m, glance, later); seen != 1 {
		t.Errorf("it was seen %d times", seen)
	}
}
