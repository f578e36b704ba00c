package offline

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/replication/label"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/datadir"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/checkpoint"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/wal"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

// Promotion is what a stopped follower's folder holds, and would give up to become a founder's.
type Promotion struct {
	// Standby has the Base that the log has reached, which may be far beyond the one that was recorded.
	datadir.Standby
	// Damage is why the folder may hold more than Readable, which is the base that a salvage can reach.
	Damage   error
	Readable uint64

	// label is zero if it is damaged, or if there is none, as after a promotion that was interrupted.
	label label.Label
}

// ReadPromotion writes nothing.
func ReadPromotion(dir string) (p Promotion, err error) {
	folder, err := disk.OpenReadOnly(dir)
	if err != nil {
		return p, err
	}
	defer folder.Close()
	if err := p.readRecords(folder); err != nil {
		return p, err
	}
	p.Readable, err = baseIn(folder)
	p.Base = max(p.Base, p.Readable)
	if !errors.Is(err, disk.ErrDamaged) {
		return p, err
	}
	if halfErased := p.Promoted && p.label.Salt == 0; !halfErased {
		p.Damage = errors.Join(p.Damage, err)
	}
	return p, nil
}

// readRecords lets the label and the Standby stand in for each other, since both name the cluster and its voters.
func (p *Promotion) readRecords(folder disk.Folder) (err error) {
	if p.label, err = followersLabel(folder); errors.Is(err, disk.ErrDamaged) {
		p.label, p.Damage = label.Label{}, err
	} else if err != nil {
		return err
	}
	switch p.Standby, err = datadir.ReadStandby(folder); {
	case errors.Is(err, fs.ErrNotExist):
		return errors.New("no follower has ever been level with its cluster in this folder: use 'restore' on an empty one")
	case !errors.Is(err, disk.ErrDamaged):
		return err
	case p.label.Roster().Members == nil:
		return fmt.Errorf("%w, and no label says whom to fence: promote another follower, or stop the old cluster for good and use 'restore' on an empty folder", err)
	}
	p.Standby, p.Damage = datadir.Standby{Name: p.label.Name, Voters: p.label.Roster().Addresses()}, err
	return nil
}

func followersLabel(folder disk.Folder) (label.Label, error) {
	l, err := label.Read(folder, format.Supported)
	if errors.Is(err, fs.ErrNotExist) {
		return label.Label{}, nil
	}
	if id, replicas := l.Role(); err == nil && id != label.FollowerID {
		err = fmt.Errorf("the folder belongs to %s, and only a follower can be promoted", label.OwnerName(id, replicas))
	}
	return l, err
}

// baseIn is zero for a folder with no whole copy. At damage it returns what comes before.
func baseIn(folder disk.Folder) (base uint64, err error) {
	if names, err := folder.List(); !slices.ContainsFunc(names, checkpoint.Owns) {
		return 0, err
	}
	err = withStore(folder, func(saved *checkpoint.Store) error {
		v := saved.View()
		if v.Hollow {
			return nil
		}
		base = v.Head.ID
		return wal.Peek(folder, v.LogStart, func(group []byte) { base = max(base, paxos.LastChosen(group)) })
	})
	return base, err
}

// Accept keeps a follower's copy from being given up for one that is worth less. It is given the cover of the
// state that would replace it, and learns from that whom to fence, since the follower's record may be older.
func (p *Promotion) Accept(cover paxos.Cover) error {
	outdated := cover.Base > p.Furthest
	if p.label.Name.Foreign(p.Name) {
		p.Name, outdated = p.label.Name, true
	}
	if o, _ := slot.ParseOwnership(cover.Identity.Ownership); o != nil && p.Name.OfChild(o.Born).Cluster == cover.Identity.Cluster && p.isAmong(cover.Roster) {
		p.Name, outdated = p.Name.OfChild(o.Born), true // a split has just made it a founder, and the parent lives on
	}
	switch {
	case cover.Identity.Cluster != p.Name.Cluster:
		return fmt.Errorf("it is of cluster %016x, and this follower's is %v; nothing has been changed", cover.Identity.Cluster, p.Name)
	case cover.Base < p.Base:
		return fmt.Errorf("it ends at base %d, and this follower has reached %d: salvage this one instead, or 'restore' the file to an empty folder; nothing has been changed", cover.Base, p.Base)
	case outdated && cover.Roster.Epoch > 0:
		p.Voters = cover.Roster.Addresses()
	}
	return nil
}

func (p *Promotion) isAmong(voters roster.Roster) bool {
	return p.label.Salt != 0 && slices.ContainsFunc(voters.Members, func(m roster.Member) bool { return m.Has(p.label.Salt) })
}

// Found is Restore for that folder, with a state that has been accepted. The replica
// that then runs there deposes the cluster that was followed.
func (p *Promotion) Found(dir string, id, replicas int, f format.Number, origin []byte, fill func(*checkpoint.Store) error) error {
	return found(dir, id, replicas, f, origin, p.vacate, restoring(fill))
}

// vacate writes the record first, so that a second try can tell a half-erased folder from a damaged one.
func (p *Promotion) vacate(_ string, folder disk.Folder) error {
	if _, err := followersLabel(folder); err != nil && (p.Damage == nil || !errors.Is(err, disk.ErrDamaged)) {
		return err
	}
	p.Promoted = true
	if err := p.Write(folder); err != nil {
		return err
	}
	if err := datadir.Erase(folder); err != nil {
		return err
	}
	return disk.RemoveAll(folder, func(name string) bool { return disk.IsChecked(name, datadir.ForkFile) })
}
