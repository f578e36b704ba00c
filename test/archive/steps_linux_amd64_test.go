package archive

import (
	"errors"
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/interrupt"
	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
)

// Each upload also removes the backup before it, and finds what the failed ones have left.
func TestAnUploadLeavesOnlyWholeBackupsAtEachStep(t *testing.T) {
	s := startStorage(t)
	s.binary = localtest.PlainBinary
	for name, errno := range map[string]syscall.Errno{"killed": 0, "cut-off": syscall.ECONNRESET} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s.strikeUploads(t, "s3://backups/"+name, interrupt.Fault{Under: interrupt.Sockets, Error: errno})
		})
	}
}

func (s *storage) strikeUploads(t *testing.T, archive string, fault interrupt.Fault) {
	replica := localtest.Start(t, local.Config{Binary: s.binary(t), Replicas: 1, ServeFlags: small}).Replicas[0]
	upload := []string{"backup", archive, "--http", replica.HTTP, "--keep", "1"}
	holds := func(rows string, balance int) bool {
		return strings.Contains(rows, fmt.Sprintf("budget,counter,%d,", balance))
	}
	set(t, replica, "budget", 0)
	for outcome := (interrupt.Outcome{Struck: true}); outcome.Struck; {
		if !outcome.Succeeded {
			s.run(t, upload...)
		}
		fault.Step++
		set(t, replica, "budget", fault.Step)
		var err error
		if outcome, err = fault.Run(s.command(t, upload...)); errors.Is(err, syscall.EPERM) {
			t.Skip("no program may be traced here:", err)
		}
		if must(t, err); !outcome.Struck && (!outcome.Succeeded || fault.Step < 8) {
			t.Fatalf("left alone after %d steps, it ended with %+v", fault.Step, outcome)
		}
		places := s.list(t, archive)
		if len(places) == 0 {
			t.Fatalf("step %d left no backup", fault.Step)
		}
		for _, place := range places {
			if rows := s.run(t, "export", place); !holds(rows, fault.Step) && (outcome.Succeeded || !holds(rows, fault.Step-1)) {
				t.Fatalf("at step %d it ended with %+v, and %s holds %s", fault.Step, outcome, place, rows)
			}
		}
	}
	t.Log("the last step was", fault.Step)
}
