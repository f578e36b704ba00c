package checkpoint

import (
	"cmp"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/base/tracelog"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
)

// ErrBeyondRepair means that the saved state is damaged, and cannot be written again from memory.
var ErrBeyondRepair = errors.New("the saved state is damaged beyond repair")

// Config is what a Manager works with.
type Config struct {
	// ChangesBytes is the memory for changes that are not saved yet. Commands
	// stop being applied there.
	ChangesBytes int64
	// DeltaLogBytes is the most log between two cuts.
	DeltaLogBytes int64
	// CheckpointBytes is the log between two checkpoints. Zero means twice
	// the state, so that merging costs the same for each command however many keys
	// there are, but at least LeastCheckpointBytes.
	CheckpointBytes, LeastCheckpointBytes int64
	// BytesPerSecond is the least pace of the work. It goes faster only to keep up with the traffic.
	BytesPerSecond int64
	// ScrubPeriod is how long the scrub takes to go round.
	ScrubPeriod time.Duration

	// Seat, unless it is nil, has the replica take turns with others.
	Seat func() Seat
	// OnlyCopy, unless it is nil, reports that nobody else has the state, so that memory must not be given up.
	OnlyCopy func() bool

	// Go runs work on another goroutine, and then done on the loop. An error
	// from work must end the replica. Work that is not urgent is on schedule, and
	// can wait for an idle core.
	Go func(urgent bool, work func() error, done func())
	// Saved is called when the store has a new head, or a merge has ended.
	Saved  func(*View)
	Trace  tracelog.Log
	Log    *slog.Logger
	Totals *Totals
}

// Totals counts what a replica's Managers have done between them.
type Totals struct {
	Deltas, Merges, Repairs uint64
	// PeakChangesBytes is the most memory that unsaved changes have taken.
	PeakChangesBytes int64
}

// LogState is how far the replica's log is written, and how far it is durable.
type LogState struct {
	End, Durable uint64
	// LastSync is how long the latest group took to become durable.
	LastSync time.Duration
}

// Machine is a state machine that runs on another goroutine.
type Machine interface {
	// Do runs work there, after the commands that it has been given so far and before
	// any that follow. Then it calls done, unless that is nil, on the loop.
	Do(work func(*quota.Machine), done func())
	// ChangedBytes was the size of its changes lately, and no earlier than the last done.
	ChangedBytes() int64
}

// Manager saves a machine's changes in a store. It belongs to the replica's loop,
// which asks it several questions in each turn. So it only does arithmetic, on the sums that a View comes with.
type Manager struct {
	Config
	store   *Store
	machine Machine
	now     time.Duration
	clock   ownClock
	log     LogState
	// loggedAt is when the log last grew.
	loggedAt time.Duration

	// waiting holds the cuts that are not saved yet, oldest first.
	waiting      []*waitingDelta
	waitingBytes int64
	// The last cut, and where the log ended at it and at the last checkpoint.
	lastCut                uint64
	cutAtLog, mergeFromLog uint64

	inflow inflow
	stride stride

	merge     *merge
	mergePace pace
	reread    reread
	// awaited is a cut that somebody waits to see merged.
	awaited uint64
	// The last cut was at cutAt. Until freshUntil, a peer is fetching the state.
	cutAt, freshUntil time.Duration
	// digests are those of the chunks, from the last merge.
	digests []uint64
	scrub   scrub

	// busy means that the worker has a step, and with it what follows.
	busy   bool
	reader *Reader
	listed places

	trouble error
}

type waitingDelta struct {
	delta
	hurried bool
	pace    pace
	// span is the part of the usual time between two cuts that its schedule is made for.
	span float64
	// taken means that the machine has reached the cut, and given up its changes.
	taken bool
}

// reread is a merge's wait at a chunk that it cannot read, while memory holds the only other copy. To pass the
// chunk destroys it on the disk until the repair is done, so the read gets time to succeed first.
type reread struct{ failedAt, nextAt time.Duration }

const rereadEvery, rereadFor = time.Second, 30 * time.Second

// pace is where things stood when a delta or a merge began. Its schedule is measured from there.
type pace struct {
	at           ownClock
	log          uint64
	inflowBytes  int64
	deltas       int
	writtenBytes int64
	// Its last step began at this time by the replica's own clock, with so many bytes done.
	steppedAt        time.Duration
	steppedFromBytes int64
}

// inflow counts the deltas that have been written.
type inflow struct {
	bytes int64
	// The last one ended at this position of the log, and took so many bytes for each of the log's.
	log        uint64
	perLogByte float64
}

func (f *inflow) add(d *waitingDelta) {
	f.perLogByte = float64(d.writer.rawBytes()) / float64(max(int64(d.pace.log-f.log), 1))
	f.bytes, f.log = f.bytes+d.writer.roomBytes(), d.pace.log
}

// inflowBytes includes a guess at the deltas to come. So it rises evenly, and a
// merge that follows it does not rush after each delta and then stand still.
func (k *Manager) inflowBytes() int64 {
	guess := int64(k.inflow.perLogByte * float64(k.sinceLog(k.inflow.log)))
	return k.inflow.bytes + min(guess, k.machine.ChangedBytes()+k.waitingBytes)
}

// NewManager returns a Manager for a machine that is in the state of the store's head.
func NewManager(config Config, store *Store, machine Machine, now time.Duration) *Manager {
	v := store.View()
	k := &Manager{Config: config, store: store, machine: machine, now: now, clock: ownClock{now: now, real: now}, reader: store.NewReader(), listed: make(places, store.Chunks)}
	k.lastCut, k.cutAtLog, k.mergeFromLog, k.inflow.log = v.Head.ID, v.LogStart, v.LogStart, v.LogStart
	// Loading has just read everything.
	k.scrub = scrub{dueAt: now + k.ScrubPeriod/16, endedAt: now}
	return k
}

// Need is a reason to save.
type Need int

// Each Need includes those before it.
const (
	NeedNothing Need = iota
	NeedDelta
	NeedCheckpoint
)

// Due is what all replicas should do at the next barrier, by this one's measure.
func (k *Manager) Due() Need {
	v := k.store.View()
	logged := max(k.sinceLog(k.mergeFromLog), v.deltaBytes)
	large := logged >= k.CheckpointEvery() && (v.deltas > 0 || k.machine.ChangedBytes() > 0)
	switch {
	case len(k.waiting) > 0:
		return NeedNothing
	case !k.merging() && (large || k.pressure() >= checkpointPressure || v.deltas >= k.store.maxDeltas() || k.store.tooMuchToFold(v.fullestChunkBytes)):
		return NeedCheckpoint
	case k.spanSince(k.cutAtLog) >= k.spanBetweenCuts():
		return NeedDelta
	}
	return NeedNothing
}

// spanSince is how much of the usual traffic between two cuts has come since the last, at which the log ended at logEnd.
func (k *Manager) spanSince(logEnd uint64) float64 {
	return max(float64(k.machine.ChangedBytes())/float64(k.ChangesBytes/3), float64(k.sinceLog(logEnd))/float64(k.DeltaLogBytes))
}

// KeepFresh has the cuts come more often for a while, because a peer is fetching the state. That peer must then
// apply all that has followed the newest cut, and under load it gains on the others only slowly.
func (k *Manager) KeepFresh(until time.Duration) { k.freshUntil = until }

// spanBetweenCuts is the part of the usual traffic after which a cut is due.
func (k *Manager) spanBetweenCuts() float64 {
	const leastSpan = 0.25
	if k.now >= k.freshUntil {
		return 1
	}
	perSecond := k.spanSince(k.cutAtLog) / max(k.now-k.cutAt, 1).Seconds()
	return min(max(perSecond*timeouts.FreshCut.Seconds(), leastSpan), 1)
}

// AwaitsCut reports whether this replica should cut at the next barrier of any kind, and not wait
// for one at which all do.
func (k *Manager) AwaitsCut() bool { return k.Pressed() || len(k.waiting) == 0 && k.scrub.wantsCut() }

// Pressed reports that it should also ask for that barrier.
func (k *Manager) Pressed() bool {
	return len(k.waiting) == 0 && (k.machine.ChangedBytes() >= k.ChangesBytes/2 || k.scrub.isOverdue(k.now))
}

// Full reports that the changes have used up their memory.
func (k *Manager) Full() bool { return k.RoomBytes() <= 0 }

// RoomBytes is what is left of the memory for changes.
func (k *Manager) RoomBytes() int64 {
	return k.ChangesBytes - k.machine.ChangedBytes() - k.waitingBytes
}

// Saving reports whether some cut is not saved yet.
func (k *Manager) Saving() bool { return len(k.waiting) > 0 }

// DigestUnchecked reports a state that came from peers, and whose digest no merge is about to compare with theirs.
func (k *Manager) DigestUnchecked() bool {
	return k.store.View().Fetched && !k.Saving() && !k.merging()
}

// CheckpointEvery is how much log is written before a checkpoint is due.
func (k *Manager) CheckpointEvery() int64 {
	size := k.store.View().Head.Size
	return cmp.Or(k.CheckpointBytes, max(2*(size.Owners+size.Dependents), k.LeastCheckpointBytes))
}

func (k *Manager) sinceLog(position uint64) int64 { return max(int64(k.log.End-position), 0) }

// Pressure is the share of their room that unmerged deltas take. This is what happens as it rises.
const (
	checkpointPressure = 0.5  // a checkpoint is due
	steadyPressure     = 0.6  // where merges hold it in a full store
	alonePressure      = 0.8  // a replica merges without waiting for the others
	mostPressure       = 0.85 // no merge is scheduled to let it rise further
)

// pressure is the share of their room that the deltas take.
func (k *Manager) pressure() float64 { return float64(k.store.View().deltaBytes) / k.deltaRoom() }

// deltaRoom leaves out what the images are going to grow by, since no merge will free that.
func (k *Manager) deltaRoom() float64 {
	v := k.store.View()
	growth := max(v.Head.Size.Owners+v.Head.Size.Dependents-v.imageBytes, 0)
	return float64(max(k.store.roomBesideImages(&v.usage)-growth, 1))
}

// MayCut is false while a slow disk has left several cuts waiting. The changes then stay in the
// machine's buffer, and are saved with a later cut.
func (k *Manager) MayCut() bool { return len(k.waiting) < 4 }

// Cut takes the machine's changes, to save them as a delta. The commands that the machine has
// been given so far must be exactly those of the cover. logStart is where the log restates all
// that lies beyond the cover. The delta is written only once that is durable, and the log
// before it is then no longer needed.
func (k *Manager) Cut(id uint64, cover []byte, checkpoint bool, logStart, logEnd uint64) {
	cut := Cut{ID: id, Cover: cover, Checkpoint: checkpoint}
	d := &waitingDelta{delta: delta{cut: cut, logStart: logStart}, pace: pace{at: k.clock, log: logEnd, writtenBytes: k.store.WrittenBytes()}}
	// The first of the frequent cuts is still a large one. It is written at twice the usual pace, and no faster.
	d.span = min(max(k.spanBetweenCuts(), k.spanSince(k.cutAtLog)/2), 1)
	k.waiting = append(k.waiting, d)
	k.machine.Do(func(m *quota.Machine) {
		d.cut.Moment, d.cut.Size, d.changes = m.Moment(), m.SavedBytes(), m.TakeChanges()
		d.cut.Digester = m.Digester()
	}, func() {
		if d.taken = d.changes != nil; d.taken { // or else the machine has failed
			k.waitingBytes += d.changes.Bytes()
		}
	})
	if k.lastCut, k.cutAtLog, k.cutAt = id, logEnd, k.now; checkpoint {
		k.mergeFromLog = logEnd
	}
	if s := &k.scrub; s.wantsCut() {
		s.copying, s.checking = nil, s.copying
		s.checking.until = id
	}
}

// Await hurries the merges until one has passed the given cut.
func (k *Manager) Await(cut uint64) { k.awaited = max(k.awaited, cut+1) }

// Suspend ends the merge and the scrub's copy, so that the store can receive
// bundles. It reports false while a step or a cut has yet to be waited for, and hurries the cuts.
func (k *Manager) Suspend() bool {
	for _, d := range k.waiting {
		d.hurried = true
	}
	if k.busy || k.Saving() {
		return false
	}
	if k.merge != nil {
		k.store.abandon(k.merge.writer)
	}
	k.merge, k.scrub.copying, k.scrub.checking = nil, nil, nil
	return true
}

// Trouble returns ErrMemoryDiffers or ErrBeyondRepair, if the scrub or a merge has met one.
func (k *Manager) Trouble() error { return k.trouble }

// Advance gives the worker its next step, if one is due. hurry means that the
// log is short of room, or that the replica has nothing else to do.
func (k *Manager) Advance(now time.Duration, log LogState, hurry bool) {
	if log.Durable != k.log.Durable {
		k.stride.noteSync(now, log.LastSync, k.store.WrittenBytes())
	}
	if log.End != k.log.End {
		k.loggedAt = now
	}
	k.now, k.log = now, log
	k.clock.advance(now, k.seat())
	k.Totals.PeakChangesBytes = max(k.Totals.PeakChangesBytes, k.machine.ChangedBytes()+k.waitingBytes)
	k.advanceScrub()
	if k.busy || k.trouble != nil {
		return
	}
	if c := k.scrub.checking; c != nil && (len(k.waiting) == 0 || k.waiting[0].cut.ID > c.until) {
		k.check(c)
		return
	}
	taken := k.Saving() && k.waiting[0].taken
	blocked := taken && !k.fits(k.waiting[0])
	if taken && !blocked && log.Durable > k.waiting[0].logStart && k.advanceDelta(k.waiting[0], hurry) {
		return
	}
	if blocked {
		k.Trace.Print("made a delta wait for a merge")
	}
	k.advanceMerge(blocked)
}

// seat is none unless there is work, and commands that could wait for it.
func (k *Manager) seat() Seat {
	if k.Seat == nil || !k.Saving() && !k.merging() || k.now-k.loggedAt >= timeouts.IdleLog {
		return Seat{}
	}
	return k.Seat()
}

// fits reports whether a delta may be written now: the disk has room for it, or waiting for a
// merge would not help.
func (k *Manager) fits(d *waitingDelta) bool {
	bytes := d.changes.Bytes() + d.changes.Bytes()/8 // with its index
	if k.scrub.hurryFor > 0 {
		bytes += k.store.segmentBytes() + max(k.store.segmentBytes(), k.scrub.lackedBytes) // for the repair that follows it
	}
	u := &k.store.View().usage
	return d.writer != nil || k.store.mayAdd(u, bytes) && !k.store.tooMuchToFold(u.fullestChunkBytes/2)
}

// stepBytes returns how many bytes of a delta or a merge to do now, or zero if it should rest. share is
// the part of it that the traffic has made due, and lag the part by which it may be behind. It uses half
// of that at most to wait for this replica's turn. Beyond what is due it works only in that turn.
//
// Steps are short and evenly spread, so that commands never wait long for a core or for the
// disk. They grow only when the work is behind. Work that somebody awaits is not behind: its
// steps stay short, and only follow each other more closely.
func (k *Manager) stepBytes(p *pace, share, lag float64, doneBytes, totalBytes int64) int64 {
	owedBytes := func(share float64) int64 { return int64(share*float64(totalBytes)) - doneBytes }
	overdue, wanted := owedBytes(share-lag/2), k.leastBytesIn(k.clock.now-p.at.now)-doneBytes
	if k.crawls(p, doneBytes) {
		overdue = max(overdue, k.stride.hurriedBytes())
	}
	due := share >= 1 || overdue >= 0 || owedBytes(share*k.clock.paceSince(p.at)) >= 0
	if !due && !(k.clock.running && (wanted >= 0 || k.mayHurry(p, doneBytes))) {
		return 0
	}
	p.steppedAt, p.steppedFromBytes = k.clock.now, doneBytes
	usual := min(k.stride.bytesAt(k.now), max(wanted, k.ChangesBytes/16))
	return min(max(overdue, usual), mostStepBytes, k.ChangesBytes/4)
}

func (k *Manager) leastBytesIn(d time.Duration) int64 {
	return int64(d.Seconds() * float64(k.BytesPerSecond))
}

// mayHurry lets awaited work run ahead of its schedule. While commands change the state, it goes
// no faster than a full store's merges do anyway, and so costs those commands no more.
func (k *Manager) mayHurry(p *pace, doneBytes int64) bool {
	const timesTheLeastPace, lull = 4, 200 * time.Millisecond
	rested := doneBytes-p.steppedFromBytes <= timesTheLeastPace*k.leastBytesIn(k.clock.now-p.steppedAt)
	return k.isAwaited() && (rested || k.machine.ChangedBytes() == 0 || k.now-k.loggedAt >= lull)
}

func (k *Manager) isAwaited() bool { return k.awaited > k.store.View().Merged.ID }

// allDue is a share so far past the end that even the last step is late.
const allDue = 2

// Work stays at low priority while it is no further behind than this share of it. Schedules end
// early enough to allow for that. A merge's lag counts twice: it frees room later, and the next has more to do.
const deltaLag, mergeLag = 0.2, 0.1

// isLate reports work that has not reached a share, because the cores are busy.
func isLate(share float64, doneBytes, totalBytes int64) bool {
	return share > float64(doneBytes)/float64(max(totalBytes, 1))
}

// starves reports work that somebody awaits, and that is far from the least pace. Nothing else would ever hurry it.
func (k *Manager) starves(p pace, doneBytes int64) bool {
	return k.isAwaited() && k.leastBytesIn(k.now-p.at.real)-doneBytes > mostStepBytes
}

// crawls reports work that starves, and writes little. On crowded cores a small step takes as long as a large one, and few
// fit in a turn. So it then waits for no turn. Commands would pay for that on a slow disk, so it stops once the
// state is being written at half of the least pace. That is counted after compression.
func (k *Manager) crawls(p *pace, doneBytes int64) bool {
	return k.starves(*p, doneBytes) && 2*(k.store.WrittenBytes()-p.writtenBytes) < k.leastBytesIn(k.now-p.at.real)
}

// advanceDelta aims to be done when the next cut is three quarters due. It gives way to a merge
// that is late, since at low priority on busy cores a delta has always another step to do.
func (k *Manager) advanceDelta(d *waitingDelta, hurry bool) (stepped bool) {
	share := k.spanSince(d.pace.log) / d.span / 0.75
	if hurry || d.hurried || len(k.waiting) > 1 || k.Full() {
		share = allDue
	}
	bytes := k.stepBytes(&d.pace, share, deltaLag, d.doneBytes(), d.totalBytes())
	late := isLate(share-deltaLag, d.doneBytes(), d.totalBytes())
	if bytes == 0 || !late && k.mergeIsLate() {
		return false
	}
	d.late = late
	k.work(late || k.starves(d.pace, d.doneBytes()), func() error { return d.step(k.reader, k.listed, bytes) }, func(err error) {
		if errors.Is(err, ErrMemoryDiffers) {
			k.trouble = err
		}
		if d.committed {
			k.waiting, k.waitingBytes = slices.Delete(k.waiting, 0, 1), k.waitingBytes-d.changes.Bytes()
			k.machine.Do(func(m *quota.Machine) { m.Recycle(d.changes) }, nil)
			k.inflow.add(d)
			k.Totals.Deltas++
			if d.malformed > 0 {
				k.Log.Error("an entry was saved that no replica can load, which is a bug; do not stop the replicas, and report it", "entries", d.malformed, "cut", d.cut.ID)
			}
			k.Saved(k.store.View())
		}
	})
	return true
}

// merging reports whether a merge is under way, or has a checkpoint to go to.
func (k *Manager) merging() bool { return k.merge != nil || k.nextMerge() != nil }

// nextMerge returns the checkpoint that the next merge should go to, or nil. Where room is short, it
// passes over one that came early, as one that an operator asks for may: that merge would free next to nothing.
func (k *Manager) nextMerge() *Cut {
	v := k.store.View()
	if v.next == nil || k.pressure() >= checkpointPressure && float64(v.bytesAfterNext) > k.deltaRoom()/4 {
		return nil
	}
	return v.next
}

func (k *Manager) beginMerge(blocked bool) {
	v := k.store.View()
	cut := k.nextMerge()
	alone := blocked || k.pressure() >= alonePressure || v.deltas >= 2*k.store.maxDeltas() || v.end > k.store.Bytes
	switch {
	case k.scrub.hurryFor > 0 && !blocked: // it would only meet the damage again
		return
	case k.scrub.hurryFor > 0: // a merge that passed the damage may have been to that checkpoint already
		cut = &v.Head
	case cut == nil && alone && v.Head.ID != 0:
		k.Trace.Print("merged without the others")
		cut = &v.Head
	case cut == nil:
		return
	}
	k.merge, k.mergePace = newMerge(v, *cut), pace{at: k.clock, log: k.log.End, inflowBytes: k.inflowBytes(), deltas: v.deltas, writtenBytes: k.store.WrittenBytes()}
}

// mergeShare is how much of the merge is due. All is, when the next checkpoint is three quarters
// due, or when new deltas have taken steadyPressure of their room. It frees old ones as it goes,
// so in a full store merges follow each other at one even pace, and that share stays taken. Small
// deltas fill the catalog sooner than the disk, so their number counts too.
func (k *Manager) mergeShare() float64 {
	p, room := k.mergePace, k.deltaRoom()
	allowedBytes := max(min(steadyPressure*room, mostPressure*room-float64(k.merge.lastingBytes)), 0.01*room)
	listed := float64(k.store.View().deltas-p.deltas) / float64(k.store.listableDeltas())
	return max(listed, float64(k.sinceLog(p.log))/float64(k.CheckpointEvery())/0.75, float64(k.inflowBytes()-p.inflowBytes)/allowedBytes)
}

func (k *Manager) mergeIsLate() bool {
	m := k.merge
	return m != nil && isLate(k.mergeShare()-mergeLag, m.doneBytes, m.totalBytes)
}

func (k *Manager) advanceMerge(blocked bool) {
	if k.merge == nil {
		if k.beginMerge(blocked); k.merge == nil {
			return
		}
	}
	if k.now < k.reread.nextAt {
		return
	}
	m, p, share := k.merge, k.mergePace, k.mergeShare()
	if blocked {
		share = allDue
	}
	bytes := k.stepBytes(&k.mergePace, share, mergeLag, m.doneBytes, m.totalBytes)
	if bytes == 0 {
		return
	}
	m.passesRot, m.rot = m.spoiled || blocked, nil
	persists := blocked && k.OnlyCopy != nil && k.OnlyCopy()
	var unread *Damage
	m.late = isLate(share-mergeLag, m.doneBytes, m.totalBytes)
	k.work(m.late || k.starves(p, m.doneBytes), func() error {
		err := m.step(k.reader, bytes)
		if persists && errors.As(err, &unread) {
			return nil
		} else if err != nil {
			k.store.abandon(m.writer)
		}
		return err
	}, func(err error) {
		k.noteRead(m, unread)
		k.merged(m, blocked, err)
	})
}

// noteRead follows each step of a merge. unread is nil unless that must be tried again.
func (k *Manager) noteRead(m *merge, unread *Damage) {
	if unread == nil {
		k.reread = reread{}
		return
	}
	if k.reread == (reread{}) {
		k.Log.Error("the saved state cannot be read, and writes must wait; do not stop this replica, whose memory may be the only copy", "cause", unread)
		k.reread.failedAt = k.now
	}
	k.reread.nextAt = k.now + rereadEvery
	m.passesBadSectors = m.passesBadSectors || k.now-k.reread.failedAt >= rereadFor
}

func (k *Manager) merged(m *merge, blocked bool, err error) {
	if m.rot != nil {
		k.Trace.Print("merged past rot")
		k.Suspect(m.rot)
	}
	var damage *Damage
	switch {
	case errors.As(err, &damage) && blocked: // a repair needs a cut, which needs a merge; and the read may yet succeed
		k.trouble = errors.Join(ErrBeyondRepair, err)
	case damage != nil:
		k.Suspect(damage)
	case err != nil: // a repair has put an image beyond the merge's cut
	case !m.committed:
		m.readyChunks = m.trailing()
		return
	case m.spoiled:
		k.Saved(k.store.View())
	default:
		k.digests = m.digests
		k.Totals.Merges++
		k.Saved(k.store.View())
	}
	k.merge = nil
}

// work gives the worker a step. An error in reading goes to done, since the state may be
// repaired or read again. Any other error, such as a failed write, ends the replica.
func (k *Manager) work(urgent bool, step func() error, done func(unreadable error)) {
	var unreadable error
	k.busy = true
	k.Go(urgent, func() error {
		err := step()
		if _, damaged := errors.AsType[*Damage](err); damaged ||
			errors.Is(err, ErrGone) || errors.Is(err, errNoRoom) || errors.Is(err, ErrMemoryDiffers) || errors.Is(err, ErrBeyondRepair) {
			unreadable, err = err, nil
		}
		return err
	}, func() {
		k.busy = false
		done(unreadable)
	})
}

// Status describes a Manager.
type Status struct {
	// Active means that a merge is under way, or that its cut is being saved.
	Active bool
	// BacklogBytes is the deltas that are not merged, and BacklogShare what they take of their room.
	BacklogBytes int64
	BacklogShare float64
	// ChangesBytes is the memory that unsaved changes take.
	ChangesBytes int64
	// ScrubAge is the time since all of the state had last been checked.
	ScrubAge time.Duration
}

// Status describes the Manager.
func (k *Manager) Status() Status {
	return Status{
		Active:       k.merging() || slices.ContainsFunc(k.waiting, func(d *waitingDelta) bool { return d.cut.Checkpoint }),
		BacklogBytes: k.store.View().deltaBytes, BacklogShare: k.pressure(),
		ChangesBytes: k.machine.ChangedBytes() + k.waitingBytes, ScrubAge: k.now - k.scrub.endedAt,
	}
}

// Digests returns each chunk's digest from the last merge, as evidence of where two replicas differ.
func (k *Manager) Digests() []uint64 { return k.digests }
