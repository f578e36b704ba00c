package quota

import (
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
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
	recentPage int // where to look first, since numbers come in runs

	era     uint64 // in which floor was last raised
	changed bool   // since it was last listed among the Changes
	check   uint32 // see seal
	chunk   int
	owner   *Footprint // of all its owner's sessions
	// What its outcomes take in a chunk: those beyond acked, and those that wait for a barrier.
	liveBytes, ackedBytes int64
}

func (s *session) sum() uint32 {
	late := 0
	if s.late != nil {
		late = len(s.late.pages)
	}
	check := table.CheckOfWords(le.Uint64(s.id[:]), uint64(s.lastActive), le.Uint32(s.id[8:]))
	check = table.CheckOfWords(s.acked, s.floor, check)
	check = table.CheckOfWords(uint64(s.chunk), uint64(oneIf(s.changed)), check)
	return table.CheckOfWords(s.era, uint64(len(s.pages))<<32|uint64(late), check)
}

// seal must follow every change to what sum covers, and verify must precede it.
func (s *session) seal() { s.check = s.sum() }

func (s *session) verify() {
	if s.check != s.sum() {
		panic(table.Damage("a client session"))
	}
}

// latePages began when all their numbers were acknowledged already, and last
// until the next barrier. They are not sorted in among the others, where a client
// that counts down would move all of those with each command.
type latePages struct {
	pages []page
	// Go's maps have no checks, so there are two alike.
	byIndex, again map[uint64]int
}

func (l *latePages) find(index uint64) *page {
	i, found := l.byIndex[index]
	if j, foundAgain := l.again[index]; j != i || foundAgain != found {
		panic(damagedWayToPage)
	}
	if !found {
		return nil
	}
	l.pages[i].verify()
	return &l.pages[i]
}

// page holds the outcomes of a run of numbers.
type page struct {
	index     uint64 // number / pageNumbers
	seen      uint16 // a bit for each number that is in the log
	ran       uint16 // and for each of those whose command has run
	count     uint16 // of the outcomes that were added
	liveBytes int32
	unlisted  int32 // the bytes at the log's end that are not among the Changes yet
	// check is of the fields that an answer depends on, and logCheck of the log: see outcomes.go.
	check, logCheck uint32
	log             []byte
}

func bitOf(number uint64) uint16 { return 1 << (number % pageNumbers) }

func newPage(index uint64, log []byte) page {
	p := page{index: index, log: log}
	p.seal()
	return p
}

func (p *page) sum() uint32 {
	return table.CheckOfWords(p.index, uint64(len(p.log))<<32|uint64(p.ran)<<16|uint64(p.seen), uint32(p.unlisted))
}

func (p *page) seal() { p.check = p.sum() }

// verify leaves the log to whoever reads it.
func (p *page) verify() {
	if p.check != p.sum() {
		panic(table.Damage("a page of outcomes"))
	}
}

const (
	pageNumbers  = 16
	pageLogBytes = 448 // sixteen ordinary outcomes
	// outcomeLogBytes is the most that an outcome takes in a log beyond its reply.
	outcomeLogBytes = 1 + 8 + 3 + 4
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

// overfull is one if some number has been given to several commands, for certain, and otherwise zero.
func (p *page) overfull() int { return int(oneIf(p.count > pageNumbers)) }

// find returns the reply of a command that has run, or nil. An outcome with a former fingerprint
// answers for its number alone, since a commit no longer carries the command that it came from.
// So does a withdrawal. The command's own outcome comes first, since a load puts a page's outcomes in any order.
func (p *page) find(number, fingerprint uint64) (reply command.Reply) {
	if p.seen&bitOf(number) == 0 {
		return nil
	}
	for o := range p.outcomes {
		if o.number == number && o.fingerprint == fingerprint {
			return o.verified().reply
		} else if o.number == number && o.fingerprint&formerBit != 0 && reply == nil {
			reply = o.verified().reply
		}
	}
	return reply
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
		s.recentPage = i
		return &s.pages[i]
	}
	if s.late != nil {
		return s.late.find(number / pageNumbers)
	}
	return nil
}

// search finds where the number's page is, or belongs. A damaged index can mislead it, so it checks the pages on both sides.
func (s *session) search(number uint64) (i int, found bool) {
	index := number / pageNumbers
	if i, found = s.place(index); found {
		s.pages[i].verify()
	} else if i < len(s.pages) && s.pages[i].verifiedIndex() < index || i > 0 && s.pages[i-1].verifiedIndex() >= index {
		panic(damagedWayToPage)
	}
	return i, found
}

const damagedWayToPage = table.Damage("the way to a page of outcomes")

func (p *page) verifiedIndex() uint64 {
	p.verify()
	return p.index
}

func (s *session) place(index uint64) (i int, found bool) {
	last := len(s.pages) - 1
	if last < 0 || s.pages[last].index < index {
		return last + 1, false
	}
	// Indexes rise by one at least. So a page is no further from another than its index is, and just that far if there are no gaps.
	low, high := last-int(min(s.pages[last].index-index, uint64(last))), last
	if near := min(s.recentPage, last); s.pages[near].index < index {
		low, high = max(low, near+1), near+int(min(index-s.pages[near].index, uint64(last-near)))
	} else {
		low, high = near-int(min(s.pages[near].index-index, uint64(near))), near
	}
	for middle := low; low < high; middle = (low + high) / 2 {
		if s.pages[middle].index < index {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return high, s.pages[high].index == index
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
	s.seal()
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

// liveBytesBeyond need not check the log, since no answer depends on it.
func (p *page) liveBytesBeyond(acked uint64) (live int32) {
	for o, rest := (logged{}), p.log; len(rest) > 0; {
		if o, rest = p.cut(rest); o.number > acked {
			live += o.chunkBytes()
		}
	}
	return live
}
