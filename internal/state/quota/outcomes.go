package quota

import (
	"encoding/binary"
	"iter"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// In a page's log, an outcome is its number in the page, its fingerprint, its reply's length, and the reply.
// The page's logCheck covers all of that, except that a long reply is stood for by a check which goes
// before it. Otherwise each copy of a short command could have all the long replies beside it read.
const longReplyBytes = 128

// logged is an outcome whose reply, if it is long, has not been checked yet.
type logged struct {
	number, fingerprint uint64
	unchecked           command.Reply
	// longCheck is the check that goes before a long reply.
	longCheck uint32
}

// checkOfOutcome is an outcome's part of the logCheck. It is not taken from the log's bytes, since
// to read those back would wait for memory that was last used a barrier ago.
func checkOfOutcome(number, fingerprint uint64, replyCheck uint32) uint32 {
	return table.CheckOfWords(fingerprint, number%(1<<8)<<32|uint64(replyCheck), 0)
}

func (l *logged) check() uint32 {
	if len(l.unchecked) >= longReplyBytes {
		return checkOfOutcome(l.number, l.fingerprint, l.longCheck)
	}
	return checkOfOutcome(l.number, l.fingerprint, table.CheckOfBytes(l.unchecked))
}

func (p *page) appendToLog(o outcome) {
	replyCheck := table.CheckOfBytes(o.reply)
	log := binary.AppendUvarint(le.AppendUint64(append(p.log, byte(o.number%pageNumbers)), o.fingerprint), uint64(len(o.reply)))
	if len(o.reply) >= longReplyBytes {
		log = le.AppendUint32(log, replyCheck)
	}
	p.log = append(log, o.reply...)
	p.logCheck += checkOfOutcome(o.number, o.fingerprint, replyCheck)
}

const damagedOutcomes = table.Damage("the outcomes of a client session")

// cut takes the first outcome from a part of the log.
func (p *page) cut(log []byte) (o logged, rest []byte) {
	const lengthAt, checkBytes = 1 + 8, 4
	length, size := binary.Uvarint(log[min(lengthAt, len(log)):])
	start := uint64(lengthAt + size)
	if length >= longReplyBytes {
		start += checkBytes
	}
	end := start + length
	if size <= 0 || max(length, end) > uint64(len(log)) {
		panic(damagedOutcomes)
	}
	o = logged{p.index*pageNumbers + uint64(log[0]), le.Uint64(log[1:]), log[start:end:end], 0}
	if length >= longReplyBytes {
		o.longCheck = le.Uint32(log[start-checkBytes:])
	}
	return o, log[end:]
}

func (p *page) verifyLog() {
	p.verify()
	var check uint32
	for o, rest := (logged{}), p.log; len(rest) > 0; check += o.check() {
		o, rest = p.cut(rest)
	}
	if check != p.logCheck {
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
