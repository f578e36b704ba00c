package replies

import (
	"encoding/binary"
	"hash/crc32"
	"iter"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/changes"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/price"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// In a page's log, an outcome is its number in the page, its fingerprint unless that is zero, its reply's length, and
// the reply. The page's logCheck covers all of that, except that a long reply is stood for by a check which goes
// before it. Otherwise each copy of a short command could have all the long replies beside it read.
const (
	longReplyBytes = 128
	// fingerprintBit shares a byte with the number.
	fingerprintBit = 1 << 7
)

// logged is an outcome whose reply, if it is long, has not been checked yet.
type logged struct {
	Number, Fingerprint uint64
	unchecked           command.Reply
	// longCheck is the check that goes before a long reply.
	longCheck uint32
}

// addition gathers outcomes for one page. Its log was last used a barrier ago, and is slow to reach, so they go there together.
type addition struct {
	session          *Session
	page             *Page
	seen, ran, count uint16
	log              []byte
	// logCheck is the page's, extended over the first checkedBytes of log.
	logCheck     uint32
	checkedBytes int
	// What they take in a chunk: all of them, and those beyond the session's acked.
	chunkBytes, liveBytes int32
}

// Add takes the outcome of a number of the page.
func (a *addition) Add(number, fingerprint uint64, reply command.Reply) {
	if place := byte(number % price.PageNumbers); fingerprint == 0 && len(reply) < longReplyBytes {
		a.log = append(a.log, place, byte(len(reply)))
		a.log = append(a.log, reply...)
	} else {
		a.addInFull(place, fingerprint, reply)
	}
	if a.seen, a.count = a.seen|BitOf(number), a.count+1; entry.HasRun(reply) {
		a.ran |= BitOf(number)
	}
	if a.chunkBytes += entry.OutcomeChunkBytes(reply); number > a.session.Acked {
		a.liveBytes += entry.OutcomeChunkBytes(reply)
	}
}

func (a *addition) addInFull(place byte, fingerprint uint64, reply command.Reply) {
	log := append(a.log, place)
	if fingerprint != 0 {
		log = record.Le.AppendUint64(append(a.log, place|fingerprintBit), fingerprint)
	}
	if log = binary.AppendUvarint(log, uint64(len(reply))); len(reply) >= longReplyBytes {
		log = record.Le.AppendUint32(log, table.CheckOfBytes(reply))
		a.logCheck, a.checkedBytes = crc32.Update(a.logCheck, changes.Castagnoli, log[a.checkedBytes:]), len(log)+len(reply)
	}
	a.log = append(log, reply...)
}

// begin empties the addition, and aims it at a page that has been verified.
func (a *addition) begin(s *Session, p *Page) {
	a.session, a.page, a.log, a.logCheck = s, p, a.log[:0], p.logCheck
	a.seen, a.ran, a.count, a.checkedBytes, a.chunkBytes, a.liveBytes = 0, 0, 0, 0, 0, 0
}

// moveToPage is for a page that has room. It leaves the totals of sessions to the caller.
func (a *addition) moveToPage() {
	p := a.page
	p.Log, p.logCheck = append(p.Log, a.log...), crc32.Update(a.logCheck, changes.Castagnoli, a.log[a.checkedBytes:])
	p.Seen, p.ran, p.Count, p.liveBytes = p.Seen|a.seen, p.ran|a.ran, p.Count+a.count, p.liveBytes+a.liveBytes
	p.seal()
}

const damagedOutcomes = table.Damage("the outcomes of a client session")

// cut takes the first outcome from a part of the log that is not empty.
func (p *Page) cut(log []byte) (o logged, rest []byte) {
	const checkBytes = 4
	lengthAt := 1
	if log[0]&fingerprintBit != 0 {
		lengthAt += 8
	}
	length, size := binary.Uvarint(log[min(lengthAt, len(log)):])
	start := uint64(lengthAt + size)
	if length >= longReplyBytes {
		start += checkBytes
	}
	end := start + length
	if size <= 0 || max(length, end) > uint64(len(log)) {
		panic(damagedOutcomes)
	}
	o = logged{Number: p.Index*price.PageNumbers + uint64(log[0]%price.PageNumbers), unchecked: log[start:end:end]}
	if lengthAt > 1 {
		o.Fingerprint = record.Le.Uint64(log[1:])
	}
	if length >= longReplyBytes {
		o.longCheck = record.Le.Uint32(log[start-checkBytes:])
	}
	return o, log[end:]
}

func (p *Page) verifyLog() {
	p.verify()
	var check uint32
	unchecked := p.Log
	for o, rest := (logged{}), p.Log; len(rest) > longReplyBytes; {
		if o, rest = p.cut(rest); len(o.unchecked) >= longReplyBytes {
			check, unchecked = crc32.Update(check, changes.Castagnoli, unchecked[:len(unchecked)-len(rest)-len(o.unchecked)]), rest
		}
	}
	if crc32.Update(check, changes.Castagnoli, unchecked) != p.logCheck {
		panic(damagedOutcomes)
	}
}

func (p *Page) Outcomes(yield func(logged) bool) { p.outcomesFrom(0)(yield) }

// outcomesFrom begins at a place in the log.
func (p *Page) outcomesFrom(start int) iter.Seq[logged] {
	return func(yield func(logged) bool) {
		p.verifyLog()
		for o, rest := (logged{}), p.Log[start:]; len(rest) > 0; {
			if o, rest = p.cut(rest); !yield(o) {
				return
			}
		}
	}
}

func (l logged) chunkBytes() int32 { return entry.OutcomeChunkBytes(l.unchecked) }

func (l logged) Verified() entry.Outcome {
	if len(l.unchecked) >= longReplyBytes && table.CheckOfBytes(l.unchecked) != l.longCheck {
		panic(damagedOutcomes)
	}
	return entry.Outcome{Number: l.Number, Fingerprint: l.Fingerprint, Reply: l.unchecked}
}
