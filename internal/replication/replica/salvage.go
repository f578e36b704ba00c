package replica

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"

	"github.com/tallyhouse/tallyhouse/internal/replication/label"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk"
)

// saveLog replays the log as a start does, and cuts at its end. At damage it cuts too, and then returns that.
// At a step that panics, and is not among those to skip, it returns a Halt.
func saveLog(folder disk.Folder, l label.Label, folderBytes int64, skip []string, env Env, log *slog.Logger) error {
	// The replica's own bounds are unknown. These hold any likely state, and cost only address space.
	ample := 32*folderBytes + 8<<30
	config := Config{ID: l.ID, Peers: make([]string, l.Replicas), MaxDiskBytes: ample, MaxMemoryBytes: ample, Log: log}
	if l.ID == label.FollowerID {
		config.ID, config.Follow = 0, true
	}
	s, err := config.settings()
	if err != nil {
		return err
	}
	s.Folder, s.steps = folder, &stepper{toSkip: slices.Clone(skip)}
	s.complete()
	n := newNode(s, env)
	defer n.Close()
	if err := n.load(label.Keep(folder, s.Formats, l)); err != nil || n.saved.hollow() {
		return err
	}
	n.room.tellProtocol()
	savedBase := n.paxos.Base()
	n.log.wal.Salvage()
	stopped := n.log.replay(n.applier.applyExtension, n.saved.saveDuringReplay)
	if stopped == nil || errors.Is(stopped, disk.ErrDamaged) {
		stopped = cmp.Or(n.applyLoneVotes(), stopped)
	}
	if n.panicked != nil {
		return n.halt()
	}
	if stopped == nil && len(n.steps.toSkip) > 0 {
		return fmt.Errorf("the log has no step at %s beyond the saved state, so there is none to skip", strings.Join(n.steps.toSkip, " or "))
	}
	if stopped != nil && !errors.Is(stopped, disk.ErrDamaged) {
		return stopped
	}
	if stopped != nil { // it has found no end, and a cut waits until the log is durable beyond its start
		n.log.end, n.log.durable = n.log.start+1, n.log.start+1
	}
	if n.paxos.Base() == savedBase { // barriers count too, since they change the format and the slots
		return stopped
	}
	n.saved.cut(false)
	return cmp.Or(n.saved.saveWhile(n.saved.manager.Saving), stopped)
}

// applyLoneVotes follows a replay. It adds what a lone voter may have answered, and a start would have settled.
func (n *Node) applyLoneVotes() error {
	for learned, ok := n.paxos.LearnAlone(); ok && n.err == nil; learned, ok = n.paxos.LearnAlone() {
		n.applier.applyExtension(learned)
	}
	n.executor.Flush()
	return n.err
}
