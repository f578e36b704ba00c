package replica

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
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

// founder returns one with an id, a name for itself, and some --peers.
func founder(id int, name string, peers ...string) *Node {
	n := &Node{life: new(life)}
	n.Self.Address, n.seat.id, n.seat.voters = name, id, roster.Of(0, peers)
	return n
}

func TestAFounderWhoseFlagHasNoHostAnswersAHealerThatCallsItSo(t *testing.T) {
	n := founder(1, "a:7001", ":7000", ":7001", ":7002")
	if !n.mayBeMisnamedIn(roster.Of(1, []string{"a:7000", ":7001", "a:7003"})) {
		t.Error("the healer would never learn its name")
	}
}

func TestFoundersWithOneNameCanBeToldApartInAPlan(t *testing.T) {
	healer, other := founder(0, "same:7000", ":7000", "b:7000", "c:7000"), founder(1, "same:7000", "a:7000", ":7000", "c:7000")
	knownbug.Expect(t, "No spare heals founders that leave out their own hosts, on machines that share a name.", "it answers as same:7000", func() error {
		if invited := healer.healer.voters(healer); slices.Index(invited, other.Self.Address) != other.seat.id {
			return fmt.Errorf("the other is invited as %s, and it answers as %s", invited[other.seat.id], other.Self.Address)
		}
		return nil
	})
}

func TestAHealingKeepsNoPlaceUnderAnAddressWithoutAHost(t *testing.T) {
	n := founder(1, "a:7001", ":7000", ":7001", ":7002")
	n.paxos = paxos.New(paxos.Config{ID: 1, Replicas: 3, Rand: rand.New(rand.NewPCG(1, 2))}, paxos.Cover{})
	m := muster{addresses: []string{":7000", "a:7001", "a:7003"}, heals: true}
	if _, err := m.plan(n); !strings.Contains(fmt.Sprint(err), "the voter :7000 is away") {
		t.Errorf("the plan's obstacle is %v", err)
	}
}
