package admit

import (
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Source is one connection's place in a Queue. Its zero value is ready for use.
type Source struct {
	// Owner is for the caller, to find its way back from a Command or a reply.
	Owner any

	// commands[taken:] are waiting, and arrivals[first:] say when they came.
	commands     submit.Pack
	arrivals     []arrival
	taken, first int
	replies      submit.Pack
	order        tagOrder
	// deep is the latest submission's. It covers those that came before the
	// pipeline had grown deep.
	deep bool
	// unhurried means that it was deep, and named no deadline.
	unhurried bool
	// paced and mayBeLoader are the latest submission's.
	paced, mayBeLoader bool
	// yieldsUntil is from submit.Terms.Yields.
	yieldsUntil time.Duration
	// owed counts its unanswered commands, queued or not.
	owed, queued int
	// opening means that nothing has been answered since it was last owed nothing.
	opening bool
	// The wait from openedAt to that first answer has yet to be counted if isTimed is set.
	isTimed  bool
	openedAt time.Duration
	closed   bool
	user     *user
	// calmFor is its user's, for other goroutines.
	calmFor atomic.Pointer[atomic.Int64]
	place[*Source]
}

// Closed reports whether nobody waits for the source's replies any more.
func (s *Source) Closed() bool { return s.closed }

// Overloaded reports whether the user of its latest commands is, or was within so long.
// Unlike all else in this package, it may be called from any goroutine.
func (s *Source) Overloaded(within time.Duration) bool {
	calmFor := s.calmFor.Load()
	return calmFor != nil && time.Duration(calmFor.Load()) <= within
}

// User is the name under which the source's latest commands were queued.
func (s *Source) User() string { return s.user.name }

// backlogged leaves out the connections that are marked deep only in case: their
// front end has more input to read, and does not know yet how much.
func (s *Source) backlogged() bool { return s.deep && s.owed >= DeepPipeline }

func (s *Source) empty() bool { return s.first == len(s.arrivals) }

func (s *Source) oldest() *arrival { return &s.arrivals[s.first] }

// arrival describes a source's commands up to an offset.
type arrival struct {
	end, count int
	// at is when they reached the machine, and timeout is zero if none was named.
	at, queuedAt, timeout time.Duration
	// earliest and date are as in Command.
	earliest         time.Duration
	date             command.Time
	deep, persistent bool
	sentFor          command.Owner
}

// arrivalBytes is what a submission costs besides its commands.
const arrivalBytes = int(unsafe.Sizeof(arrival{}))

// compact reuses the front of the buffers once it is the larger part.
func (s *Source) compact() {
	if s.taken <= len(s.commands)/2 {
		return
	}
	s.commands = s.commands[:copy(s.commands, s.commands[s.taken:])]
	s.arrivals = s.arrivals[:copy(s.arrivals, s.arrivals[s.first:])]
	for i := range s.arrivals {
		s.arrivals[i].end -= s.taken
	}
	s.taken, s.first = 0, 0
}

// user holds the sources of one user that have commands waiting.
type user struct {
	name string
	// of is nil once the queue has forgotten the user.
	of      *identity
	sources line[*Source]
	// bytes leaves out those of deep pipelines.
	queued, bytes int
	demand        demand
	// calmFor is how long ago demand.overloaded was last true, or at least longCalm.
	calmFor  atomic.Int64
	holding  Holding
	activeAt time.Duration
	// loadsUntil is a while after it last sent for a deep pipeline that names no deadline.
	loadsUntil time.Duration
	// loneLoader is the latest source that may be a loader. Until crowdedUntil there have lately been several.
	loneLoader   *Source
	crowdedUntil time.Duration
	place[*user]
}

// longCalm is longer than any input waits.
const longCalm = int64(time.Hour)
