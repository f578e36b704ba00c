package quota

import (
	"cmp"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/command"
)

// session remembers which of a client's numbers have run, and their replies.
//
// Its state must not depend on the order of commands that commute. So it is a
// set, and two maxima. In particular an acknowledgement refuses nothing by
// itself: a number that the client gave up on may still be on its way, and
// would run on the replicas that saw it first. Only a barrier raises the floor.
type session struct {
	id         command.SessionID
	lastActive command.Time
	acked      uint64
	floor      uint64 // acked, as of the last barrier; no number up to it runs
	pages      []page // by index
	late       *latePages

	era     uint64 // in which floor was last raised
	changed bool   // since it was last listed among the Changes
	chunk   int
	owner   *Footprint // of all its owner's sessions
	// What its outcomes take in a chunk: those beyond acked, and those that wait for a barrier.
	liveBytes, ackedBytes int64
}

// latePages began when all their numbers were acknowledged already, and last
// until the next barrier. They are not sorted in among the others, where a client
// that counts down would move all of those with each command.
type latePages struct {
	pages   []page
	byIndex map[uint64]int
}

// page holds the outcomes of a run of numbers.
type page struct {
	index     uint64 // number / pageNumbers
	seen      uint16 // a bit for each number that is in the log
	count     uint16 // of the outcomes that were added
	liveBytes int32
	unlisted  int32 // the bytes at the log's end that are not among the Changes yet
	log       []byte
}

const (
	pageNumbers  = 16
	pageLogBytes = 448 // sixteen ordinary outcomes
	// outcomeLogBytes is the most that an outcome takes in a log beyond its reply.
	outcomeLogBytes = 1 + 8 + 3
)

// outcome is one entry of a page's log.
//
// The fingerprint makes a command's identity more than its number. Should a
// faulty client give one number to two commands on different keys, replicas
// would meet them in different orders. Both run, so that all still agree.
type outcome struct {
	number      uint64
	fingerprint uint64
	reply       command.Reply
}

func (o outcome) chunkBytes() int32 { return int32(outcomeEntryBytes + len(o.reply)) }

// withSlack is how much a full log grows for an outcome of that size. Unlike
// append's growth it does not depend on the log, so admission can count it.
func withSlack(bytes int) int { return bytes + min(3*bytes, pageLogBytes) }

func (p *page) add(o outcome) {
	if size := outcomeLogBytes + len(o.reply); len(p.log)+size > cap(p.log) {
		p.log = append(make([]byte, 0, len(p.log)+withSlack(size)), p.log...)
	}
	p.count++
	p.seen |= 1 << (o.number % pageNumbers)
	p.log = command.AppendBytes(le.AppendUint64(append(p.log, byte(o.number%pageNumbers)), o.fingerprint), o.reply)
}

// overfull is one if some number has been given to several commands, for certain, and otherwise zero.
func (p *page) overfull() int { return int(oneIf(p.count > pageNumbers)) }

func (p *page) outcomes(yield func(outcome) bool) {
	for r := command.NewReader(p.log); !r.Done(); {
		if !yield(outcome{p.index*pageNumbers + uint64(r.Byte()), r.Uint64(), r.Bytes()}) {
			return
		}
	}
}

// find returns the reply of a command that has run, or nil. An outcome with a former fingerprint
// answers for its number alone, since a commit no longer carries the command that it came from.
func (p *page) find(number, fingerprint uint64) command.Reply {
	if p.seen&(1<<(number%pageNumbers)) == 0 {
		return nil
	}
	for o := range p.outcomes {
		if o.number == number && (o.fingerprint == fingerprint || o.fingerprint&formerBit != 0) {
			return o.reply
		}
	}
	return nil
}

// replyTo returns the reply of a command that has run, or nil. s may be nil.
func (s *session) replyTo(number, fingerprint uint64) command.Reply {
	if s != nil {
		if p := s.pageOf(number); p != nil {
			return p.find(number, fingerprint)
		}
	}
	return nil
}

// pageOf returns nil if the number has no page yet.
func (s *session) pageOf(number uint64) *page {
	if i, found := s.search(number); found {
		return &s.pages[i]
	}
	if s.late != nil {
		if i, found := s.late.byIndex[number/pageNumbers]; found {
			return &s.late.pages[i]
		}
	}
	return nil
}

// search finds where the number's page is, or belongs.
func (s *session) search(number uint64) (i int, found bool) {
	index := number / pageNumbers
	last := len(s.pages) - 1
	if last < 0 || s.pages[last].index < index {
		return last + 1, false
	}
	// Counting back from the last page finds it at once if there are no gaps,
	// and otherwise leaves only the pages that follow to be searched.
	from := last - int(min(s.pages[last].index-index, uint64(last)))
	if s.pages[from].index == index {
		return from, true
	}
	i, found = slices.BinarySearchFunc(s.pages[from:], index, func(p page, index uint64) int { return cmp.Compare(p.index, index) })
	return from + i, found
}

// unacked returns the pages that may hold numbers beyond acked.
func (s *session) unacked() []page {
	i, _ := s.search(s.acked + 1)
	return s.pages[i:]
}

// acknowledge raises acked, and returns how many bytes are no longer live.
func (s *session) acknowledge(acked uint64) (freed int64) {
	pages := s.unacked()
	s.acked = acked
	for i := 0; i < len(pages) && pages[i].index <= acked/pageNumbers; i++ {
		p := &pages[i]
		var live int32
		if p.index == acked/pageNumbers && p.seen>>(acked%pageNumbers+1) != 0 {
			live = p.liveBytesBeyond(acked)
		}
		freed, p.liveBytes = freed+int64(p.liveBytes-live), live
	}
	s.liveBytes -= freed
	return freed
}

func (p *page) liveBytesBeyond(acked uint64) (live int32) {
	for o := range p.outcomes {
		if o.number > acked {
			live += o.chunkBytes()
		}
	}
	return live
}
