package script

import (
	"fmt"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
)

func TestALargeTransactionWithASetRunsInFormat8(t *testing.T) {
	m := quota.NewMachine(quota.Config{Chunks: 1})
	m.SetFormat(format.Eight)
	apply(m, command.SetPlan([]byte("p"), &command.Plan{Allowance: 9}).Append(nil), epoch)
	const adds = 600
	c := command.Op{Kind: command.KindSet, Key: []byte("last-run"), N: 7}.Append(command.AppendGroup(nil, command.KindMulti, 1+adds))
	for i := range adds {
		c = command.Op{Kind: command.KindAdd, Key: fmt.Append(nil, i), N: 1}.Append(c)
	}
	a := m.NewAdmission(0, 1)
	a.Begin(new(quota.Allotment), epoch, m.Summary())
	knownbug.Expect(t, "Until format 9 is activated, a large transaction with a SET can get an error.", `may take at most`, func() error {
		if !a.Admit(c.Decoded()).Refusal.NeedsRunner() {
			return nil
		}
		if reply := new(Local).run(m, newTask(Request{Command: c}), epoch); reply.Code() != 0 {
			return fmt.Errorf("it gets %v", reply)
		}
		return nil
	})
}
