package members

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/frames"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/localcopy"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/shared"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
)

func TestAHealerWhoseFlagHasNoHostGoesByItsMachinesName(t *testing.T) {
	for name, want := range map[string]string{"a:7000": "a:7000", "b:7000": ":7000"} {
		n := &Changer{shared: new(shared.State), local: new(localcopy.Copy)}
		n.shared.Self.Address = name
		n.shared.Membership.Voters.Members = []roster.Member{{Contact: roster.Contact{Address: ":7000"}}, {Contact: roster.Contact{Address: "b:7000"}}}
		if got := n.healer.voters(n); got[0] != want || got[1] != "b:7000" {
			t.Errorf("on %s it would invite %v", name, got)
		}
	}
}

// founder returns one with an id, a name for itself, and some --peers.
func founder(id int, name string, peers ...string) *Changer {
	n := &Changer{shared: new(shared.State), local: new(localcopy.Copy)}
	n.shared.Self.Address, n.shared.Membership.ID, n.shared.Membership.Voters = name, id, roster.Of(0, peers)
	n.shared.Protocol = paxos.Config{ID: id, Replicas: len(peers), Timeouts: timeouts.Defaults(0), Rand: rand.New(rand.NewPCG(1, 2))}
	n.local.Paxos, n.local.Slots = paxos.New(n.shared.Protocol, paxos.Cover{}), new(localcopy.Slots)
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
	knownbug.Expect(t, "K13", "it answers as same:7000", func() error {
		if invited := healer.healer.voters(healer); slices.Index(invited, other.shared.Self.Address) != other.shared.Membership.ID {
			return fmt.Errorf("the other is invited as %s, and it answers as %s", invited[other.shared.Membership.ID], other.shared.Self.Address)
		}
		return nil
	})
}

func TestAHealingKeepsNoPlaceUnderAnAddressWithoutAHost(t *testing.T) {
	n := founder(1, "a:7001", ":7000", ":7001", ":7002")
	m := Preparation{Addresses: []string{":7000", "a:7001", "a:7003"}, heals: true}
	if _, err := m.plan(n); !strings.Contains(fmt.Sprint(err), "the voter :7000 is away") {
		t.Errorf("the plan's obstacle is %v", err)
	}
}

// answeredBy gives a Preparation the candidacies of voter 0 and of any followers.
func answeredBy(m *Preparation, names ...string) *Preparation {
	for i, name := range names {
		m.answers[i].Candidacy = &frames.Candidacy{Member: roster.Member{Contact: roster.Contact{Address: name}, Process: 1, Was: roster.Nobody}}
	}
	m.answers[0].Was = 0
	return m
}

func TestAnAbsentFounderFindsItsPlaceAfterAHealing(t *testing.T) {
	healer, absent := founder(0, "a:7000", ":7000", "10.0.0.2:7000", "10.0.0.3:7000"), founder(1, "b:7000", "10.0.0.1:7000", ":7000", "10.0.0.3:7000")
	plan, err := answeredBy(&Preparation{Addresses: []string{"a:7000", "10.0.0.2:7000", "spare:7000"}, heals: true}, "a:7000", "spare:7000").plan(healer)
	knownbug.Expect(t, "K15", "10.0.0.2:7000.* lack b:7000", func() error {
		if err == nil && plan.Find(absent.shared.Self.Address) == roster.Nobody {
			return fmt.Errorf("the next voters %v lack %s", plan.Addresses(), absent.shared.Self.Address)
		}
		return nil
	})
}

func TestAChangeOfVotersTakesAFoundersOwnNameAndSaysWhereToFindIt(t *testing.T) {
	n := founder(0, "a:7000", ":7000")
	if _, err := answeredBy(&Preparation{Addresses: []string{"a:7000"}}, "a:7000").plan(n); err != nil {
		t.Error(err)
	}
	if _, err := answeredBy(&Preparation{Addresses: []string{":7000"}}, "a:7000").plan(n); !strings.Contains(fmt.Sprint(err), "as 'tallyhouse members' does") {
		t.Errorf("the plan's obstacle is %v", err)
	}
}
