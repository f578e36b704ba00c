package replica

import (
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
)

func TestAHealerWhoseFlagHasNoHostGoesByItsMachinesName(t *testing.T) {
	for name, want := range map[string]string{"a:7000": "a:7000", "b:7000": ":7000"} {
		n := &Node{life: new(life)}
		n.Self.Address = name
		n.seat.voters.Members = []roster.Member{{Contact: roster.Contact{Address: ":7000"}}, {Contact: roster.Contact{Address: "b:7000"}}}
		if got := n.healer.voters(n); got[0] != want || got[1] != "b:7000" {
			t.Errorf("on %s it would invite %v", name, got)
		}
	}
}
