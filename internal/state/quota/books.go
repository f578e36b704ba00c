package quota

import (
	"encoding/binary"
	"math"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// A key that is spent under a plan has books: what it has used in its latest periods. They are a record among the
// ids, and only commands on the key touch them. The counter itself knows nothing of them, so no top-up, expiry
// or deletion of it can cancel an allowance or lose what was used.
//
// Nothing is entered while it is only held, and a close is entered in the period in which it runs. So a
// period's figures only rise, and are final once the agreed clock has passed its end.

// keptPeriods is how many later periods must end before one is forgotten.
const keptPeriods = 3

// Books of hours, days or weeks outlast the month of their last use. Otherwise a
// move to a monthly plan would open a period with the start of one that has been invoiced.
const hourMs, hoursInAnyMonth = 3600_000, 32 * 24

// period is what a key has used in one, by who paid. Its times are Unix milliseconds.
type period struct {
	start, end int64
	// others were the SPEND's keys without a plan.
	allowance, balance, others int64
}

func (p *period) used() int64 { return sumOrMost(sumOrMost(p.allowance, p.balance), p.others) }

// sumOrMost adds two amounts that are not negative.
func sumOrMost(a, b int64) int64 { return a + min(b, math.MaxInt64-a) }

func (p *period) append(dst []byte) []byte {
	for _, n := range [...]int64{p.start, p.end - p.start, p.allowance, p.balance, p.others} {
		dst = binary.AppendUvarint(dst, uint64(n))
	}
	return dst
}

func (p *period) decode(r *command.Reader) {
	p.start = int64(r.Uvarint())
	p.end, p.allowance, p.balance, p.others = p.start+int64(r.Uvarint()), int64(r.Uvarint()), int64(r.Uvarint()), int64(r.Uvarint())
}

// books are the contents of that record.
type books struct {
	open period // the latest, which may have ended
	// carried counts against the open period's allowance, though an earlier one used it. See leadIn.
	carried int64
	// longestMs is that of the calendar with the longest periods under which the open one has been used.
	longestMs int64
	aside     asidePeriods
	// ahead is how much sooner than once a period its allowances have come, in parts of a wholePeriod. It is less than half of one.
	ahead int64
	// unalerted is 100 less the percentage of the allowance that was gone when they were last written. See noteThreshold.
	unalerted int64
	// closed are the periods before it in which anything was used, encoded, the latest first.
	closed []byte
	// lent is what SPENDs whose last key this is have drawn of an allowance that others held, and still lack. See placeDebt and repay.
	lent int64
	// inFormat8 is not stored. It says by which rules they turn and are written.
	inFormat8 bool
}

// The shape of books is one byte: twice the number of their periods aside, and one if lent follows those.
// If longShape is added, ahead and unalerted come first.
const longShape, mostShape = 0x78, 0x7f

// pastBytes is the room of the closed periods and those aside. One of the latter takes three bytes or more.
const (
	pastBytes = keptPeriods*maxPeriodBytes + maxAsideBytes - 1 - 9
	_         = uint(longShape/2 - 1 - pastBytes/3)
	_         = uint(mostShape - longShape - 2*mostAside - 1)
)

const (
	maxPeriodBytes = 2*7 + 3*9
	maxBooksBytes  = markedHeadBytes + 9 + 7 + maxAsideBytes + (1+keptPeriods)*maxPeriodBytes
)

// decode takes no bytes as empty books. It copies what it keeps.
func (b *books) decode(contents []byte) {
	r := command.NewReader(contents)
	b.carried, b.longestMs = int64(r.Uvarint()), int64(r.Uvarint())
	shape := r.Uvarint()
	b.aside, b.lent, b.ahead, b.unalerted = b.aside[:0], 0, 0, 0
	if shape <= mostShape {
		if shape >= longShape {
			shape, b.ahead, b.unalerted = shape-longShape, int64(r.Uvarint()), int64(r.Uvarint())
		}
		b.aside.decode(&r, shape/2)
		if shape%2 == 1 {
			b.lent = int64(r.Uvarint())
		}
	} else {
		b.aside.decodeInFormat8(&r, shape)
	}
	b.open.decode(&r)
	b.closed = append(b.closed[:0], r.Rest()...)
}

func (b *books) append(dst []byte) []byte {
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(b.carried)), uint64(b.longestMs))
	if b.inFormat8 {
		dst = b.aside.appendInFormat8(dst)
	} else {
		if shape := byte(2*len(b.aside)) + byte(oneIf(b.lent > 0)); b.ahead == 0 && b.unalerted == 0 {
			dst = append(dst, shape)
		} else {
			dst = append(dst, longShape+shape, byte(b.ahead), byte(b.unalerted))
		}
		if dst = b.aside.append(dst); b.lent > 0 {
			dst = binary.AppendUvarint(dst, uint64(b.lent))
		}
	}
	return append(b.open.append(dst), b.closed...)
}

// periods yields those in which anything was used, the latest first.
func (b *books) periods(yield func(period) bool) {
	more := b.open.used() == 0 || yield(b.open)
	for r := command.NewReader(b.closed); more && !r.Done(); {
		var p period
		p.decode(&r)
		more = yield(p)
	}
}

// drawn is how much of the open period's allowance is gone.
func (b *books) drawn() int64 { return sumOrMost(b.carried, b.open.allowance) }

// closeOpen puts another period in the place of the open one.
func (b *books) closeOpen(next period) {
	closed, count := make([]byte, 0, maxBooksBytes), 0
	for p := range b.periods {
		if count++; count <= keptPeriods {
			closed = p.append(closed)
		}
	}
	b.open, b.closed = next, append(b.closed[:0], closed...)
}

// account is a key's books while a command works on them.
type account struct {
	books
	record *table.Key // nil until it is loaded
	// found is the record's deadline, or zero if there is none.
	found command.Time
	// hadPeriod is false if the record is missing or empty.
	hadPeriod bool
	// allowance and alerts are the plan's, and drawnBefore is what the command found gone of that.
	allowance, drawnBefore int64
	alerts                 []byte
	// alerted is the percentage up to which alerts were due when the books were last written.
	// wasLowered means that more are due already, since the allowance is smaller now.
	alerted    int64
	wasLowered bool
	// tried is what the checks that have been judged so far would take of the allowance.
	tried int64
	// turned means that the command found no open period. changed means that it has entered an amount or raised an alert, and only
	// then are the books written. So a look, which anybody may make under any plan, chooses no calendar.
	turned, changed bool
	// repaid means that the record's lent is too high.
	repaid  bool
	encoded []byte
}

// load reads the books that an op uses, and brings them to the cell's time.
func (a *account) load(ks *keyspace, op *command.Op, c *cell, p *command.Plan) (err error) {
	a.record = ks.booksKeyOf(op)
	record := decodeRemembered(ks.table.Get(a.record))
	if record.deadline <= c.now {
		record = remembered{}
	}
	a.decode(record.contents(command.TypeBooks))
	a.inFormat8, a.repaid = ks.format < format.Nine, false
	a.found, a.hadPeriod, a.tried = record.deadline, a.open.end != 0, 0
	longestMs := a.longestMs
	if ks.rules.periodsRunToTheirEnds {
		a.turned = a.followInFormat9(&p.Calendar, c.nowMs())
	} else {
		a.turned, err = a.follow(&p.Calendar, c.nowMs())
	}
	a.allowance, a.drawnBefore, a.alerts = p.Allowance, a.drawn(), append(a.alerts[:0], p.Alerts...)
	a.alerted = 100 - a.unalerted
	a.wasLowered = !ks.rules.alertsOnlyOnCrossing && !a.turned && a.longestMs == longestMs && a.percentGone() > a.alerted
	return err
}

// percentGone is that of the allowance, rounded down, and at most 100. Without an allowance it stays as it was.
func (a *account) percentGone() int64 {
	if a.allowance == 0 {
		return a.alerted
	}
	percent, _ := product(min(a.drawn(), a.allowance), 100).divide(a.allowance)
	return percent
}

// enter adds to one of the open period's figures.
func (a *account) enter(figure *int64, n int64) {
	*figure, a.changed = sumOrMost(*figure, n), a.changed || n > 0
}

// save writes the books, if they have changed.
func (a *account) save(rec *keyspace, c *cell) {
	if a.turned && (a.changed || a.hadPeriod) || a.changed && !rec.rules.booksLeaveKeyAlone {
		c.change() // even a missing key then remembers the time, so no later command falls in the period before
	}
	if !a.changed {
		return
	}
	if !rec.rules.alertsOnlyOnCrossing {
		a.unalerted = 100 - a.percentGone()
	}
	idleMs := keptPeriods * a.longestMs
	if !rec.rules.booksLeaveKeyAlone {
		idleMs = max(idleMs, min(a.longestMs, hourMs)*hoursInAnyMonth)
	}
	a.write(rec, a.append(a.encoded[:0]), max(a.found, command.Time(0).PlusMs(a.open.end+idleMs)))
}

// deleteBooks runs a KindDel with FlagBooks. Under an open advance a long key keeps empty books, since only those may have its name.
func (e *checker) deleteBooks(op *command.Op, c *cell) {
	a := account{record: e.booksKeyOf(op)}
	record := decodeRemembered(e.table.Get(a.record))
	hadPeriod := record.deadline > c.now && len(record.contents(command.TypeBooks)) > 0
	if hadPeriod && !e.rules.booksLeaveKeyAlone {
		c.change()
	}
	if !MayBeDigested(op.Key) || !e.deadlines.sumAfter(e.advancesOn(op.Key), c.now).positive() || record.deadline <= c.now {
		e.forget(a.record)
		return
	}
	a.write(e.keyspace, nil, record.deadline)
	e.out = command.AppendInt(e.out, oneIf(hadPeriod))
}

// keepUntil sees that the record is there until a time, if only as empty books, which choose no calendar.
// So a hold takes the room that its close will need. Of its contents only lent may change.
func (a *account) keepUntil(rec *keyspace, deadline command.Time) {
	if a.found >= deadline && !a.repaid {
		return
	}
	var contents []byte
	if a.found != 0 {
		contents = decodeRemembered(rec.table.Get(a.record)).contents(command.TypeBooks)
	}
	if a.repaid {
		var stored books
		stored.decode(contents)
		stored.lent = a.lent
		contents = stored.append(nil)
	}
	a.write(rec, append(a.encoded[:0], contents...), max(a.found, deadline))
}

// write takes contents that lie at the start of a.encoded.
func (a *account) write(rec *keyspace, contents []byte, deadline command.Time) {
	a.encoded = command.AppendBytes(append(contents, byte(command.TypeBooks)), contents)
	record := remembered{deadline: deadline, reply: a.encoded[len(contents):]}
	rec.putRemembered(a.record, record)
	rec.changedOnce(a.record, record)
}

// booksFootprint bounds the record of the books that an op uses.
func booksFootprint(op *command.Op) Footprint {
	return named(onceMemoryBytes, onceEntryBytes, len(op.Key)+command.MarkBytes+maxBooksBytes)
}

func booksChangeBytes(op *command.Op) int {
	if !op.UsesBooks() {
		return 0
	}
	return chunkBytes + onceEntryBytes + len(op.Key) + command.MarkBytes + maxBooksBytes
}

// findSource completes what a Finding says of a source, given that of its counter and hold.
//
// A full store must go on serving its customers, though their promotions have expired and their allowances need no
// counter. So a missing key is small growth: only a debt or a hold makes it, or for a moment the start of a period.
func (ks *finder) findSource(op *command.Op, key *table.Key, f found, most need) found {
	if op.N == 0 && !op.UsesBooks() { // it makes its key only to record the lapse of an advance
		f = found{need: f.need, prepaidBytes: f.paidBytes, unnumbered: true}
		if ks.advancesOn(op.Key) == 0 {
			f.need, f.prepaidBytes = needNothing, int32(opGrowth(op).MemoryBytes)
		}
	}
	if !op.Flags.Any(command.FlagHeld) {
		f.need = min(f.need, needSmallGrowth)
	}
	if f.need = ks.needAmongCrowds(op, key, min(most, f.need)); !op.UsesBooks() {
		return f
	}
	record, ofBooks := ks.booksKeyOf(op), needNew
	f.paidBytes = max(f.paidBytes-int32(booksFootprint(op).MemoryBytes), 0)
	paidForKey := f.paidBytes
	if b := ks.table.Get(record); decodeRemembered(b).deadline > ks.clock {
		ofBooks = needSmallGrowth
		f.paidBytes += int32(recordFootprint(spaceOnce, len(record.Name), len(b)).MemoryBytes)
		if most == needForHold { // a raise adds nothing to them, and a close one period, for which its draw has paid
			f.prepaidBytes += int32(booksFootprint(op).minus(recordFootprint(spaceOnce, len(record.Name), len(b))).MemoryBytes)
		}
	}
	if op.N == 0 && !op.Flags.Any(command.FlagHeld) { // a look writes no books
		f.prepaidBytes = int32(booksFootprint(op).MemoryBytes) - (f.paidBytes - paidForKey)
		return f
	}
	f.need = max(f.need, ks.orCrowded(min(most, ofBooks), record, op.Key, rememberedBytes+maxBooksBytes))
	return f
}

// appendAccountReads appends the books and the plans that an op uses.
func appendAccountReads(reads Reads, op *command.Op) Reads {
	for name := range op.Plans {
		reads = append(reads, command.Op{Kind: command.KindExpectID, Key: command.AppendPlanID(nil, name)})
	}
	return append(reads, command.Op{Kind: command.KindExpectID, Key: command.AppendBooksID(nil, op.Key)})
}

// Periods yields the end of each period in the entry of a key's books, and what was used in it. Any other entry has none.
func (e *Entry) Periods(yield func(end command.Time, used int64) bool) {
	var b books
	b.decode(remembered{reply: e.Reply}.contents(command.TypeBooks))
	b.periods(func(p period) bool { return yield(command.Time(0).PlusMs(p.end), p.used()) })
}
