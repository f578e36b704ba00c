package edge

import "github.com/tallyhouse/tallyhouse/internal/base/format"

// HasOldGroup reports whether any group has said that format 9 is not in force.
func (e *Edge) HasOldGroup() bool { return e.hasOldGroup.Load() }

func (g *group) isOld() bool { return g.Client().Cluster() != 0 && g.Client().Format() < format.Nine }
