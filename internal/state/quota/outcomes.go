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
	// covered is the bytes that count toward the logCheck.
	covered []byte
}

func (p *page) appendToLog(o outcome) {
	start := len(p.log)
	p.log = binary.AppendUvarint(le.AppendUint64(append(p.log, byte(o.number%pageNumbers)), o.fingerprint), uint64(len(o.reply)))
	if len(o.reply) < longReplyBytes {
		p.log = append(p.log, o.reply...)
		p.logCheck += table.CheckOfBytes(p.log[start:])
		return
	}
	p.log = le.AppendUint32(p.log, table.CheckOfBytes(o.reply))
	p.logCheck += table.CheckOfBytes(p.log[start:])
	p.log = append(p.log, o.reply...)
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
	o = logged{p.index*pageNumbers + uint64(log[0]), le.Uint64(log[1:]), log[start:end:end], log[:end]}
	if length >= longReplyBytes {
		o.covered = log[:start]
	}
	return o, log[end:]
}

func (p *page) verifyLog() {
	p.verify()
	var check uint32
	for o, rest := (logged{}), p.log; len(rest) > 0; check += table.CheckOfBytes(o.covered) {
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
	if len(l.unchecked) >= longReplyBytes && table.CheckOfBytes(l.unchecked) != le.Uint32(l.covered[len(l.covered)-4:]) {
		panic(damagedOutcomes)
	}
	return outcome{l.number, l.fingerprint, l.unchecked}
}
