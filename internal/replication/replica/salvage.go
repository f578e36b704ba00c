package replica

import (
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/replication/label"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/shared"
)

// Salvage replays the log as a start does, and cuts at its end. At damage it cuts too, and then returns that.
// At a step that panics, and is not among those to skip, it returns a Halt.
func Salvage(s shared.Settings, env shared.Env, l label.Label, skip []string) error {
	s.Steps = &shared.Stepper{ToSkip: slices.Clone(skip)}
	complete(&s)
	n := newNode(s, env)
	defer n.Close()
	if err := n.load(label.Keep(s.Folder, s.Formats, l)); err != nil || n.local.Saved.Hollow() {
		return err
	}
	return n.local.Salvage()
}
