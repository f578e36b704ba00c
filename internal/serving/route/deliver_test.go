package route

import (
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// A read of a plan that was in flight at a split goes on to the child. That happens between the making of the
// parent's replies and their delivery, and may give the parent's queue new commands.
func TestCommandsThatAreHandedOnOverwriteNoReplies(t *testing.T) {
	s := newSplitting(t)
	s.parent.format = format.Ten
	s.child.format = format.Ten
	s.connect(0)
	release := s.hold()
	var got []string
	other := &Source{Deliver: func(replies submit.Pack) {
		for _, reply, rest, ok := replies.Next(); ok; _, reply, rest, ok = rest.Next() {
			got = append(got, command.Reply(reply).String())
		}
	}}
	s.submit(command.GetPlan(pro).Append(nil))
	s.router.Submit(s.now, other, submit.Pack(nil).Append(0, s.translate("INCR b")), submit.Terms{})
	s.run(time.Millisecond)
	s.pass("count", "try", "plan", "cede")
	release()
	s.connect(1).run(20 * time.Millisecond)
	if len(got) != 1 || got[0] != "1" {
		t.Errorf("the other source got %q", got)
	}
}
