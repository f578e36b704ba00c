package label

import (
	"cmp"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/replication/clock"
	"github.com/tallyhouse/tallyhouse/internal/replication/follow"
	"github.com/tallyhouse/tallyhouse/internal/replication/lineage"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk"
)

// Open reads the label of a folder that a replica is about to use. id and replicas are its owner in the first epoch.
func Open(folder disk.Folder, supported format.Range, id, replicas int, address string) (*Kept, error) {
	l, err := Read(folder, supported)
	switch err = cmp.Or(err, l.checkOwner(id, replicas, address)); {
	case err != nil:
		return nil, err
	case l.Retired:
		return nil, fmt.Errorf("%w; to run this one instead, stop that one and empty this folder", paxos.ErrSuperseded)
	}
	k := Keep(folder, supported, l)
	k.durable.Raise(l.Format)
	k.home.Store(l.Home)
	return k, nil
}

// Kept is the label of a folder that is in use. Any worker may call its methods.
type Kept struct {
	folder    disk.Folder
	supported format.Range
	// durable is the format that the disk is known to show.
	durable format.Highest
	// newName and newRooms are what the label has yet to be given.
	newName  atomic.Pointer[lineage.Name]
	newRooms atomic.Pointer[Rooms]
	// home is what it has or has yet to be given, and moved tells which.
	home  atomic.Uint64
	moved atomic.Bool

	mu sync.Mutex
	// label is what the disk should say, unless it has been removed.
	label   Label
	removed bool
}

// Keep takes a label that was read elsewhere. The next Raise writes it to the folder.
func Keep(folder disk.Folder, supported format.Range, l Label) *Kept {
	return &Kept{folder: folder, supported: supported, label: l}
}

// Label returns what the disk should say.
func (k *Kept) Label() Label {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.label
}

// DurableFormat returns the format that the disk is known to show. It never waits for the disk.
func (k *Kept) DurableFormat() format.Number { return k.durable.Get() }

// Raise returns once the folder is labelled with a format, or a later one.
func (k *Kept) Raise(f format.Number) error {
	if k.durable.Get() >= f {
		return nil
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.durable.Get() >= f || k.removed {
		return nil
	}
	k.label.Format = f
	if err := k.label.Write(k.folder); err != nil {
		return err
	}
	k.durable.Raise(f)
	return nil
}

// Rename has the next disk work put a name in the label. It does not wait for the disk.
func (k *Kept) Rename(name lineage.Name) { k.newName.Store(&name) }

// NoteRooms is like rename.
func (k *Kept) NoteRooms(r Rooms) { k.newRooms.Store(&r) }

// SettleAt is like rename.
func (k *Kept) SettleAt(home uint64) {
	if k.home.Swap(home) != home {
		k.moved.Store(true)
	}
}

// IsAt reports that nothing shows the folder to have come from elsewhere.
func (k *Kept) IsAt(home uint64) bool { return k.home.Load() == 0 || k.home.Load() == home }

func (k *Kept) WriteNews() error {
	if k.newName.Load() == nil && k.newRooms.Load() == nil && !k.moved.Load() {
		return nil
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	before := k.label
	if name := k.newName.Swap(nil); name != nil {
		k.label.Name = *name
	}
	if rooms := k.newRooms.Swap(nil); rooms != nil {
		k.label.Rooms = *rooms
	}
	if k.moved.Swap(false) {
		k.label.Home = k.home.Load()
	}
	if k.removed || k.label == before {
		return nil
	}
	return k.label.Write(k.folder)
}

// SaveLag returns once the label has it.
func (k *Kept) SaveLag(lag clock.Lag) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.label.Lag = lag; k.removed {
		return nil
	}
	return k.label.Write(k.folder)
}

// SaveVoters is like saveLag.
func (k *Kept) SaveVoters(r roster.Roster, address string) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	before := k.label
	if k.label.NoteVoters(r, address); k.removed || k.label == before {
		return nil
	}
	return k.label.Write(k.folder)
}

// NoteVoters sets the newest roster, and the address of the process that has heard of it.
func (l *Label) NoteVoters(r roster.Roster, address string) {
	l.Format, l.Voters, l.Address = max(l.Format, follow.LeastFormat), string(r.Encode()), address
}

// Repair writes the label again if the disk's is not right.
func (k *Kept) Repair() (damaged bool, err error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if found, err := Read(k.folder, k.supported); k.removed || err == nil && found == k.label.stored() {
		return false, nil
	}
	return true, k.label.Write(k.folder)
}

// Retire keeps any process from starting on the folder again.
func (k *Kept) Retire() error {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.label.Retired = true
	return k.label.Write(k.folder)
}

// Remove gives the folder up.
func (k *Kept) Remove() error {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.removed = true
	return Remove(k.folder)
}
