package replica

import (
	"bytes"
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/tracelog"
	"github.com/tallyhouse/tallyhouse/internal/base/tracelog/tracelogtest"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/propose"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/shared"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/system"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk/disktest"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// panicAfter returns a log that makes the machine panic once it has applied a command.
func panicAfter(poison command.Command) *slog.Logger {
	queued := false
	return tracelogtest.Logger(func(message string, values []any) {
		if message == tracelog.Applying {
			chosen := values[0].(paxos.Chosen)
			for i := range chosen.Commands.All() {
				queued = queued || bytes.Equal(chosen.Batch.Command(i), poison)
			}
		}
		if message == tracelog.Applied && queued {
			panic("a planted bug")
		}
	}, slog.DiscardHandler)
}

func TestASalvageNamesACommandThatPanicsAndCanLeaveItOut(t *testing.T) {
	t.Parallel()
	s := &smallShares{lockstep: newLockstep(t, 1, nil)}
	n := s.nodes[0]
	set := func(key string) command.Command {
		return command.Op{Kind: command.KindSet, Key: []byte(key), N: 1}.Append(nil)
	}
	n.Submit(&propose.Source{Deliver: func(submit.Pack) {}}, submit.Pack(nil).Append(0, set("before")).Append(1, set("poison")).Append(2, set("after")), submit.Terms{})
	s.wait(100 * time.Millisecond)
	salvage := func(skip ...string) (*disktest.Memory, error) {
		copied := n.shared.Folder.(*disktest.Memory).Clone()
		settings := system.Settings(0, n.shared.Peers, n.shared.Bounds, panicAfter(set("poison")))
		settings.Folder = copied
		return copied, Salvage(settings, lockstepEnv{s.lockstep, 0}, n.shared.Label.Label(), skip)
	}

	_, err := salvage()
	halt, halted := errors.AsType[*shared.Halt](err)
	if !halted {
		t.Fatalf("it ended with %v", err)
	}
	if _, err := salvage(halt.Place, "0.1/999/0"); err == nil {
		t.Error("it has skipped a step that is not in the log")
	}
	settings := n.shared.Settings
	settings.Handover = new(shared.Handover)
	settings.Folder, err = salvage(halt.Place)
	s.check(err)
	salvaged, err := Open(settings, lockstepEnv{s.lockstep, 0})
	s.check(err)
	defer salvaged.Close()
	if keys := salvaged.executor.Summary().Keys; keys != 2 {
		t.Errorf("the salvage has %d keys", keys)
	}
}
