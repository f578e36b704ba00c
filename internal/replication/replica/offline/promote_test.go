package offline

import (
	"slices"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/replication/label"
	"github.com/tallyhouse/tallyhouse/internal/replication/lineage"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/datadir"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

// Each follower's record is from before a split, and names the parent.
func TestAPromotionAfterASplitFencesTheClusterThatTheFolderIsOf(t *testing.T) {
	const born, foundersDisk, otherDisk = 3, 77, 88
	parent := lineage.Name{Founding: 1, Cluster: 5}
	child := parent.OfChild(born)
	ownership, err := slot.NewOwnership(slot.Store{Name: "shop"}, slot.Range{Last: 99})
	if err != nil {
		t.Fatal(err)
	}
	ownership.Version, ownership.Born = born, born
	founder := roster.Member{Contact: roster.Contact{Address: "child:7000"}, Disk: foundersDisk, Process: 1}
	covers := map[lineage.Name]paxos.Cover{
		parent: {Base: 9, Identity: paxos.Identity{Cluster: parent.Cluster}},
		child: {
			Base: 9, Identity: paxos.Identity{Cluster: child.Cluster, Ownership: ownership.Encode()},
			Roster: roster.Roster{Epoch: 1, Members: []roster.Member{founder}},
		},
	}
	for name, test := range map[string]struct {
		label  label.Label
		file   lineage.Name
		fenced []string
	}{
		"a founder, given its own file":            {label.Label{Name: parent, Salt: foundersDisk}, child, []string{"child:7000"}},
		"the child's follower, given its file":     {label.Label{Name: child, Salt: otherDisk}, child, []string{"child:7000"}},
		"the child's follower, given the parent's": {label.Label{Name: child, Salt: otherDisk}, parent, nil},
		"the parent's follower, given the child's": {label.Label{Name: parent, Salt: otherDisk}, child, nil},
		"the parent's follower, given its own":     {label.Label{Name: parent, Salt: otherDisk}, parent, []string{"parent:7000"}},
	} {
		p := Promotion{Standby: datadir.Standby{Name: parent, Voters: []string{"parent:7000"}}, label: test.label}
		err := p.Accept(covers[test.file])
		if (err == nil) != (test.fenced != nil) || err == nil && (p.Name != test.file || !slices.Equal(p.Voters, test.fenced)) {
			t.Errorf("%s: %v, and it would fence %v at %v", name, err, p.Name, p.Voters)
		}
	}
}
