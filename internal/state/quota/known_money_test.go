package quota

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

func errUnlessReplyBegins(m *Machine, line string, stamp command.Time, want string) error {
	if got := apply(m, parse(line), stamp).String(); !strings.HasPrefix(got, want) {
		return fmt.Errorf("%s gets %s, and not %s", line, got, want)
	}
	return nil
}

func TestSpendsOnExistingBooksGoOnInAShareThatWasLowered(t *testing.T) {
	l := newTenantsLanes(sharing(testShareBytes, "a:"))
	for _, line := range []string{"plan set p 99 0 month1", "set a:k 5", "spend 1 a:k=p"} {
		l.do(parse(line))
	}
	l.grab("long keys", "a:", new(int))
	l.m.SetTenants(sharing(testShareBytes/2, "a:"))
	if look := l.do(parse("spend 0 a:k=p")); look.Code() != 0 {
		t.Errorf("a look gets %v", look)
	}
	knownbug.Expect(t, "K37", `gets OOM`, func() error {
		if reply := l.do(parse("spend 1 a:k=p")); reply.Code() != 0 {
			return fmt.Errorf("a spend gets %v", reply)
		}
		return nil
	})
}
