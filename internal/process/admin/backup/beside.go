package backup

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

// A group's backup cannot tell which slots the group has given away since, or which plans have changed.
// Only the groups that run on know that, so a restore takes both from new backups of theirs.

// requireWordOnOthers leaves a promoted follower alone, which says for itself how much it lacks.
func (r Restore) requireWordOnOthers(s Summary) error {
	switch {
	case r.WholeStore && len(r.Beside) > 0:
		return errors.New("--whole-store says that no other group runs on, and --beside names one")
	case s.Group == nil || r.replaces != nil || r.WholeStore || len(r.Beside) > 0:
		return nil
	}
	return errors.New("this group may have been split, and plans may have changed, since its backup was taken. " +
		"Save the groups that have been split from it since, or else any other that runs, with 'backup FILE --alone', and name those files in --beside. " +
		"If no other group runs on, give --whole-store")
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
	case other.Format > cover.Format:
		return nil, fmt.Errorf("that group is in format %d, so leave out --keep-format", other.Format)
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
