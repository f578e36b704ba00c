//go:build !race

package sim

import (
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/replication/replica"
)

// merges returns a condition that takes a checkpoint request further at a replica.
func merges(s *story, id int) func() bool {
	p, request, merged := s.machines[id].process, new(replica.CheckpointRequest), false
	return func() bool {
		p.do(func() { merged = request.Merge(p.node) })
		return merged
	}
}

// A backup and a FLUSHDB begin as this request does, with a barrier of the replica's own.
func TestACheckpointRequestEndsThoughTheLinkToTheCoordinatorIsBroken(t *testing.T) {
	t.Parallel()
	for _, cuts := range [][]string{{"cut 0 <> 2"}, {"cut 0 > 2"}, {"cut 2 > 0"}, {"cut 0 <> 2", "crash 4"}, {"cut 0 <> 2", "cut 0 <> 3"}} {
		s := newStory(strictShape())
		s.play(t, func() {
			s.do("until coordinator 0")
			s.do(cuts...)
			s.do("wait 2s", "until ready 2", "ask via 2 INCRBY k 1")
			for range 5 {
				if !s.waitFor(merges(s, 2)) {
					s.failf("after %v it takes writes, but the request does not end", cuts)
				}
			}
			s.do("ask via 1 INCRBY k 1")
		})
		requireLastLine(t, s, `INCRBY k 1 via 1: 2`)
	}
}
