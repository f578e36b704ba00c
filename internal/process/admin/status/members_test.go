package status

import (
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/replication/replica"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
)

// founder is the answer of one with an id, a name for itself, and some --peers.
func founder(id int, name string, peers ...string) Answer {
	s := replica.Status{ID: id, Address: name}
	for other, address := range peers {
		if s.Voters = append(s.Voters, roster.Contact{Address: address}); other != id {
			s.Peers = append(s.Peers, replica.PeerStatus{ID: other})
		}
	}
	return Answer{Report: &Report{Status: s}}
}

func TestFoundersWithoutHostsAreShownAsAChangeOfVotersTakesThem(t *testing.T) {
	for want, answers := range map[string][]Answer{
		"a:7000 a:7001 a:7002": {founder(1, "a:7001", ":7000", ":7001", "0.0.0.0:7002")},
		"a:7000 b:7000 10.0.0.3:7000": {
			founder(0, "a:7000", ":7000", "10.0.0.2:7000", "10.0.0.3:7000"),
			founder(1, "b:7000", "10.0.0.1:7000", ":7000", "10.0.0.3:7000"),
		},
	} {
		var shown []string
		for _, m := range Combine(answers).Replicas {
			shown = append(shown, m.Peer)
		}
		if got := strings.Join(shown, " "); got != want {
			t.Errorf("got %s, and not %s", got, want)
		}
	}
}
