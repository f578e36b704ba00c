package session

import (
	"encoding/binary"
	"time"
	"unsafe"

	"github.com/tallyhouse/tallyhouse/internal/serving/admit"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

const (
	// FullPackBytes is a pack that would gain nothing by waiting for more.
	FullPackBytes = 32 << 10
	// fullPackCommands would make such a pack, at a common size.
	fullPackCommands = 512

	// A tag on a link is a pack's position there, and then an entry's index in so many bits.
	indexBits   = 10
	mostEntries = 1 << indexBits
)

// pack is one sending to one replica. Its bytes are the only copy of its commands that the client keeps.
type pack struct {
	Send
	link     *link
	position uint64
	entries  []entry
	runs     []run

	// open counts the entries that have had no reply, and kept those of them that are no strays' copies.
	open, kept int
	// wanted is an index before which nobody waits for a reply.
	wanted int

	sentAt time.Duration
	// overdueAt is when its commands are due for a second copy, even if nothing else is wrong with the replica.
	overdueAt time.Duration
	// datedBy is the cluster's time at zero by which its tries were dated.
	datedBy time.Time
}

// run is what some commands of a pack share, since they came in one submission.
type run struct {
	source  *Source
	holding *admit.Holding
	// session is that of those which have a number of this client's.
	session *session

	arrivedAt, patientUntil time.Duration
	// date is as in submit.Terms, once a command has needed it.
	date                command.Time
	patient, persistent bool
}

// entry is one command of a pack.
type entry struct {
	// tag is its source's, and place its position in that one's line.
	tag, place uint64
	// number is its session's. In a stray's copy it is the life that the stray then had.
	number uint64
	// stray, unless nil, has taken the command over. All but the marks isOpen and namesOthers are then void.
	stray *stray

	// Its body, without any number of this client's, is the size bytes before end.
	end, size uint32
	cost, run uint16
	form      form
	marks     marks
}

// form is how a command goes on the wire.
type form uint8

const (
	// A bare command is a read, which is harmless to repeat.
	bare form = iota
	// A foreign one has the number of a client further out, or may run twice.
	foreign
	// A numbered one has a number in one of this client's sessions.
	numbered
	// So has a chained one. It runs only after the numbers that it names, leaves an outcome even if it reads, and cannot use a runner.
	chained
	// An unformed one is a stray that has given up its number. Its next copy decides.
	unformed
)

func (f form) hasOurNumber() bool { return f == numbered || f == chained }

type marks uint16

const (
	isOpen      marks = 1 << iota // no reply has come
	holdsCredit                   // it counts against the credit
	inLine                        // it has a place in its source's line
	namesOthers                   // it is chained, and has predecessors
	hasID                         // its reply may depend on its date
	isStrict                      // which its body leaves out if it has a number
	mayWait                       // in a runner, so it counts against its user's part of the links
	inCallLimit                   // it has a place in its user's admit.CallLimit
	isSpecial                     // its outcome needs a stray's attention for some other reason

	uncommon = mayWait | inCallLimit | isSpecial
)

// entryRef names an entry that is open, and that no stray has taken over.
type entryRef struct {
	pack  *pack
	index int
}

// takes reports whether a command may join the pack. An old reserve must not get fresh ones refused.
func (p *pack) takes(owner command.Owner, date command.Time) bool {
	return p.For == owner && (date == 0 || p.Date == 0 || p.Date == date) && len(p.entries) < mostEntries
}

// write encodes a command as the next item, and returns its entry, for the caller to complete.
func (p *pack) write(cmd command.Command, f form, n *command.Numbering, after command.Predecessors) *entry {
	size := len(cmd)
	if n.Chained = f == chained; f.hasOurNumber() {
		size += n.HeadBytes(after)
	}
	item := binary.AppendUvarint(binary.AppendUvarint(p.Commands, p.position<<indexBits|uint64(len(p.entries))), uint64(size))
	if f.hasOurNumber() {
		p.Commands = submit.Pack(n.AppendWith(item, after, cmd))
	} else {
		p.Commands = append(item, cmd...)
	}
	p.entries = append(p.entries, entry{end: uint32(len(p.Commands)), size: uint32(len(cmd)), form: f, marks: isOpen})
	p.open++
	p.link.sent++
	return &p.entries[len(p.entries)-1]
}

// body returns an entry's command, which lies in the pack.
func (p *pack) body(e *entry) command.Command {
	return command.Command(p.Commands[e.end-e.size : e.end : e.end])
}

// allowUntil lengthens the pack's one timeout, since no command may be dropped for another's haste.
func (p *pack) allowUntil(until, longest time.Duration) {
	p.Timeout = max(p.Timeout, min(until-p.sentAt, longest), time.Millisecond)
}

// isWanted reports whether anybody still waits for a reply to one of its entries.
func (p *pack) isWanted() bool {
	if p.kept > 0 {
		return true
	}
	for p.wanted < len(p.entries) && p.entries[p.wanted].liveStray() == nil {
		p.wanted++
	}
	return p.wanted < len(p.entries)
}

// liveStray returns the stray of which the entry is an open copy, or nil if a reply would no longer matter to it.
func (e *entry) liveStray() *stray {
	if cmd := e.stray; cmd != nil && e.marks&isOpen != 0 && cmd.life == e.number {
		return cmd
	}
	return nil
}

// isKept reports whether the command is still on the common way.
func (e *entry) isKept() bool { return e.stray == nil && e.marks&isOpen != 0 }

// mostSpareBytes is several round trips' worth of packs.
const mostSpareBytes = 8 << 20

// sparePacks are kept with their buffers.
type sparePacks struct {
	packs []*pack
	bytes int
}

func (p *pack) memory() int {
	return int(unsafe.Sizeof(*p)) + cap(p.Commands) + cap(p.entries)*int(unsafe.Sizeof(entry{})) + cap(p.runs)*int(unsafe.Sizeof(run{}))
}

func (s *sparePacks) take() *pack {
	last := len(s.packs) - 1
	if last < 0 {
		return new(pack)
	}
	p := s.packs[last]
	s.packs[last], s.packs, s.bytes = nil, s.packs[:last], s.bytes-p.memory()
	return p
}

func (s *sparePacks) put(p *pack) {
	if s.bytes+p.memory() > mostSpareBytes {
		return
	}
	clear(p.entries) // or they would keep connections that have closed
	clear(p.runs)
	*p = pack{Send: Send{Commands: p.Commands[:0]}, entries: p.entries[:0], runs: p.runs[:0]}
	s.packs, s.bytes = append(s.packs, p), s.bytes+p.memory()
}
