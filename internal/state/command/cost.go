package command

// BytesPerCost is about what it costs as much to send, log and hash as it does to
// apply one op.
const BytesPerCost = 512

// tierListCost is that of a reply with every tier, which can have 66,000 bytes. Costs bound what is in flight, and so the memory of such replies.
const tierListCost = 512

// Cost is roughly the work that a command gives the cluster. An ordinary op costs 1.
func (c Command) Cost() int {
	ops := 1
	switch r := c.Body(); {
	case r.Kind().IsGroup() || r.Kind() == KindOnce:
		ops = r.CountOps()
	case r.Kind() == KindPlan:
		var op Op
		r.Op(&op)
		ops = op.cost()
	}
	return max(ops, 1) + len(c)/BytesPerCost
}

// Cost is that of the command.
func (d *Decoded) Cost() int {
	ops := 0
	for op := range d.Parts.Ops {
		ops += op.cost()
	}
	return max(ops, 1) + len(d.Command)/BytesPerCost
}

func (op *Op) cost() int {
	if op.Kind == KindPlan && string(op.Key) == AllTiers {
		return tierListCost
	}
	return 1
}
