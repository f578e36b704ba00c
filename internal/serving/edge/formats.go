package edge

// HasOldGroup reports whether any group has said that format 9 is not in force.
func (e *Edge) HasOldGroup() bool { return e.hasOldGroup.Load() }

// isOld runs in a turn. No cluster goes back, though a replica that restarts may tell of an earlier format.
func (g *group) isOld() bool {
	cluster := g.Client().Cluster()
	if cluster != 0 && g.upgraded != cluster && g.Client().MayHaveNine() {
		g.upgraded = cluster
	}
	return cluster != 0 && g.upgraded != cluster
}
