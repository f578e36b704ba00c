package check

import "slices"

// An op with Format7 may have either meaning. In format 7 settling leaves no trace, a repeated
// reserve is granted whatever its amount, and the other checks of its TH.ALL are charged again.

func format7Flag(op *Op) flag {
	if op.Format7 {
		return flagFormat7
	}
	return 0
}

// grantsAnyRepeat reports whether a reserve that asks for more than its open hold has can be taken as granted.
func (a *action) grantsAnyRepeat() bool { return a.has(flagFormat7) && !a.reply.refused() }

// hangsOnFormat reports whether the format may decide the verdict.
func (c *clause) hangsOnFormat() bool {
	return slices.ContainsFunc(c.actions, func(a action) bool { return a.verb == verbReserve && a.has(flagFormat7) })
}
