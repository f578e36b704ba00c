package standby

import (
	"os"
	"strings"
	"syscall"
	"testing"
)

func TestAVoterThatIsLeftAloneOutlivesTheDeletionOfItsFolder(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3, 0, "")
	last := f.machines[0]
	f.set(last, f.machines[:1])
	f.cutPower(f.machines[1:]...)
	f.await("it takes a key", func() bool { return last.client.Set(t.Context(), "n", 70, 0).Err() == nil })

	last.process.Signal(syscall.SIGSTOP)
	f.await("the folder is gone", func() bool { return os.RemoveAll(f.path(last.name)) == nil })
	last.process.Signal(syscall.SIGCONT)
	f.await("the folder is back", func() bool {
		if !last.process.Running() {
			t.Fatal("it has exited")
		}
		return strings.Count(last.log(), "read the folder") > 1 // the label alone may be back sooner
	})
	f.await("it takes another key", func() bool { return last.client.Set(t.Context(), "later", 1, 0).Err() == nil })
	last.kill()
	f.start(last)
	f.await("it has the first", func() bool { return last.client.Get(t.Context(), "n").Val() == "70" })
}
