package sim

import (
	"fmt"
	"strings"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica"
)

// activate reads "via 1", and has that replica propose the newest format.
func (s *story) activate(words []string) { s.proposeFormat(s.one(words[1]), format.Supported.Newest) }

// proposeFormat returns as soon as a replica has proposed a format.
func (s *story) proposeFormat(via *machine, f format.Number) *replica.Activation {
	a := &replica.Activation{Format: f}
	if !s.waitFor(func() bool { return strings.Contains(fmt.Sprint(via.advance(a)), "has been proposed") }) {
		s.failf("the activation is not proposed: %v%s", via.advance(a), s.describe())
	}
	return a
}

// format returns the one in force at the machine, or zero if it is down.
func (m *machine) format() format.Number {
	if m.process == nil {
		return 0
	}
	return m.process.node.Status().Format
}
