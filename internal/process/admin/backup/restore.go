package backup

import (
	"cmp"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/base/keyed"
	"github.com/tallyhouse/tallyhouse/internal/replication/bounds"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/offline"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/checkpoint"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/events"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/store"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

// Restore says where a backup goes. Run for every replica with the same backup, Rewind
// and KeepFormat, it founds a new cluster.
type Restore struct {
	Dir          string
	ID, Replicas int
	// Rewind moves every time in the backup back, after the cluster's clock has jumped forward. A negative one
	// is for a clock that lags. Whatever had a minute to live still has, but for a window that the time is
	// put past. Client sessions are dropped. If it is nil, the lag that the backup records is made up.
	Rewind *time.Duration
	// RepeatPeriods is an operator's word that keys and accounts may get the allowance or the limit of a forgotten period again.
	RepeatPeriods bool
	// KeepFormat leaves the new cluster in the backup's format, so that the release before can still run it.
	// A backup from before format 10 gets that one. Otherwise it gets that of the groups Beside it, or else the newest.
	KeepFormat bool
	// Group chooses one from the backup of a store. Alone takes one group's file without the others.
	Group *int
	Alone bool
	// Beside are new backups of groups that run on, among them all that have been split from this one since its own was taken.
	Beside []string
	// Child, if not nil, is the slots of a group to make from a backup that was taken before it was split off. Its parent is Beside.
	Child slot.Set
	// WholeStore is an operator's word that no other group runs on.
	WholeStore bool

	// replaces is what the folder holds, if that is a follower's which is being promoted.
	replaces *offline.Promotion
}

// From formats the folder with the state in a backup, which it holds in memory meanwhile.
// The summary has the format that the new cluster is in, and the digest of the state that it begins with.
func (r Restore) From(backup io.Reader, progress Progress) (Summary, error) {
	b, err := open(backup)
	if err != nil {
		return Summary{}, err
	}
	by := -b.lag.by
	if r.Rewind != nil {
		by = *r.Rewind
	}
	defer collectEagerly()()
	var s, ownPlans restored
	cut, summary, err := b.read(progress, func(e *entry.Entry, _ bool) error {
		switch {
		case r.Child != nil && e.Kind == record.KindEvents: // the parent goes on showing them
		case len(r.Beside) > 0 && isPlan(e):
			ownPlans.add(e)
		default:
			s.add(e)
		}
		return nil
	})
	if err == nil && r.Rewind == nil {
		err = b.lag.confirm(summary.Taken, time.Now())
	}
	if err == nil && !r.Alone {
		err = requireWhole(restoreAll, summary.Group)
	}
	if err == nil {
		err = r.requireWordOnOthers(summary)
	}
	if err != nil {
		return summary, err
	}
	cover, err := paxos.ParseCover(cut.Cover)
	if err != nil {
		return summary, fmt.Errorf("the backup's cover: %w", err)
	}
	if cover.Base != cut.ID || cut.ID == 0 {
		return summary, fmt.Errorf("the backup is of checkpoint %d, and its cover of %d: %w", cut.ID, cover.Base, checkpoint.ErrDamaged)
	}
	if r.replaces != nil {
		if err := r.replaces.Accept(cover); err != nil {
			return summary, err
		}
	}
	origin := fmt.Appendf(nil, "%x %v %d", cut.Cover, summary.Digest, by)
	if by > 0 {
		origin = append(origin, " rewound"...) // version 0.4 rewinds to another state, so its folder is of another cluster
	}
	if s.former = cover.Format < format.FirstKeyed; s.former {
		cover = cover.Rekeyed(s.hash(cut.Clock))
	}
	taken := cover.Format
	least, err := r.leastFormat(taken)
	if err != nil {
		return summary, err
	}
	if cover.Format < least {
		cover.Format = least
		origin = fmt.Append(origin, " ", cover.Format) // a folder that kept the format is of another cluster
	}
	ownership, err := slot.ParseOwnership(cover.Identity.Ownership)
	if err != nil {
		return summary, err
	}
	neverSplit := !ownership.IsGroup()
	if r.Child != nil {
		if ownership, err = r.childOf(ownership, cover); err != nil {
			return summary, err
		}
		s.addGapInFeed()
	}
	former, mayBeOld := ownership.WithChildAsFormer(cover.Identity.Cluster), ownership.MayHaveOldChild(taken)
	ownership = ownership.Restored()
	if former != nil {
		ownership.Former = former
	}
	if len(r.Beside) > 0 {
		if neverSplit { // a deletion before a first split leaves no record
			ownPlans = restored{}
		}
		if ownership, err = r.slotsBeside(ownership, cover); err != nil {
			return summary, err
		}
		plans, err := plansBeside(r.Beside[0], ownPlans)
		if err != nil {
			return summary, fmt.Errorf("--beside %s: %w", r.Beside[0], err)
		}
		s.blocks, s.lastWrite = append(s.blocks, plans.blocks...), max(s.lastWrite, plans.lastWrite)
		origin, summary.Group = slices.Concat(origin, []byte(ownership.Encode()), plans.hash(0)), replica.DescribeGroup(ownership)
	}
	if ownership != nil && mayBeOld && cover.Format >= format.Ten {
		ownership.Former = nil // such a child may have gone anywhere, so its first addresses must not pass for a way to stop it
	}
	summary.Format, cover.Identity.Ownership = cover.Format, ownership.Encode()
	cut.Cover, cut.Checkpoint = cover.Refounded().Encode(), true
	shift := entry.Shift{By: command.Time(-by), Clock: cut.Clock, LastWrite: max(cut.Clock, s.lastWrite), KeepsVersions: ownership != nil}
	shift.GainsLead = shift.KeepsVersions && by > 0 && cover.Format >= format.Eleven
	if cut.Clock -= command.Time(by); cut.Clock < 0 || cut.Clock > command.LatestStamp || by%time.Millisecond != 0 {
		return summary, fmt.Errorf("cannot rewind a backup of %s by %v: give whole milliseconds, and no more than leads to 1970, or forward to 2160",
			summary.Taken.Format(time.RFC3339), by)
	}
	if by > 0 && !r.RepeatPeriods {
		if err := s.requirePeriods(rewind{shift.Clock, cut.Clock}); err != nil {
			return summary, err
		}
	}
	chunks, err := s.chunks(cover.Identity.Secrets, shift, &cut)
	if err != nil {
		return summary, err
	}
	found := offline.Restore
	if r.replaces != nil {
		found = r.replaces.Found
	}
	err = found(r.Dir, r.ID, r.Replicas, cover.Format, origin, func(store *checkpoint.Store) error {
		if err := store.Restore(cut, func(chunk int) []byte { return chunks[chunk] }); err != nil {
			return err
		}
		summary.Digest = fmt.Sprintf("%016x", store.View().Merged.Digest)
		return nil
	})
	return summary, err
}

// firstGeneration is older than any that a machine would give a set of holds.
const firstGeneration = 1

// restored gathers a backup's entries.
type restored struct {
	blocks [][]byte
	// former means that they are of format 5 or less.
	former bool
	// lastWrite is the latest Time of any.
	lastWrite command.Time
	// format1Holds are by key. Their counters have yet to be told of them.
	format1Holds map[string][]entry.Entry
}

func (s *restored) add(e *entry.Entry) {
	const blockBytes, lastEntryBytes = 1 << 20, 64 << 10
	s.lastWrite = max(s.lastWrite, e.Time)
	if e.Kind == record.KindHold && e.Generation == 0 {
		if s.format1Holds == nil {
			s.format1Holds = map[string][]entry.Entry{}
		}
		s.format1Holds[string(e.Key)] = append(s.format1Holds[string(e.Key)], entry.Entry{Deadline: e.Deadline, Amount: e.Amount})
	}
	if e.Kind == record.KindHold {
		e.Generation = cmp.Or(e.Generation, firstGeneration)
	}
	if len(s.blocks) == 0 || len(s.blocks[len(s.blocks)-1]) >= blockBytes {
		s.blocks = append(s.blocks, make([]byte, 0, blockBytes+lastEntryBytes))
	}
	s.blocks[len(s.blocks)-1] = e.Append(s.blocks[len(s.blocks)-1])
}

// addGapInFeed begins a feed that has no entries yet by saying that events are missing.
func (s *restored) addGapInFeed() {
	feed := events.NewFeed(bounds.FeedBytes)
	feed.Forget(func(_, _ []byte) {}, true)
	feed.SaveLoose(func(name, value []byte) { s.add(&entry.Entry{Kind: record.KindEvents, Key: name, Data: value}) })
}

// hash cannot be worked out by anybody who lacks one entry. It does not depend on their order,
// which differs between two replicas' backups of one checkpoint.
func (s *restored) hash(clock command.Time) []byte {
	var all [sha256.Size]byte
	for _, entries := range s.blocks {
		for len(entries) > 0 {
			_, _, rest := entry.Cut(entries)
			one := sha256.Sum256(entries[:len(entries)-len(rest)])
			subtle.XORBytes(all[:], all[:], one[:])
			entries = rest
		}
	}
	return binary.LittleEndian.AppendUint64(all[:], uint64(clock))
}

// chunks moves the entries in time, and sorts them into the chunks that a machine with those secrets expects them in.
// It gives the cut their size, and that machine's Digester.
func (s *restored) chunks(secrets keyed.Secrets, shift entry.Shift, cut *checkpoint.Cut) (chunks [][]byte, err error) {
	config := quota.Config{Chunks: bounds.Chunks}
	machine := quota.NewMachine(config)
	defer machine.Close()
	machine.SetSecrets(secrets)
	chunks = make([][]byte, config.SavedChunks())
	place := func(e *entry.Entry) {
		chunk := machine.ChunkOf(e)
		chunks[chunk] = e.Append(chunks[chunk])
	}
	var lead uint64
	for i := 0; i < len(s.blocks) && err == nil; i++ {
		err = entry.Read(s.blocks[i], func(e *entry.Entry) error {
			if shift.GainsLead && e.IsLead() {
				lead = e.Fingerprint
				return nil
			}
			s.attachFormat1Holds(e)
			if s.former {
				e.MarkFormer()
			}
			if shift.By != 0 {
				kept, err := shift.Apply(e)
				if !kept {
					return err
				}
			}
			place(e)
			return nil
		})
		s.blocks[i] = nil
	}
	if shift.GainsLead {
		place(shift.Lead(lead))
	}
	var size store.SavedBytes
	for chunk := range config.Chunks {
		size.Owners, size.Dependents = size.Owners+int64(len(chunks[chunk])), size.Dependents+int64(len(chunks[config.Chunks+chunk]))
	}
	cut.Size, cut.Digester = size, machine.Digester()
	return chunks, err
}

func (s *restored) attachFormat1Holds(e *entry.Entry) {
	if e.Kind != record.KindCounter {
		return
	}
	for _, hold := range s.format1Holds[string(e.Key)] {
		if hold.Deadline > e.Time { // otherwise it has come back already
			e.Generation, e.Deadline, e.Balance = firstGeneration, max(e.Deadline, hold.Deadline), e.Balance.Plus(hold.Amount)
		}
	}
}
