package command

// BytesPerCost is about what it costs as much to send, log and hash as it does to
// apply one op.
const BytesPerCost = 512

// Cost is roughly the work that a command gives the cluster. An ordinary op costs 1.
func (c Command) Cost() int {
	ops := 1
	if r := c.Body(); r.Kind().IsGroup() || r.Kind() == KindOnce {
		ops = r.CountOps()
	}
	return max(ops, 1) + len(c)/BytesPerCost
}

// Cost is that of the command.
func (d *Decoded) Cost() int {
	ops := 0
	for range d.Parts.Ops {
		ops++
	}
	return max(ops, 1) + len(d.Command)/BytesPerCost
}
