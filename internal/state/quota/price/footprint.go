package price

// Footprint is an upper bound on what some state takes.
type Footprint struct{ MemoryBytes, SnapshotBytes int64 }

func (f Footprint) Plus(g Footprint) Footprint {
	return Footprint{f.MemoryBytes + g.MemoryBytes, f.SnapshotBytes + g.SnapshotBytes}
}

func (f Footprint) Minus(g Footprint) Footprint { return f.Plus(g.Times(-1)) }

func (f Footprint) Times(n int64) Footprint { return Footprint{f.MemoryBytes * n, f.SnapshotBytes * n} }

func (f Footprint) Over(n int64) Footprint { return Footprint{f.MemoryBytes / n, f.SnapshotBytes / n} }

func (f Footprint) AtLeast(g Footprint) Footprint {
	return Footprint{max(f.MemoryBytes, g.MemoryBytes), max(f.SnapshotBytes, g.SnapshotBytes)}
}

// AtMost takes the smaller of each kind.
func (f Footprint) AtMost(g Footprint) Footprint {
	return Footprint{min(f.MemoryBytes, g.MemoryBytes), min(f.SnapshotBytes, g.SnapshotBytes)}
}

func (f Footprint) Within(limit Footprint) bool {
	return f.MemoryBytes <= limit.MemoryBytes && f.SnapshotBytes <= limit.SnapshotBytes
}

func (f Footprint) Below(limit Footprint) bool { return f.Plus(Footprint{1, 1}).Within(limit) }

// PartOf is the larger part that f takes of either limit.
func (f Footprint) PartOf(limit Footprint) float64 {
	return max(float64(f.MemoryBytes)/float64(limit.MemoryBytes), float64(f.SnapshotBytes)/float64(limit.SnapshotBytes))
}

// Without takes parts off.
func (f Footprint) Without(parts ...Footprint) Footprint {
	for _, part := range parts {
		f = f.Minus(part)
	}
	return f
}
