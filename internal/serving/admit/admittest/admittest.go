// Package admittest plays the owner of an admit.Queue, for tests that go one command at a time.
package admittest

import (
	"bytes"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/serving/admit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Take removes the command whose turn it is, and returns a copy.
func Take(q *admit.Queue, now time.Duration) (c admit.Command, ok bool) {
	r := q.NextRun(now)
	if r == nil {
		return c, false
	}
	tag, body, rest, _ := r.Commands.Next()
	c = admit.Command{Source: r.Source, Tag: tag, Body: bytes.Clone(body), Cost: command.Command(body).Cost(), Deadline: r.Deadline}
	q.TakeRun(1, len(r.Commands)-len(rest), c.Cost)
	return c, true
}
