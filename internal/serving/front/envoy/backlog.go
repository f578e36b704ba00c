package envoy

import (
	"container/list"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

const (
	// maxBacklogBytes is shared by the owners. One may take as much as stays free, so
	// half if it is alone, and it cannot leave another without room.
	maxBacklogBytes = 32 << 20
	// outageBytes are not for sums that may wait for ever or that charge nothing, however many owners those have.
	outageBytes = maxBacklogBytes / 8
)

// backlog holds sums in bounded memory. One that has been taken keeps its room, and takes in
// no more reports, until it is put back or dropped. It is safe for concurrent use.
type backlog struct {
	// ownerOf and wake are called with the lock held. wake tells a track's sender that it has work.
	ownerOf func(*sum) owner
	wake    func(track)

	mu     sync.Mutex
	queues map[track]*turns
	byID   map[sumID]*sum // those in the queues
	// These include the sums that have been taken.
	bySerial       map[uint64]*sum
	bytes, reports int
	ownedBytes     map[owner]int
	// stuck has the targets of the budgets' sums that have been refused.
	stuck map[string]bool
	// ofBudget has the sums of budgets, by their targets.
	ofBudget map[string][]*sum
	ends     endOrder
	overflow overflow
	// firstTries has the ends that are among the reports, but whose own calls are still sending them.
	firstTries map[*sum]bool

	lastSerial, serialAtSave uint64
	copy                     backlogCopy
}

func newBacklog(ownerOf func(*sum) owner, wake func(track)) *backlog {
	b := &backlog{
		ownerOf: ownerOf, wake: wake, queues: map[track]*turns{}, byID: map[sumID]*sum{}, bySerial: map[uint64]*sum{},
		firstTries: map[*sum]bool{}, ownedBytes: map[owner]int{}, stuck: map[string]bool{}, ofBudget: map[string][]*sum{},
	}
	b.ends = endOrder{ofCall: map[string][]*sum{}, ofCustomer: map[string]*list.List{}}
	b.copy = newBacklogCopy(b.bySerial)
	return b
}

// add reports false if there is no room.
func (b *backlog) add(s *sum) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	s.owner = b.ownerOf(s)
	switch holder := b.byID[s.ID]; {
	case holder != nil && holder.Op.N <= math.MaxInt64-s.Op.N:
		holder.add(s)
		b.noteAdded(s, holder)
	case b.hasRoom(s), s.ID.inherited && b.bytes+s.bytes() <= maxBacklogBytes: // owners look alike until the groups are known
		b.admit(s)
	case s.isRelease() && !s.isRefused:
		b.overflow.push(s)
	default:
		return false
	}
	return true
}

func (b *backlog) admit(s *sum) {
	if mayGo := b.insert(s); mayGo {
		b.enqueue(s)
	}
	b.noteAdded(s, s)
}

// noteAdded takes the sum that now has the reports of a new one.
func (b *backlog) noteAdded(s, holder *sum) {
	b.noteStuck(s)
	b.noteWaiting(holder)
	b.count(s.Reports)
	b.copy.update(holder, 0)
}

// hasRoom leaves most of it to the sums that charge, since in an outage each request that fails may bring an end that does not.
func (b *backlog) hasRoom(s *sum) bool {
	free := maxBacklogBytes - b.bytes
	if s.isRelease() {
		free = (free - outageBytes) / 8
	} else if s.isRefused {
		free -= outageBytes
	}
	return b.ownedBytes[s.owner]+s.bytes() <= free
}

// insert reports false for an end that must wait for another.
func (b *backlog) insert(s *sum) (mayGo bool) {
	b.lastSerial++
	s.serial, b.bySerial[b.lastSerial] = b.lastSerial, s
	b.hold(s, +1)
	if s.isBudget() {
		b.ofBudget[s.ID.Target] = append(b.ofBudget[s.ID.Target], s)
	}
	return s.End == nil || b.ends.add(s)
}

func (b *backlog) enqueue(s *sum) {
	on := s.owner.track
	if b.queues[on] == nil {
		b.queues[on] = &turns{waiting: map[owner][]*sum{}}
	}
	b.queues[on].push(s)
	if s.End == nil {
		b.byID[s.ID] = s
	}
	b.wake(on)
}

// reassign gives a sum that is in no queue to its present owner, and reports whether that has room for it.
func (b *backlog) reassign(s *sum) (hasRoom bool) {
	b.hold(s, -1)
	s.owner = b.ownerOf(s)
	hasRoom = b.hasRoom(s)
	b.hold(s, +1)
	return hasRoom
}

// take returns up to so many of the sums whose turn it is on a track, less what has lapsed.
func (b *backlog) take(from track, most int, now time.Time) (taken []*sum) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for queue := b.queues[from]; !queue.isEmpty() && len(taken) < most; {
		s := queue.pop()
		b.reassign(s)
		if s.owner.track != from {
			b.enqueue(s)
			continue
		}
		if b.byID[s.ID] == s {
			delete(b.byID, s.ID)
		}
		if s.lapse(now); !s.hasLapsed() {
			taken = append(taken, s)
		} else {
			b.forget(s)
		}
	}
	return taken
}

// markSent must come before a sum that was taken is sent. It drops one that has lapsed meanwhile, and reports false.
func (b *backlog) markSent(s *sum, now time.Time) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if s.lapse(now); s.hasLapsed() {
		b.forget(s)
		return false
	}
	s.Sent = true
	if s.End != nil {
		s.End.noteTry(now)
	}
	b.copy.update(s, 0)
	return true
}

// putBack is for a sum that was taken, and surely did not run, or is an end. It goes behind the others.
// It reports false, and leaves the sum taken, if that has just been refused and its owner's refused sums have no more room.
func (b *backlog) putBack(s *sum) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	isNewlyRefused := s.isRefused && !s.owner.isRefused
	hasRoom := b.reassign(s)
	if isNewlyRefused && !hasRoom {
		return false
	}
	s.Sent = false
	delete(b.firstTries, s)
	if !s.hasWaited {
		b.noteWaiting(s)
	}
	b.noteStuck(s)
	later := b.byID[s.ID]
	if later == nil || later.Op.N > math.MaxInt64-s.Op.N {
		b.enqueue(s)
		b.copy.update(s, 0)
		return true
	}
	b.remove(s)
	s.add(later)
	later.Op, later.Reports, later.RefilledAt = s.Op, s.Reports, s.RefilledAt
	b.copy.update(later, s.serial)
	return true
}

// amend changes a sum that was taken, which the saver may be reading.
func (b *backlog) amend(change func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	change()
}

// drop is for a sum that was taken, and will not be sent again.
func (b *backlog) drop(s *sum) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.forget(s)
}

func (b *backlog) forget(s *sum) {
	delete(b.stuck, s.ID.Target)
	b.remove(s)
	b.copy.update(nil, s.serial)
	b.count(-s.Reports)
	b.copy.isUnsaved = b.copy.isUnsaved || s.hasWaited
	if delete(b.firstTries, s); s.End != nil {
		if next := b.ends.remove(s); next != nil {
			b.enqueue(next)
		}
	}
	b.admitOverflow()
}

func (b *backlog) remove(s *sum) {
	delete(b.bySerial, s.serial)
	b.hold(s, -1)
	b.ofBudget[s.ID.Target] = slices.DeleteFunc(b.ofBudget[s.ID.Target], func(other *sum) bool { return other == s })
	if len(b.ofBudget[s.ID.Target]) == 0 {
		delete(b.ofBudget, s.ID.Target)
	}
}

func (b *backlog) hold(s *sum, sign int) {
	b.bytes += sign * s.bytes()
	b.ownedBytes[s.owner] += sign * s.bytes()
	if b.ownedBytes[s.owner] == 0 {
		delete(b.ownedBytes, s.owner)
	}
}

func (b *backlog) count(reports int) {
	b.reports += reports
	b.copy.unfinished.Add(int64(reports))
}

func (b *backlog) noteStuck(s *sum) {
	if s.isRefused && s.isBudget() {
		b.stuck[s.ID.Target] = true
	}
}

// mayAwaitRight is true of only a few sums, since they may wait for ever, and must not crowd out the others.
func (b *backlog) mayAwaitRight(s *sum) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.stuck[s.ID.Target] || len(b.stuck) < sumsAtOnce/2
}

// owedBy returns the usage of a budget that waits here, and whether any of it is stuck.
func (b *backlog) owedBy(key []byte, sources []command.Source) (hits int64, stuck bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.ofBudget) == 0 {
		return 0, false
	}
	budget := target(key, sources)
	for _, s := range b.ofBudget[string(budget)] {
		hits += min(s.Op.N, math.MaxInt64-hits)
	}
	return hits, b.stuck[string(budget)]
}

func (b *backlog) hasQueued(on track) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return !b.queues[on].isEmpty()
}

// waiting counts the reports.
func (b *backlog) waiting() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.reports - len(b.firstTries)
}

func (b *backlog) isEmpty() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.reports == 0
}

// snapshot copies the sums, oldest first.
func (b *backlog) snapshot() []sum {
	sums := make([]sum, 0, len(b.bySerial))
	for _, serial := range slices.Sorted(maps.Keys(b.bySerial)) {
		s := *b.bySerial[serial]
		if s.End != nil {
			s.End = new(*s.End)
		}
		sums = append(sums, s)
	}
	return sums
}

// close returns the sums as they are at the end, which the caller must log, and the file in which the next process will find them, if any.
func (b *backlog) close(now time.Time) (left []sum, file string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, s := range b.bySerial {
		if s.Logged = true; b.copy.files != nil {
			s.giveName()
		}
	}
	left = b.snapshot()
	return left, b.copy.close(left, now)
}
