package command

// BytesPerCost is about what it costs as much to send, log and hash as it does to
// apply one op.
const BytesPerCost = 512

// Cost is roughly the work that a command gives the cluster. An ordinary op costs 1.
func (c Command) Cost() int {
	ops := 1
	if kind := Command(c.unnumbered()).Kind(); kind.IsGroup() || kind == KindOnce {
		ops = 0
		for range c.Ops() {
			ops++
		}
	}
	return max(ops, 1) + len(c)/BytesPerCost
}
