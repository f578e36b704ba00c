package quota

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Version 0.3 reports it for a key of any length, unless it has restarted.
func TestFormat9ReportsTheLapseOfAnOverdraft(t *testing.T) {
	lapse := func(keyBytes int) error {
		m, key := NewMachine(feedConfig), strings.Repeat("k", keyBytes)
		m.SetFormat(format.Nine)
		apply(m, parse("plan set p 0 9 month1"), epoch)
		if err := errUnlessReplyBegins(m, "hold call 9 spend 5 b=p "+key, epoch, "[1 "); err != nil {
			return err
		}
		m.Barrier(at(20))
		if got, _ := feedOf(t, m); len(got) != 1 || !strings.Contains(got[0], "lapsed "+key) {
			return fmt.Errorf("the feed has %d events", len(got))
		}
		return nil
	}
	if err := lapse(command.MaxAccountBytes); err != nil {
		t.Error(err)
	}
	knownbug.Expect(t, "K1", "^the feed has 0 events", func() error {
		return lapse(command.MaxAccountBytes + 1)
	})
}
