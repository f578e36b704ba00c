package check

import (
	"fmt"
	"slices"
)

// readReceipts gives each lost TH.CLOSE the reply that a repeat of it got. While a receipt lasts, only one
// close of its name runs, and all are answered as that one was. So a lost close fits only where that reply
// does, which holds the receipt to the truth, and spares the search every other place.
func readReceipts(commands []*command, options Options) {
	mayEnd := receiptsThatMayEnd(commands, options)
	var lost []*command
	answered := map[string]*command{}
	for _, c := range commands {
		switch {
		case !c.isLoneClose() || mayEnd[c.clauses[0].joint.name]:
		case c.lost:
			lost = append(lost, c)
		case !c.garbled && !c.clauses[0].reply.failed():
			answered[c.words()] = c
		}
	}
	for _, c := range lost {
		if repeat := answered[c.words()]; repeat != nil {
			c.clauses = slices.Clone(repeat.clauses)
		}
	}
}

// receiptsThatMayEnd names those that need not last until the last reply. They are left to the model.
func receiptsThatMayEnd(commands []*command, options Options) map[string]bool {
	var end int64
	for _, c := range commands {
		if !c.lost {
			end = max(end, c.ret+2*int64(options.Tolerance))
		}
	}
	names := map[string]bool{}
	for _, c := range commands {
		for i := range c.clauses {
			if j := c.clauses[i].joint; j != nil && j.closes && j.lifeMs*1e6 <= float64(end-c.call) {
				names[j.name] = true
			}
		}
	}
	return names
}

func (c *command) isLoneClose() bool {
	return len(c.clauses) == 1 && c.onceMs == 0 && c.clauses[0].joint != nil && c.clauses[0].joint.closes
}

// words are the same for commands that were sent alike.
func (c *command) words() string { return fmt.Sprintf("%q", c.op.Args) }
