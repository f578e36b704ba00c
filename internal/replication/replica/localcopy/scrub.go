package localcopy

import (
	"errors"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/replication/label"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/shared"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/checkpoint"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/wal"
)

// scrubber checks the label and the log, which are read only at a start. Damage
// that waited until then would cost the replica its vote, perhaps just when a power
// cut had made it needed. The checkpoint.Manager sees to the saved state.
type scrubber struct {
	shared *shared.State
	wal    *wal.Log
	// barriers replaces a part of the log that is found to be damaged.
	barriers *Barriers

	dueAt     time.Duration
	scrubbing bool

	// These are for CallRoll.
	store      *checkpoint.Store
	rollCallAt time.Duration
	calling    bool
	// lacking is acted on only at the next call. Whoever deletes files is done by then, and takes none that has just been closed.
	lacking bool
}

var errFileDeleted = errors.New("a file has been deleted from the folder")

// CallRoll has a lone replica look for all its files. One that was deleted ends with the process, and takes
// along whatever has been acknowledged since. So that cannot wait for a scrub: see putBackDeleted.
func (s *scrubber) CallRoll() {
	if s.shared.Protocol.Replicas > 1 || s.shared.Now < s.rollCallAt || s.calling {
		return
	}
	if s.lacking {
		s.shared.Rebuild(errFileDeleted)
		return
	}
	s.rollCallAt, s.calling = s.shared.Now+timeouts.RollCallEvery, true
	s.lookFor(shared.LogWorker, s.wal.LacksFile, func() {
		s.lookFor(shared.StateWorker, func() bool { return s.store.LacksFile() || disk.IsMissing(s.shared.Folder, label.File) }, func() { s.calling = false })
	})
}

func (s *scrubber) lookFor(worker shared.Worker, lacksFile func() bool, allThere func()) {
	var lacks bool
	s.shared.Background(worker, func() error { lacks = lacksFile(); return nil }, func() {
		if lacks {
			s.lacking, s.calling, s.rollCallAt = true, false, s.shared.Now+timeouts.RollCallEvery
		} else {
			allThere()
		}
	})
}

// Scrub begins a round, if one is due.
func (s *scrubber) Scrub() {
	if s.shared.Now < s.dueAt || s.scrubbing {
		return
	}
	s.dueAt, s.scrubbing = s.shared.Now+s.shared.ScrubPeriod, true
	var found wal.Findings
	var lost error
	s.shared.Background(shared.DonorWorker, func() (err error) {
		if found, err = s.wal.Scrub(); errors.Is(err, wal.ErrDamaged) {
			lost, err = err, nil
		}
		return err
	}, func() {
		if lost != nil {
			s.shared.Rebuild(lost)
			return
		}
		if found.SecretRewritten {
			s.repaired("the log's secret")
		}
		if found.DamagedGroup != nil {
			s.barriers.replaceLog(found.DamagedGroup)
		}
		s.scrubLabel()
	})
}

func (s *scrubber) scrubLabel() {
	var damaged bool
	s.shared.Background(shared.StateWorker, func() (err error) {
		damaged, err = s.shared.Label.Repair()
		return err
	}, func() {
		s.scrubbing = false
		if damaged {
			s.repaired("the label")
		}
	})
}

func (s *scrubber) repaired(what string) {
	s.shared.Trace.Print("repaired " + what)
	s.shared.Totals.Manager.Repairs++
	s.shared.Log.Error(what + " was damaged, and has been written again")
}
