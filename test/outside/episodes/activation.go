package episodes

import (
	"strings"
	"time"

	"github.com/tallyhouse/tallyhouse/test/outside/cluster"
)

// Activation finishes an upgrade from format 10, while one replica's commands are held up.
var Activation = Episode{"activation", func(s *Stage) {
	s.Upgrade()
	var addresses []string
	for _, id := range everybody {
		s.Kill(id)
		s.Heal()
		if id < len(replicas) {
			addresses = append(addresses, s.HTTP(id).Address)
		}
	}
	delay := s.between(10*time.Millisecond, 300*time.Millisecond)
	for _, to := range s.r[1:] {
		s.Delay(s.r[0], to, delay)
	}
	var out string
	activated := cluster.Eventually(s.Patience, func() bool {
		var err error
		out, err = s.Tool("activate", "11", "--http", strings.Join(addresses, ","))
		return err == nil
	})
	s.Kill(s.minority()...)
	s.Heal()
	if s.ledger.Of(72).Expect(activated, "every replica has the newer release, and activate says: %s", out) {
		s.load.Activated()
	}
}}
