package localcopy

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk"
)

// Salvage takes the place of ReplayLog. It saves as much of the log as can be read and applied.
func (c *Copy) Salvage() error {
	c.Room.TellProtocol()
	savedBase := c.Paxos.Base()
	c.Log.Wal.Salvage()
	stopped := c.Log.replay(c.Applier.applyExtension, c.Saved.saveDuringReplay)
	if stopped == nil || errors.Is(stopped, disk.ErrDamaged) {
		stopped = cmp.Or(c.applyLoneVotes(), stopped)
	}
	if c.shared.Panicked != nil {
		return c.shared.Halt()
	}
	if stopped == nil && len(c.shared.Steps.ToSkip) > 0 {
		return fmt.Errorf("the log has no step at %s beyond the saved state, so there is none to skip", strings.Join(c.shared.Steps.ToSkip, " or "))
	}
	if stopped != nil && !errors.Is(stopped, disk.ErrDamaged) {
		return stopped
	}
	if stopped != nil { // it has found no end, and a cut waits until the log is durable beyond its start
		c.Log.End, c.Log.durable = c.Log.Start+1, c.Log.Start+1
	}
	if c.Paxos.Base() == savedBase { // barriers count too, since they change the format and the slots
		return stopped
	}
	c.Saved.cut(false)
	return cmp.Or(c.Saved.saveWhile(c.Saved.Manager.Saving), stopped)
}

// applyLoneVotes follows a replay. It adds what a lone voter may have answered, and a start would have settled.
func (c *Copy) applyLoneVotes() error {
	for learned, ok := c.Paxos.LearnAlone(); ok && c.shared.Err == nil; learned, ok = c.Paxos.LearnAlone() {
		c.Applier.applyExtension(learned)
	}
	c.Executor.Flush()
	return c.shared.Err
}
