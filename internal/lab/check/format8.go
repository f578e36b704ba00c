package check

// An op with Format8 may have either meaning. These are the store's own rules of that format, with their mistakes,
// and they apply to nothing else. A joint hold that was opened then takes all its share from the balance, until it is closed.

func markFormat8(commands []*command) {
	for _, c := range commands {
		for _, a := range c.actions {
			if c.op.Format8 || c.op.Format7 {
				a.flags |= flagFormat8
			}
		}
	}
}

// mayGoBy reports whether a joint command can go by the rules of format 8, or can go by today's.
func (c *clause) mayGoBy(format8 bool, id entry) bool {
	if id.kind == jointHold {
		return format8 == id.format8
	}
	return !format8 || c.actions[0].has(flagFormat8)
}

// creditInFormat8 is what a source can give beyond its balance, and funds all that it could if nothing were held.
func creditInFormat8(e entry, allowance, overdraft int64) (credit sum, funds int64) {
	all := e.value.plus(e.held()).plus(overdraft)
	if all.hi < 0 {
		all = sum{}
	}
	all = all.plus(allowance)
	return all.plus(-e.held()).plus(-e.value.amount()), all.amount()
}

// losesHoldsToASet reports a balance that is negative, and that a hold of format 8 has taken below zero.
func (e entry) losesHoldsToASet() bool { return e.borrowed && e.value.hi < 0 }
