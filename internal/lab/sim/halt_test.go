//go:build !race

package sim

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/health"
	"github.com/tallyhouse/tallyhouse/internal/base/tracelog"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
)

// poison is a command on which some machines panic, once they have applied it.
type poison struct {
	spoken
	place string
	// left counts the panics that are still to come.
	left int
}

func (c *changes) plant(panics int, machines ...*machine) *poison {
	p := &poison{spoken: incrBy("p1", 7654321), left: panics}
	for _, m := range machines {
		queued := false
		m.bug = func(message string, values []any) {
			switch message {
			case tracelog.Applying:
				chosen := values[0].(paxos.Chosen)
				for i := range chosen.Commands.All() {
					if bytes.Equal(chosen.Batch.Command(i), p.command) {
						queued, p.place = true, fmt.Sprintf("%v/%d/%d", chosen.Batch.Lane, chosen.Batch.Position, i)
					}
				}
			case tracelog.Applied:
				if queued && p.left > 0 {
					queued, p.left = false, p.left-1
					panic("a planted bug")
				}
			}
		}
	}
	return p
}

// sendAmongOthers puts it in the middle of a batch.
func (p *poison) sendAmongOthers(to *conn) {
	for _, s := range []spoken{incrBy("p0", 1234), p.spoken, incrBy("p0", 2345)} {
		to.send(s.args, s.command)
	}
}

func (p *poison) hasHalted(m *machine) bool {
	s := m.process.node.Status()
	return s.NotReady == health.Halted && s.Halt.Place == p.place
}

func TestAReplicaServesAgainAfterAPanicThatDoesNotRecur(t *testing.T) {
	t.Parallel()
	withFounders(t, 1, func(c *changes) {
		c.plant(1, c.all[0]).sendAmongOthers(c.dial(c.all[0]))
		c.await("it never panics", func() bool { return c.reached[tracelog.Panicked] == 1 })
	})
}

func TestAReplicaThatHaltsAloneIsFilledFromTheOthers(t *testing.T) {
	t.Parallel()
	for _, id := range []int{1, 4} {
		withFounders(t, 3, func(c *changes) {
			m := c.all[id]
			p := c.plant(1000, m)
			p.sendAmongOthers(c.dial(c.all[1]))
			c.await("it does not name the command", func() bool { return p.hasHalted(m) })
		})
	}
}

func TestReplicasThatAllHaltStayUpAndKeepTheirFolders(t *testing.T) {
	t.Parallel()
	for _, voters := range []int{1, 3, 5} {
		withFounders(t, voters, func(c *changes) {
			p := c.plant(1000, c.all...)
			p.sendAmongOthers(c.dial(c.all[0]))
			c.runFor(10 * time.Second)
			halted := 0
			for _, m := range c.machines {
				if m.ready() {
					t.Errorf("replica %d of %d is ready", m.id, voters)
				}
				if c.err == nil && p.hasHalted(m) {
					halted++
				}
			}
			if halted <= voters/2 {
				t.Errorf("only %d of %d name the command", halted, voters)
			}
			for _, m := range c.all { // a release without the bug
				m.kill()
				m.bug = nil
			}
		})
	}
}

func TestAReplicaWhoseLoadPanicsStaysUp(t *testing.T) {
	t.Parallel()
	for _, voters := range []int{1, 3} {
		withFounders(t, voters, func(c *changes) {
			m := c.all[0]
			c.saveCheckpoint()
			m.kill()
			m.loadPanics = true
			m.start()
			m.loadPanics = false
			if c.err != nil {
				return
			}
			if s := m.process.node.Status(); s.NotReady != health.Halted || !s.Halt.InLoad {
				t.Errorf("it is %q", s.NotReady)
			}
			if voters == 1 { // it has kept its folder for a release without the bug, and any other is refilled
				c.runFor(10 * time.Second)
				m.kill()
			}
		})
	}
}
