package replica

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/base/wire"
	"github.com/tallyhouse/tallyhouse/internal/replication/clock"
	"github.com/tallyhouse/tallyhouse/internal/replication/follow"
	"github.com/tallyhouse/tallyhouse/internal/replication/lineage"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/checkpoint"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/wal"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
)

const labelFile = "label"

// label says whose folder this is. It is written last when a folder is
// formatted and removed first when one is given up, so a folder without it
// counts as empty, whichever of a replica's other files it holds.
type label struct {
	// format is at least that of everything in the folder. It stays first in every format.
	format       format.Number
	id, replicas int
	// salt makes this folder's log checksums differ from every other's.
	salt uint64
	// name is completed once a founder has applied the first Join, so that the
	// folder still says whose it is if all else in it is damaged.
	name lineage.Name
	// retired means that another process has taken the id over. Starting this
	// one again would take it back, and a supervisor would do so for ever.
	retired bool
	// rooms is what each replica's bounds leave for keys, as last heard. One that is away will
	// need room for all that it misses, however often the others start meanwhile.
	rooms rooms
	// home is the Settings.Home in which the folder was founded or last served, or zero if that is not known.
	home uint64
	// lag keeps a reboot from taking the cluster's time forward to this machine's calendar.
	lag clock.Lag
	// voters is the newest roster that the process at address has heard of, encoded. A voter of the first epoch has neither.
	voters, address string
}

// followerID stands in a label for the id that a follower does not have.
const followerID = paxos.MaxReplicas

// isFor reports whether the folder was formatted for a seat in the first epoch.
func (l label) isFor(first seat) bool {
	id, replicas := first.inLabel()
	return l.id == id && (l.replicas == replicas || id == followerID)
}

func (s seat) inLabel() (id, replicas int) {
	if !s.votes() {
		return followerID, 1
	}
	return s.id, len(s.voters.Members)
}

// roster is zero if the label has none.
func (l label) roster() roster.Roster {
	r, _ := roster.Parse([]byte(l.voters))
	return r
}

// role returns the id and the number of voters that the folder was last known to have.
func (l label) role() (id, replicas int) {
	if r := l.roster(); r.Epoch != 0 {
		return seat{r, r.Find(l.address)}.inLabel()
	}
	return l.id, l.replicas
}

// checkOwner goes by the flags until the voters have changed. From then on a voter is known by its address.
func (l label) checkOwner(first seat, address string) error {
	switch r := l.roster(); {
	case r.Epoch == 0 && !l.isFor(first):
		return fmt.Errorf("the folder belongs to %s, not to %s", owner(l.id, l.replicas), owner(first.inLabel()))
	case r.Epoch != 0 && address != l.address && max(r.Find(address), r.Find(l.address)) != roster.Nobody:
		return fmt.Errorf("the folder belongs to the process at %s, not to one at %s; to move a voter, start a follower there and run 'tallyhouse members set'", l.address, address)
	}
	return nil
}

func owner(id, replicas int) string {
	if id == followerID {
		return "a follower"
	}
	return fmt.Sprintf("replica %d of %d", id, replicas)
}

// rooms is by replica id.
type rooms [paxos.MaxReplicas]quota.Footprint

// stored is as much of the label as its format holds. Format 7 has no place for the fast clocks.
func (l label) stored() label {
	if l.format < format.Eight {
		l.lag.Fast = 0
	}
	return l
}

func (l label) write(folder disk.Folder) error {
	l = l.stored()
	var w wire.Writer
	l.format.Write(&w)
	w.Int(l.id)
	w.Int(l.replicas)
	w.Fixed(l.salt)
	l.name.Write(&w)
	w.Bool(l.retired)
	for _, room := range l.rooms {
		w.Uint(uint64(room.MemoryBytes))
		w.Uint(uint64(room.SnapshotBytes))
	}
	if l.home != 0 || l.lag != (clock.Lag{}) || l.voters != "" {
		w.Fixed(l.home)
	}
	if l.lag != (clock.Lag{}) || l.voters != "" {
		w.Fixed(uint64(l.lag.By))
		w.Byte(l.lag.Flags())
	}
	if l.lag.Fast != 0 || l.voters != "" {
		w.Byte(l.lag.Fast)
	}
	if l.voters != "" {
		w.Bytes([]byte(l.voters))
		w.Bytes([]byte(l.address))
	}
	return disk.WriteAtomic(folder, labelFile, w)
}

// readLabel reads nothing but the format of a label that is in an unsupported one.
func readLabel(folder disk.Folder, supported format.Range) (label, error) {
	data, err := disk.ReadChecked(folder, labelFile)
	if err != nil {
		return label{}, err
	}
	r := wire.NewReader(data)
	f := format.Read(r)
	if err := supported.Check("the folder", f); err != nil {
		return label{}, fmt.Errorf("%w. The folder has not been touched", err)
	}
	l := label{f, r.Below(followerID + 1), r.Below(paxos.MaxReplicas + 1), r.Fixed(), lineage.Read(r), r.Bool(), rooms{}, 0, clock.Lag{}, "", ""}
	for id := range l.rooms {
		l.rooms[id] = quota.Footprint{MemoryBytes: int64(r.Uint()), SnapshotBytes: int64(r.Uint())}
	}
	if len(r.Rest()) > 0 {
		l.home = r.Fixed()
	}
	if len(r.Rest()) > 0 {
		l.lag = clock.LagOf(command.Time(r.Fixed()), r.Byte(), 0)
	}
	if len(r.Rest()) > 0 {
		l.lag.Fast = r.Byte()
	}
	if len(r.Rest()) > 0 {
		l.voters, l.address = string(r.Bytes()), string(r.Bytes())
	}
	return l, r.End()
}

// openLabel reads the label of a folder that a replica is about to use.
func openLabel(s *Settings) (*keptLabel, error) {
	l, err := readLabel(s.Folder, s.Formats)
	switch err = cmp.Or(err, l.checkOwner(s.Handover.first, s.Self.Address)); {
	case err != nil:
		return nil, err
	case l.retired:
		return nil, fmt.Errorf("%w; to run this one instead, stop that one and empty this folder", paxos.ErrSuperseded)
	}
	k := &keptLabel{folder: s.Folder, supported: s.Formats, label: l}
	k.durable.Raise(l.format)
	k.home.Store(l.home)
	return k, nil
}

// keptLabel is the label of a folder that is in use. Any worker may call its methods.
type keptLabel struct {
	folder    disk.Folder
	supported format.Range
	// durable is the format that the disk is known to show.
	durable format.Highest
	// newName and newRooms are what the label has yet to be given.
	newName  atomic.Pointer[lineage.Name]
	newRooms atomic.Pointer[rooms]
	// home is what it has or has yet to be given, and moved tells which.
	home  atomic.Uint64
	moved atomic.Bool

	mu sync.Mutex
	// label is what the disk should say, unless it has been removed.
	label   label
	removed bool
}

// raise returns once the folder is labelled with a format, or a later one.
func (k *keptLabel) raise(f format.Number) error {
	if k.durable.Get() >= f {
		return nil
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.durable.Get() >= f || k.removed {
		return nil
	}
	k.label.format = f
	if err := k.label.write(k.folder); err != nil {
		return err
	}
	k.durable.Raise(f)
	return nil
}

// rename has the next disk work put a name in the label. It does not wait for the disk.
func (k *keptLabel) rename(name lineage.Name) { k.newName.Store(&name) }

// noteRooms is like rename.
func (k *keptLabel) noteRooms(r rooms) { k.newRooms.Store(&r) }

// settleAt is like rename.
func (k *keptLabel) settleAt(home uint64) {
	if k.home.Swap(home) != home {
		k.moved.Store(true)
	}
}

// isAt reports that nothing shows the folder to have come from elsewhere.
func (k *keptLabel) isAt(home uint64) bool { return k.home.Load() == 0 || k.home.Load() == home }

func (k *keptLabel) writeNews() error {
	if k.newName.Load() == nil && k.newRooms.Load() == nil && !k.moved.Load() {
		return nil
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	before := k.label
	if name := k.newName.Swap(nil); name != nil {
		k.label.name = *name
	}
	if rooms := k.newRooms.Swap(nil); rooms != nil {
		k.label.rooms = *rooms
	}
	if k.moved.Swap(false) {
		k.label.home = k.home.Load()
	}
	if k.removed || k.label == before {
		return nil
	}
	return k.label.write(k.folder)
}

// saveLag returns once the label has it.
func (k *keptLabel) saveLag(lag clock.Lag) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.label.lag = lag; k.removed {
		return nil
	}
	return k.label.write(k.folder)
}

// saveVoters is like saveLag.
func (k *keptLabel) saveVoters(r roster.Roster, address string) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	before := k.label
	if k.label.noteVoters(r, address); k.removed || k.label == before {
		return nil
	}
	return k.label.write(k.folder)
}

func (l *label) noteVoters(r roster.Roster, address string) {
	l.format, l.voters, l.address = max(l.format, follow.LeastFormat), string(r.Encode()), address
}

// repair writes the label again if the disk's is not right.
func (k *keptLabel) repair() (damaged bool, err error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if found, err := readLabel(k.folder, k.supported); k.removed || err == nil && found == k.label.stored() {
		return false, nil
	}
	return true, k.label.write(k.folder)
}

// retire keeps any process from starting on the folder again.
func (k *keptLabel) retire() error {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.label.retired = true
	return k.label.write(k.folder)
}

// remove gives the folder up.
func (k *keptLabel) remove() error {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.removed = true
	return removeLabel(k.folder)
}

func removeLabel(folder disk.Folder) error {
	if err := folder.Remove(labelFile); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return folder.Sync()
}

// requireOnlyOurFiles is for a folder without a label. One that holds anything which
// a replica would not have left there is the wrong folder, and not an empty one.
func requireOnlyOurFiles(folder disk.Folder) error {
	names, err := folder.List()
	for _, name := range names {
		small := slices.ContainsFunc([]string{labelFile, evidenceFile, forkFile, standbyFile, deposedFile}, func(file string) bool { return disk.IsChecked(name, file) })
		if !wal.Owns(name) && !checkpoint.Owns(name) && !small {
			return fmt.Errorf("the folder is not a replica's, and is not empty: it holds %q. Check --data and what is mounted there, or move that file away", name)
		}
	}
	return err
}

// holdsALog tells a damaged label from somebody else's file of that name.
func holdsALog(folder disk.Folder) bool {
	names, err := folder.List()
	return err != nil || slices.ContainsFunc(names, wal.Owns)
}

// reformat leaves a folder with an empty log, which counts as untrusted.
func reformat(folder disk.Folder, l label) error {
	if err := erase(folder); err != nil {
		return err
	}
	l.lag = clock.UnknownLag
	return l.write(folder)
}

func erase(folder disk.Folder) error {
	for _, step := range []func(disk.Folder) error{removeLabel, wal.Erase, checkpoint.Erase} {
		if err := step(folder); err != nil {
			return err
		}
	}
	return nil
}

// Found formats an empty folder for one of a cluster's first replicas. f is the format
// of the state that it has been given, or else the oldest that is supported: the first Join decides the cluster's.
func Found(folder disk.Folder, id, replicas int, f format.Number, salt uint64, logFileBytes int64) error {
	return foundAs(label{format: f, id: id, replicas: replicas, salt: salt, name: lineage.Founded(replicas, nil)}, folder, logFileBytes)
}

func foundAs(l label, folder disk.Folder, logFileBytes int64) error {
	log, err := wal.Open(folder, wal.Options{FileBytes: logFileBytes, MaxBytes: 4 * logFileBytes, Salt: l.salt})
	if err != nil {
		return err
	}
	defer log.Close()
	if _, err := log.Replay(0, func(wal.Position, []byte) error { return nil }); err != nil {
		return err
	}
	if err := log.Write(0, paxos.Founding()); err != nil {
		return err
	}
	return l.write(folder)
}

func checkMembership(id, replicas int) error {
	if err := roster.CheckSize(replicas); err != nil {
		return err
	}
	if id < 0 || id >= replicas {
		return fmt.Errorf("the id must be from 0 to %d, not %d", replicas-1, id)
	}
	return nil
}
