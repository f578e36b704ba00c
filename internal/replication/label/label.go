// Package label keeps the small file that says whose a folder is, and what must be known before the rest is read.
package label

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/base/wire"
	"github.com/tallyhouse/tallyhouse/internal/replication/clock"
	"github.com/tallyhouse/tallyhouse/internal/replication/lineage"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/price"
)

// File is its name in the folder.
const File = "label"

// Label says whose folder this is. It is written last when a folder is
// formatted and removed first when one is given up, so a folder without it
// counts as empty, whichever of a replica's other files it holds.
type Label struct {
	// Format is at least that of everything in the folder. It stays first in every format.
	Format format.Number
	// ID and Replicas are its owner's in the first epoch. If that had ended when the folder was formatted, Replicas is the most that there can be.
	ID, Replicas int
	// Salt makes this folder's log checksums differ from every other's.
	Salt uint64
	// Name is completed once a founder has applied the first Join, so that the
	// folder still says whose it is if all else in it is damaged.
	Name lineage.Name
	// Retired means that another process has taken the id over. Starting this
	// one again would take it back, and a supervisor would do so for ever.
	Retired bool
	// Rooms is what each replica's bounds leave for keys, as last heard. One that is away will
	// need room for all that it misses, however often the others start meanwhile.
	Rooms Rooms
	// Home is the disk.Home in which the folder was founded or last served, or zero if that is not known.
	Home uint64
	// Lag keeps a reboot from taking the cluster's time forward to this machine's calendar.
	Lag clock.Lag
	// Voters is the newest roster that the process at Address has heard of, encoded. A voter of the first epoch has neither.
	Voters, Address string
}

// FollowerID stands in a label for the id that a follower does not have.
const FollowerID = paxos.MaxReplicas

// OwnerAt returns the id and the number of voters by which a label knows a place in a roster.
func OwnerAt(voters roster.Roster, place int) (id, replicas int) {
	if place == roster.Nobody {
		return FollowerID, 1
	}
	return place, len(voters.Members)
}

// Roster is zero if the label has none.
func (l Label) Roster() roster.Roster {
	r, _ := roster.Parse([]byte(l.Voters))
	return r
}

// Role returns the id and the number of voters that the folder was last known to have.
func (l Label) Role() (id, replicas int) {
	if r := l.Roster(); r.Epoch != 0 {
		return OwnerAt(r, r.Find(l.Address))
	}
	return l.ID, l.Replicas
}

// IsFor reports whether the folder was formatted for that owner, in the first epoch.
func (l Label) IsFor(id, replicas int) bool {
	return l.ID == id && (l.Replicas == replicas || id == FollowerID)
}

// checkOwner goes by the flags until the voters have changed. From then on a voter is known by its address.
func (l Label) checkOwner(id, replicas int, address string) error {
	switch r := l.Roster(); {
	case r.Epoch == 0 && (id == FollowerID) != (l.ID == FollowerID) && l.Name.Complete() && !l.Retired:
		return &RoleError{l}
	case r.Epoch == 0 && !l.IsFor(id, replicas):
		return fmt.Errorf("the folder belongs to %s, not to %s", OwnerName(l.ID, l.Replicas), OwnerName(id, replicas))
	case r.Epoch != 0 && address != l.Address && max(r.Find(address), r.Find(l.Address)) != roster.Nobody:
		return fmt.Errorf("the folder belongs to the process at %s, not to one at %s; to move a voter, start a follower there and run 'tallyhouse members set'", l.Address, address)
	}
	return nil
}

// RoleError refuses a founder's folder to a follower, or the reverse. The folder has heard of no change of voters, but it may have missed one.
type RoleError struct{ Label Label }

func (e *RoleError) Error() string {
	if e.Label.ID == FollowerID {
		return "the folder belongs to a follower, and no majority of --peers has a voter at this address: start it with --follow, or promote it"
	}
	return fmt.Sprintf("the folder belongs to %s, not to a follower, and the voters have not changed: start it with --id and --peers", OwnerName(e.Label.ID, e.Label.Replicas))
}

// OwnerName is for messages.
func OwnerName(id, replicas int) string {
	if id == FollowerID {
		return "a follower"
	}
	return fmt.Sprintf("replica %d of %d", id, replicas)
}

// Rooms is by replica id.
type Rooms [paxos.MaxReplicas]price.Footprint

// stored is as much of the label as its format holds. Format 7 has no place for the fast clocks.
func (l Label) stored() Label {
	if l.Format < format.Eight {
		l.Lag.Fast = 0
	}
	return l
}

// Write replaces the folder's label in one step.
func (l Label) Write(folder disk.Folder) error { return l.writeAs(File, folder) }

// DraftFile is the label of a folder that is being founded. While it has that name, nothing in the folder has ever served.
const DraftFile = "label-draft"

// Found has fill write a new folder's other files, and makes them count in one step.
func (l Label) Found(folder disk.Folder, fill func() error) error {
	if err := l.writeAs(DraftFile, folder); err != nil {
		return err
	}
	if err := fill(); err != nil {
		return err
	}
	if err := folder.Rename(DraftFile, File); err != nil {
		return err
	}
	return folder.Sync()
}

func (l Label) writeAs(name string, folder disk.Folder) error {
	l = l.stored()
	var w wire.Writer
	l.Format.Write(&w)
	w.Int(l.ID)
	w.Int(l.Replicas)
	w.Fixed(l.Salt)
	l.Name.Write(&w)
	w.Bool(l.Retired)
	for _, room := range l.Rooms {
		w.Uint(uint64(room.MemoryBytes))
		w.Uint(uint64(room.SnapshotBytes))
	}
	if l.Home != 0 || l.Lag != (clock.Lag{}) || l.Voters != "" {
		w.Fixed(l.Home)
	}
	if l.Lag != (clock.Lag{}) || l.Voters != "" {
		w.Fixed(uint64(l.Lag.By))
		w.Byte(l.Lag.Flags())
	}
	if l.Lag.Fast != 0 || l.Voters != "" {
		w.Byte(l.Lag.Fast)
	}
	if l.Voters != "" {
		w.Bytes([]byte(l.Voters))
		w.Bytes([]byte(l.Address))
	}
	return disk.WriteAtomic(folder, name, w)
}

// Read reads nothing but the format of a label that is in an unsupported one.
func Read(folder disk.Folder, supported format.Range) (Label, error) {
	data, err := disk.ReadChecked(folder, File)
	if err != nil {
		return Label{}, err
	}
	r := wire.NewReader(data)
	f := format.Read(r)
	if err := supported.Check("the folder", f); err != nil {
		return Label{}, fmt.Errorf("%w. The folder has not been touched", err)
	}
	l := Label{f, r.Below(FollowerID + 1), r.Below(paxos.MaxReplicas + 1), r.Fixed(), lineage.Read(r), r.Bool(), Rooms{}, 0, clock.Lag{}, "", ""}
	for id := range l.Rooms {
		l.Rooms[id] = price.Footprint{MemoryBytes: int64(r.Uint()), SnapshotBytes: int64(r.Uint())}
	}
	if len(r.Rest()) > 0 {
		l.Home = r.Fixed()
	}
	if len(r.Rest()) > 0 {
		l.Lag = clock.LagOf(command.Time(r.Fixed()), r.Byte(), 0)
	}
	if len(r.Rest()) > 0 {
		l.Lag.Fast = r.Byte()
	}
	if len(r.Rest()) > 0 {
		l.Voters, l.Address = string(r.Bytes()), string(r.Bytes())
	}
	return l, r.End()
}

// Remove makes a folder count as empty.
func Remove(folder disk.Folder) error {
	if err := folder.Remove(File); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return folder.Sync()
}
