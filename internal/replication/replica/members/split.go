package members

import (
	"fmt"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/replication/lineage"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

// ChildHasMissed reports that most of the processes which a cede has named still follow, from beyond it. They
// have fetched a later state in place of that barrier, so the child has never had a majority, and never will.
func (c *Changer) ChildHasMissed() bool {
	members, missed := Founders(c.local.Slots.Ownership).Members, 0
	for _, m := range members {
		for f := range c.Followers.All(c.shared.Now) {
			if f.Disk == m.Disk && f.Address == m.Address && f.Base > c.local.Slots.KnownAt {
				missed++
				break
			}
		}
	}
	return 2*missed > len(members)
}

// refuseCopies finds a founder whose disk is also another's. A cede names disks, so below format 11 that one would leave this group too.
func (c *Changer) refuseCopies(founders []roster.Member) error {
	others := slices.Clone(founders)
	for id, voter := range c.shared.Membership.Voters.Members {
		others = append(others, voter, roster.Member{Contact: voter.Contact, Disk: c.local.Paxos.JoinedOn(id)})
	}
	for f := range c.Followers.All(c.shared.Now) {
		others = append(others, roster.Member{Contact: roster.Contact{Address: f.Address}, Disk: f.Disk})
	}
	for _, founder := range founders {
		for _, other := range others {
			if other.Address != founder.Address && other.Has(founder.Disk) {
				return fmt.Errorf("%s and %s run on copies of one folder, which a split cannot tell apart: start %[1]s on an empty folder; %[3]w",
					founder.Address, other.Address, ErrUnchanged)
			}
		}
	}
	return nil
}

// To the followers that it names, the barrier which cedes slots is a Stop (replica/epoch.go). But the parent's history goes
// on beside theirs, with the same numbers. So they take another name, and keep nothing of the parent's from beyond it.

// Founders returns the voters of the child that has frozen slots. It is zero if there is none, or if they are not known.
func Founders(o *slot.Ownership) (members roster.Roster) {
	if o.Stage() == slot.StageCeded {
		members, _ = roster.Parse([]byte(o.Leaving().Members))
	}
	return members
}

// SucceedFormerChildren has only a part of each one's name, since the parent may have been restored.
// The last is known in any format, and gets its whole name.
func (k *Fences) SucceedFormerChildren(before *slot.Ownership) {
	for _, former := range before.Former {
		members, _ := roster.Parse([]byte(former.Members))
		k.succeed(lineage.Name{Cluster: former.Cluster}, members.Addresses())
	}
	if last := Founders(before); last.Members != nil {
		k.succeed(k.shared.Name().OfChild(before.Leaving().Born), last.Addresses())
	}
}
