//go:build !race

package agreement

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/lab/agreement/player"
	"github.com/tallyhouse/tallyhouse/internal/state/claim"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
	"github.com/tallyhouse/tallyhouse/internal/state/tenant"
)

// replica has another order than the original, other jobs and lanes, another sweeper and a disk.
type replica struct {
	*quota.Machine
	w       *world
	inForce settings

	disk player.Saved
	// cut is where the disk stands, and redo is all that has happened since.
	cut         entry.Moment
	cutSettings settings
	redo        []func(*quota.Machine)
	// scrubbed is the scrub's copy of its memory, which waits for a cut.
	scrubbed player.Saved
	// gap is how far its sum of writes was from the original's, if that is known.
	gap      uint64
	knowsGap bool
}

func newReplica(w *world) *replica {
	r := &replica{w: w, inForce: w.inForce, cutSettings: w.inForce, disk: player.NewSaved(w.config.SavedChunks())}
	r.Machine = r.newMachine()
	return r
}

// newMachine may find itself full, and its tenants beyond their shares. That must change nothing but its sweeping.
func (r *replica) newMachine() *quota.Machine {
	config := r.w.config
	config.MaxSnapshotBytes = among[int64](r.w, 0, 1<<10, 8<<10)
	if r.w.crew != nil {
		r.w.crew.Equip(&config)
	}
	m := r.w.newMachine(config, r.cutSettings)
	if r.w.IntN(2) == 0 {
		tenants, err := tenant.NewSet([]tenant.Tenant{
			{Name: "a", Prefixes: []string{"a:"}, ShareBytes: 300},
			{Name: "b", Prefixes: []string{"b:", "x"}, ShareBytes: 300},
		})
		if err != nil {
			panic(err)
		}
		m.SetTenants(tenants)
	}
	return m
}

// follow applies commands in jobs of several, and may do something else between those.
func (r *replica) follow(order []logged) (err error) {
	for w := r.w; len(order) > 0 && err == nil; {
		job := order[:1+w.IntN(min(len(order), among(w, 1, 4, 40)))]
		var batches []quota.Batch
		for _, l := range job {
			batches = append(batches, quota.Batch{Commands: []command.Command{l.command}, Timing: l.timing})
		}
		unanswered := slices.Clone(batches)
		for i, l := range job {
			if w.IntN(4) > 0 { // only a command's proposer asks for its reply
				batches[i].Reply = func(_ int, got command.Reply) { err = cmp.Or(err, l.check(got)) }
			}
		}
		r.Applier.ApplyBatches(batches)
		order, r.redo = order[len(job):], append(r.redo, func(m *quota.Machine) { m.Applier.ApplyBatches(unanswered) })
		if err == nil {
			err = r.idle()
		}
	}
	return err
}

func (l logged) check(got command.Reply) error {
	if !bytes.Equal(got, l.want) {
		return fmt.Errorf("a reply differs: %v gives %v, and at the original %v", claim.Bare(l.command), got, l.want)
	}
	return nil
}

func (r *replica) idle() error {
	switch r.w.IntN(24) {
	case 0, 1, 2, 3:
		r.Sweep()
	case 4, 5, 6:
		r.SweepAll()
	case 7:
		return r.save()
	case 8:
		return r.restart()
	case 9, 10:
		r.scrubbed = player.MemoryOf(r.Machine, len(r.disk))
	}
	return nil
}

// save cuts, and ends a scrub if one has begun.
func (r *replica) save() error {
	delta, scrubbed := player.TakeDelta(r.Machine, len(r.disk)), r.scrubbed
	r.disk.Overlay(delta)
	r.cut, r.cutSettings, r.redo, r.scrubbed = r.Moment(), r.inForce, nil, nil
	if scrubbed == nil {
		return nil
	}
	scrubbed.Overlay(delta)
	filter := entry.FilterForChunks(r.cut)
	if !slices.EqualFunc(scrubbed.Read(filter), r.disk.Read(filter), entry.Agree) {
		return player.Compare("what the scrub has copied", scrubbed.Filtered(filter), r.disk.Filtered(filter))
	}
	return nil
}

func (r *replica) restart() error {
	r.Close()
	r.Machine, r.knowsGap, r.scrubbed = r.newMachine(), false, nil
	r.Resume(r.cut)
	var err error
	for chunk, entries := range r.disk.Read(entry.FilterForChunks(r.cut)) {
		err = cmp.Or(err, r.Load(chunk, entries))
	}
	if err = cmp.Or(err, r.Loaded()); err != nil {
		return fmt.Errorf("its saved state does not load: %w", err)
	}
	r.SetOwnership(r.cutSettings.ownership)
	for _, step := range r.redo {
		step(r.Machine)
	}
	return nil
}

// pass ends an era, and compares all that can be compared.
func (r *replica) pass(b barrier, want player.Saved) error {
	b.pass(r.Machine)
	r.inForce, r.redo = b.settings, append(r.redo, b.pass)
	gap := r.Summary().Writes.Sum - r.w.original.Summary().Writes.Sum
	if r.knowsGap && gap != r.gap {
		return errors.New("the sum of writes differs")
	}
	r.gap, r.knowsGap = gap, true
	if err := r.compareMemory("the memory", want); err != nil || r.w.IntN(2) == 0 {
		return err
	}
	if err := r.save(); err != nil {
		return err
	}
	checkpoint := r.disk.Filtered(entry.FilterForState(r.cut))
	if r.w.IntN(3) == 0 {
		r.disk = checkpoint
	}
	return player.Compare("the checkpoint", checkpoint, want)
}

// catchUp replaces the eras that it has missed with the original's changes.
func (r *replica) catchUp(want player.Saved) error {
	to := r.w.original.Moment()
	changes := player.TakeDelta(r.w.original, len(r.disk)).Read(entry.FilterForChanges(to))
	if err := r.Update(to, func(chunk int) ([]byte, error) { return changes[chunk], nil }, func(*quota.Machine) error { return nil }); err != nil {
		return fmt.Errorf("its update fails: %w", err)
	}
	r.disk, r.cut, r.cutSettings, r.redo, r.knowsGap, r.scrubbed = want, to, r.inForce, nil, false, nil
	return r.compareMemory("the updated memory", want)
}

// compareMemory also reads the balances, since no entry says what a counter has on hold.
func (r *replica) compareMemory(what string, want player.Saved) error {
	if err := player.Compare(what, player.MemoryOf(r.Machine, len(r.disk)).Filtered(entry.FilterForState(r.Moment())), want); err != nil {
		return err
	}
	if got, want := r.w.balancesOn(r.Machine), r.w.balancesOn(r.w.original); !slices.Equal(got, want) {
		return fmt.Errorf("the balances in %s differ: they are %v, and at the original %v", what, got, want)
	}
	return nil
}

func (w *world) balancesOn(m *quota.Machine) (balances []string) {
	var reads []command.Command
	for _, key := range w.keys {
		reads = append(reads, command.Op{Kind: command.KindGet, Key: key}.Append(nil))
	}
	m.Apply(reads, m.Clock(), func(_ int, r command.Reply) { balances = append(balances, r.String()) })
	return balances
}
