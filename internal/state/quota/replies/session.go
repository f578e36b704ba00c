package replies

import (
	"math/bits"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/price"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// Session remembers which of a client's numbers have run, and their replies.
//
// Its state must not depend on the order of commands that commute. So it is a
// set, and two maxima. In particular an acknowledgement refuses nothing by
// itself: a number that the client gave up on may still be on its way, and
// would run on the replicas that saw it first. Only a barrier raises the floor.
type Session struct {
	ID         command.SessionID
	LastActive command.Time
	Acked      uint64
	Floor      uint64 // acked, as of the last barrier; no number up to it runs
	Pages      []Page // by index
	late       *latePages
	recentPage int // where to look first, since numbers come in runs

	Era     uint64 // in which floor was last raised
	changed bool   // since it was last listed among the Changes
	check   uint32 // see seal
	Chunk   int
	owner   *price.Footprint // of all its owner's sessions
	// What its outcomes take in a chunk: those beyond acked, and those that wait for a barrier.
	LiveBytes, AckedBytes int64
}

func (s *Session) sum() uint32 {
	late := 0
	if s.late != nil {
		late = len(s.late.pages)
	}
	check := table.CheckOfWords(record.Le.Uint64(s.ID[:]), uint64(s.LastActive), record.Le.Uint32(s.ID[8:]))
	check = table.CheckOfWords(s.Acked, s.Floor, check)
	check = table.CheckOfWords(uint64(s.Chunk), uint64(record.OneIf(s.changed)), check)
	return table.CheckOfWords(s.Era, uint64(len(s.Pages))<<32|uint64(late), check)
}

// Seal must follow every change to what sum covers, and verify must precede it.
func (s *Session) Seal() { s.check = s.sum() }

func (s *Session) verify() {
	if s.check != s.sum() {
		panic(table.Damage("a client session"))
	}
}

// latePages began when all their numbers were acknowledged already, and last
// until the next barrier. They are not sorted in among the others, where a client
// that counts down would move all of those with each command.
type latePages struct {
	pages []Page
	// Go's maps have no checks, so there are two alike.
	byIndex, again map[uint64]int
}

func (l *latePages) find(index uint64) *Page {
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

// Page holds the outcomes of a run of numbers.
type Page struct {
	Index     uint64 // number / PageNumbers
	Seen      uint16 // a bit for each number that is in the log
	ran       uint16 // and for each of those whose command has run
	Count     uint16 // of the outcomes that were added
	liveBytes int32
	unlisted  int32 // the bytes at the log's end that are not among the Changes yet
	// check is of the fields that an answer depends on, and logCheck of the log: see outcomes.go.
	check, logCheck uint32
	Log             []byte
}

func BitOf(number uint64) uint16 { return 1 << (number % price.PageNumbers) }

func newPage(index uint64, log []byte) Page {
	p := Page{Index: index, Log: log}
	p.seal()
	return p
}

func (p *Page) sum() uint32 {
	return table.CheckOfWords(p.Index, uint64(len(p.Log))<<32|uint64(p.ran)<<16|uint64(p.Seen), uint32(p.unlisted))
}

func (p *Page) seal() { p.check = p.sum() }

// verify leaves the log to whoever reads it.
func (p *Page) verify() {
	if p.check != p.sum() {
		panic(table.Damage("a page of outcomes"))
	}
}

// overfull is one if some number has been given to several commands, for certain, and otherwise zero.
func (p *Page) overfull() int { return int(record.OneIf(p.Count > price.PageNumbers)) }

// Find returns the reply of a command that has run, or nil. An outcome with a former fingerprint
// answers for its number alone, since a commit no longer carries the command that it came from.
// So does a withdrawal. The command's own outcome comes first, since a load puts a page's outcomes in any order.
func (p *Page) Find(number, fingerprint uint64) (reply command.Reply) {
	if p.Seen&BitOf(number) == 0 {
		return nil
	}
	for o := range p.Outcomes {
		if o.Number == number && o.Fingerprint == fingerprint {
			return o.Verified().Reply
		} else if o.Number == number && o.Fingerprint&record.FormerBit != 0 && reply == nil {
			reply = o.Verified().Reply
		}
	}
	return reply
}

// ReplyTo returns the reply of a command that has run, or nil. s may be nil.
func (s *Session) ReplyTo(number, fingerprint uint64) command.Reply {
	if s != nil {
		if p := s.PageOf(number); p != nil {
			return p.Find(number, fingerprint)
		}
	}
	return nil
}

// PageOf returns nil if the number has no page yet.
func (s *Session) PageOf(number uint64) *Page {
	if i, found := s.search(number); found {
		s.recentPage = i
		return &s.Pages[i]
	}
	if s.late != nil {
		return s.late.find(number / price.PageNumbers)
	}
	return nil
}

// search finds where the number's page is, or belongs. A damaged index can mislead it, so it checks the pages on both sides.
func (s *Session) search(number uint64) (i int, found bool) {
	index := number / price.PageNumbers
	if i, found = s.place(index); found {
		s.Pages[i].verify()
	} else if i < len(s.Pages) && s.Pages[i].verifiedIndex() < index || i > 0 && s.Pages[i-1].verifiedIndex() >= index {
		panic(damagedWayToPage)
	}
	return i, found
}

const damagedWayToPage = table.Damage("the way to a page of outcomes")

func (p *Page) verifiedIndex() uint64 {
	p.verify()
	return p.Index
}

func (s *Session) place(index uint64) (i int, found bool) {
	last := len(s.Pages) - 1
	if last < 0 || s.Pages[last].Index < index {
		return last + 1, false
	}
	// Indexes rise by one at least. So a page is no further from another than its index is, and just that far if there are no gaps.
	low, high := last-int(min(s.Pages[last].Index-index, uint64(last))), last
	if near := min(s.recentPage, last); s.Pages[near].Index < index {
		low, high = max(low, near+1), near+int(min(index-s.Pages[near].Index, uint64(last-near)))
	} else {
		low, high = near-int(min(s.Pages[near].Index-index, uint64(near))), near
	}
	for middle := low; low < high; middle = (low + high) / 2 {
		if s.Pages[middle].Index < index {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return high, s.Pages[high].Index == index
}

// unacked returns the pages that may hold numbers beyond acked.
func (s *Session) unacked() []Page {
	i, _ := s.search(s.Acked + 1)
	return s.Pages[i:]
}

// hasUpTo reports whether the page has an outcome of that number, or of a lower one.
func (p *Page) hasUpTo(number uint64) bool {
	return p.Seen != 0 && p.Index*price.PageNumbers+uint64(bits.TrailingZeros16(p.Seen)) <= number
}

// acknowledge raises acked, and returns how many bytes are no longer live. To find those of a page that it ends in would
// miss the cache. So in a busy session, a few short replies stay live until their whole page is acknowledged, or trimmed.
func (s *Session) acknowledge(acked uint64) (freed int64) {
	const busyPages, shortLogBytes = 4, 4 * price.PageLogBytes
	pages := s.unacked()
	s.Acked = acked
	s.Seal()
	for i := 0; i < len(pages) && pages[i].Index <= acked/price.PageNumbers; i++ {
		p := &pages[i]
		var live int32
		if p.Index == acked/price.PageNumbers && p.Seen>>(acked%price.PageNumbers+1) != 0 {
			if len(pages)-i > busyPages && len(p.Log) <= shortLogBytes {
				break
			}
			live = p.liveBytesBeyond(acked)
		}
		freed, p.liveBytes = freed+int64(p.liveBytes-live), live
	}
	s.LiveBytes -= freed
	return freed
}

// liveBytesBeyond need not check the log, since no answer depends on it.
func (p *Page) liveBytesBeyond(acked uint64) (live int32) {
	for o, rest := (logged{}), p.Log; len(rest) > 0; {
		if o, rest = p.cut(rest); o.Number > acked {
			live += o.chunkBytes()
		}
	}
	return live
}

// WaitsFor reports whether a number is the lowest that its client has no reply to, and higher ones have run. The session may be nil.
func (s *Session) WaitsFor(n *command.Numbering) bool {
	if s == nil || len(s.Pages) == 0 || n.Number != max(n.Acked, s.Acked)+1 {
		return false
	}
	last := &s.Pages[len(s.Pages)-1]
	return last.Seen != 0 && last.Index*price.PageNumbers+uint64(bits.Len16(last.Seen))-1 > n.Number
}
