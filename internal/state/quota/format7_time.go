package quota

import "github.com/tallyhouse/tallyhouse/internal/state/command"

// GoesByTime reports whether a valid command may set an end, or measure from its time. In format 7
// its proposer must first ask for the time. Any other only finds the keys and holds
// that have not ended by then. A commit has its time from its call.
func GoesByTime(c command.Command) bool {
	r := c.Body()
	switch kind := r.Kind(); {
	case kind == command.KindAdd, kind == command.KindDebit, kind == command.KindGet, kind == command.KindCommit:
		return false
	case kind == command.KindOnce:
		return true
	case kind == command.KindMulti:
		for part := range c.Parts() {
			if GoesByTime(part) {
				return true
			}
		}
		return false
	}
	for op := (command.Op{}); r.NextOp(&op); {
		if usesTime(&op) {
			return true
		}
	}
	return false
}
