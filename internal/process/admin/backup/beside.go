package backup

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

// A group's backup cannot tell which slots the group has given away since, or which plans have changed.
// Only the groups that run on know that, so a restore takes both from new backups of theirs.

// requireWordOnOthers is also for a cluster that was no group, whose backup looks the same whether or not a first split has followed.
func (r Restore) requireWordOnOthers(s Summary) error {
	switch {
	case r.WholeStore && len(r.Beside) > 0:
		return errors.New("--whole-store says that no other group runs on, and --beside names one")
	case r.WholeStore || len(r.Beside) > 0:
		return nil
	case s.Group == nil:
		return errors.New("a backup cannot tell whether its cluster has been split since, and two groups with the same keys would grant the same money twice. " +
			"If it has never been split, or no other group runs on, give --whole-store. " +
			"Otherwise save the groups that have been split from it with 'backup FILE --alone', and name those files in --beside")
	}
	return errors.New("this group may have been split, and plans may have changed, since its backup was taken. " +
		"Save the groups that have been split from it since, or else any other that runs, with 'backup FILE --alone', and name those files in --beside. " +
		"If no other group runs on, give --whole-store")
}

// leastFormat is the one that a backup of an older format is raised to. A store is activated as a whole, so a group goes no further than those that run on.
func (r Restore) leastFormat(taken format.Number) (format.Number, error) {
	served := format.Supported.Served
	if len(r.Beside) == 0 && r.KeepFormat {
		return served, nil
	} else if len(r.Beside) == 0 {
		return format.Supported.Newest, nil
	}
	var theirs format.Number
	for _, path := range r.Beside {
		other, err := coverIn(path)
		if err != nil {
			return 0, fmt.Errorf("--beside %s: %w", path, err)
		}
		theirs = max(theirs, other.Format)
	}
	switch {
	case max(taken, theirs) < served:
		return 0, fmt.Errorf("the groups in --beside are in format %d, and this release founds none below %d: restore with the release that they run", theirs, served)
	case r.KeepFormat && theirs > max(taken, served):
		return 0, fmt.Errorf("a group in --beside is in format %d, so leave out --keep-format", theirs)
	}
	return theirs, format.Supported.Check("a file in --beside", theirs)
}

// childOf returns the ownership of the Child, as it was when its parent released it.
func (r Restore) childOf(taken *slot.Ownership, cover paxos.Cover) (*slot.Ownership, error) {
	for _, path := range r.Beside {
		other, err := coverIn(path)
		if err != nil {
			return nil, fmt.Errorf("--beside %s: %w", path, err)
		}
		parent, err := slot.ParseOwnership(other.Identity.Ownership)
		if err != nil {
			return nil, fmt.Errorf("--beside %s: %w", path, err)
		}
		switch child := parent.ReleasedChild(r.Child); {
		case child == nil:
		case other.Identity.Secrets.Entries != cover.Identity.Secrets.Entries:
			return nil, fmt.Errorf("--beside %s: that group does not stem from this backup's cluster", path)
		case !taken.Precedes(child):
			return nil, fmt.Errorf("this backup is not from before slots %s were split off, or lacks some of them", r.Child)
		default:
			return child, nil
		}
	}
	return nil, fmt.Errorf("no group in --beside has given away exactly the slots %s in a split that has ended: name a new backup of the parent there", r.Child)
}

// slotsBeside returns what is left to a group that is restored with a cover.
func (r Restore) slotsBeside(ownership *slot.Ownership, cover paxos.Cover) (_ *slot.Ownership, err error) {
	for _, path := range r.Beside {
		if ownership, err = giveWayTo(path, ownership, cover); err != nil {
			return nil, fmt.Errorf("--beside %s: %w", path, err)
		}
	}
	return ownership, nil
}

func giveWayTo(path string, ours *slot.Ownership, cover paxos.Cover) (*slot.Ownership, error) {
	other, err := coverIn(path)
	if err != nil {
		return nil, err
	}
	theirs, err := slot.ParseOwnership(other.Identity.Ownership)
	if err != nil {
		return nil, err
	}
	left, err := ours.Beside(theirs)
	switch {
	case err != nil:
		return nil, err
	case left != ours && other.Identity.Secrets.Entries != cover.Identity.Secrets.Entries: // which, unlike a name, outlasts a restore
		return nil, errors.New("that group was split from another cluster")
	}
	isKnown := func(f slot.Former) bool { return f.Cluster == other.Identity.Cluster }
	if left != ours && left.Splitting() && left.Leaving().Born == theirs.Born && other.Roster.Members != nil && !slices.ContainsFunc(left.Former, isKnown) {
		left.Former = append(slices.Clip(left.Former), slot.Former{Cluster: other.Identity.Cluster, Members: string(other.Roster.Encode())})
	}
	return left, nil
}

func isPlan(e *entry.Entry) bool {
	_, ok := command.PlanOf(e.Key)
	return ok && e.Kind == record.KindOnce
}

// plansBeside returns the plans in a file, but for those of which the restored group has a later version. The other group may have missed a change too.
func plansBeside(path string, own restored) (plans restored, err error) {
	file, err := os.Open(path)
	if err != nil {
		return plans, err
	}
	defer file.Close()
	b, err := open(file)
	if err != nil {
		return plans, err
	}
	entries, versions := map[string][]byte{}, map[string]uint64{}
	take := func(e *entry.Entry) { entries[string(e.Key)], versions[string(e.Key)] = e.Append(nil), e.Fingerprint }
	_, _, err = b.read(func(int, int) {}, func(e *entry.Entry, _ bool) error {
		if isPlan(e) {
			take(e)
		}
		return nil
	})
	for _, block := range own.blocks {
		err = errors.Join(err, entry.Read(block, func(e *entry.Entry) error {
			if e.Fingerprint > versions[string(e.Key)] {
				take(e)
			}
			return nil
		}))
	}
	for _, name := range slices.Sorted(maps.Keys(entries)) {
		err = errors.Join(err, entry.Read(entries[name], func(e *entry.Entry) error {
			plans.add(e)
			return nil
		}))
	}
	return plans, err
}
