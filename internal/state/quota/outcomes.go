package quota

import (
	"encoding/binary"
	"hash/crc32"
	"iter"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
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
	number, fingerprint uint64
	unchecked           command.Reply
	// longCheck is the check that goes before a long reply.
	longCheck uint32
}

// addition gathers outcomes for one page. Its log was last used a barrier ago, and is slow to reach, so they go there together.
type addition struct {
	session          *session
	page             *page
	seen, ran, count uint16
	log              []byte
	// logCheck is the page's, extended over the first checkedBytes of log.
	logCheck     uint32
	checkedBytes int
	// What they take in a chunk: all of them, and those beyond the session's acked.
	chunkBytes, liveBytes int32
}

func (a *addition) add(o outcome) {
	log := a.log
	if place := byte(o.number % pageNumbers); o.fingerprint == 0 {
		log = append(log, place)
	} else {
		log = le.AppendUint64(append(log, place|fingerprintBit), o.fingerprint)
	}
	if log = binary.AppendUvarint(log, uint64(len(o.reply))); len(o.reply) >= longReplyBytes {
		log = le.AppendUint32(log, table.CheckOfBytes(o.reply))
		a.logCheck, a.checkedBytes = crc32.Update(a.logCheck, castagnoli, log[a.checkedBytes:]), len(log)+len(o.reply)
	}
	a.log = append(log, o.reply...)
	a.count++
	if a.seen |= bitOf(o.number); o.hasRun() {
		a.ran |= bitOf(o.number)
	}
	if a.chunkBytes += o.chunkBytes(); o.number > a.session.acked {
		a.liveBytes += o.chunkBytes()
	}
}

// begin empties the addition, and aims it at a page that has been verified.
func (a *addition) begin(s *session, p *page) {
	a.session, a.page, a.log, a.logCheck = s, p, a.log[:0], p.logCheck
	a.seen, a.ran, a.count, a.checkedBytes, a.chunkBytes, a.liveBytes = 0, 0, 0, 0, 0, 0
}

// moveToPage leaves the totals of sessions to the caller.
func (a *addition) moveToPage() {
	p := a.page
	if len(p.log)+len(a.log) > cap(p.log) {
		p.log = append(make([]byte, 0, len(p.log)+withSlack(len(a.log))), p.log...)
	}
	p.log, p.logCheck = append(p.log, a.log...), crc32.Update(a.logCheck, castagnoli, a.log[a.checkedBytes:])
	p.seen, p.ran, p.count, p.liveBytes = p.seen|a.seen, p.ran|a.ran, p.count+a.count, p.liveBytes+a.liveBytes
	p.seal()
}

const damagedOutcomes = table.Damage("the outcomes of a client session")

// cut takes the first outcome from a part of the log that is not empty.
func (p *page) cut(log []byte) (o logged, rest []byte) {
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
	o = logged{number: p.index*pageNumbers + uint64(log[0]%pageNumbers), unchecked: log[start:end:end]}
	if lengthAt > 1 {
		o.fingerprint = le.Uint64(log[1:])
	}
	if length >= longReplyBytes {
		o.longCheck = le.Uint32(log[start-checkBytes:])
	}
	return o, log[end:]
}

func (p *page) verifyLog() {
	p.verify()
	var check uint32
	unchecked := p.log
	for o, rest := (logged{}), p.log; len(rest) > longReplyBytes; {
		if o, rest = p.cut(rest); len(o.unchecked) >= longReplyBytes {
			check, unchecked = crc32.Update(check, castagnoli, unchecked[:len(unchecked)-len(rest)-len(o.unchecked)]), rest
		}
	}
	if crc32.Update(check, castagnoli, unchecked) != p.logCheck {
		panic(damagedOutcomes)
	}
}

func (p *page) outcomes(yield func(logged) bool) { p.outcomesFrom(0)(yield) }

// outcomesFrom begins at a place in the log.
func (p *page) outcomesFrom(start int) iter.Seq[logged] {
	return func(yield func(logged) bool) {
		p.verifyLog()
		for o, rest := (logged{}), p.log[start:]; len(rest) > 0; {
			if o, rest = p.cut(rest); !yield(o) {
				return
			}
		}
	}
}

func (l logged) chunkBytes() int32 { return outcome{reply: l.unchecked}.chunkBytes() }

func (l logged) verified() outcome {
	if len(l.unchecked) >= longReplyBytes && table.CheckOfBytes(l.unchecked) != l.longCheck {
		panic(damagedOutcomes)
	}
	return outcome{l.number, l.fingerprint, l.unchecked}
}
