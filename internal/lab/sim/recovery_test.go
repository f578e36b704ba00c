//go:build !race

package sim

import (
	"errors"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/joining"
)

func storyIn(f format.Number) *story {
	shape := plainShape(3)
	shape.foundedIn = f
	return newStory(shape)
}

func TestAReplicaInAnOldFormatStopsBesideAnEarlierRelease(t *testing.T) {
	t.Parallel()
	s := storyIn(format.Eight)
	result := s.run(1, func() {
		for _, m := range s.machines {
			m.lacksNewest = true
		}
		s.healAll()
		m := s.machines[2]
		m.kill()
		m.lacksNewest, m.recoversOnly = false, true
		m.start()
		s.runFor(10 * s.electionTimeout)
	})
	if err := errors.Join(result.Failures...); !errors.Is(err, joining.ErrEarlierRelease) {
		t.Errorf("it ended with %v", err)
	}
}

func TestAReplicaWithoutAStateCannotSayThatAnActivationIsOver(t *testing.T) {
	t.Parallel()
	s := storyIn(format.Ten)
	s.play(t, func() {
		s.do("ask via 0 INCRBY k 1", "wipe 2", "start 2")
		s.waitFor(func() bool {
			if s.machines[2].ready() {
				return true
			}
			if s.machines[2].advance(&replica.Activation{Format: format.Eleven}) == nil {
				s.failf("it says so in format %d", s.oracle.formatInForce())
			}
			return false
		})
	})
}
