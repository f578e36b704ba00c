//go:build !race

package sim

import (
	"errors"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/replica"
)

// A backup and a FLUSHDB begin as this request does, with a barrier of the replica's own.
func TestACheckpointRequestEndsThoughTheLinkToTheCoordinatorIsBroken(t *testing.T) {
	t.Parallel()
	s := newStory(strictShape())
	s.play(t, func() {
		s.do("until coordinator 0", "cut 0 <> 2", "wait 2s", "until ready 2", "ask via 2 INCRBY k 1")
		p, request := s.machines[2].process, new(replica.CheckpointRequest)
		merged := false
		advance := func() bool {
			p.do(func() { merged = request.Merge(p.node) })
			return merged
		}
		ended := s.waitFor(advance)
		knownbug.Expect(t, "A replica whose link to the coordinator is broken cannot run `FLUSHDB` or give a backup.", func() error {
			if !ended {
				return errors.New("it reaches three others and takes writes, but the request does not end")
			}
			return nil
		})
		if s.do("mend 0 <> 2"); !s.waitFor(advance) {
			s.failf("the request does not end once the link is mended")
		}
	})
	requireLastLine(t, s, `INCRBY k 1 via 2: 1`)
}
