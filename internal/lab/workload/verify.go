package workload

import "time"

// seenKeys is the size of each stream's cache of the latest balances.
const seenKeys = 1024

type sighting struct {
	key     uint32
	known   bool
	balance int64
}

// holdMargin is how early the store's clock may make a hold lapse.
const holdMargin = int64(time.Second)

// One TH.ONCE in repeatOnceEvery is sent again, to see that it charges nothing.
const repeatOnceEvery = 8

// expectTrend notes the latest balance that this worker has seen on the key. If
// balances move one way only, an answer behind it is stale, or lost a charge.
func (w *worker) expectTrend(f *flight) {
	if s := &w.seen[f.stream][f.keys[0]%seenKeys]; s.known && s.key == f.keys[0] {
		f.expect, f.expected = s.balance, true
	}
}

// follows checks that a request which left this balance, having changed it by
// delta, keeps to the stream's trend.
func (w *worker) follows(p *plan, f *flight, balance, delta int64) bool {
	if p.trend == 0 {
		return true
	}
	if s := &w.seen[f.stream][f.keys[0]%seenKeys]; !s.known || s.key != f.keys[0] || p.trend*(balance-s.balance) > 0 {
		*s = sighting{f.keys[0], true, balance}
	}
	before := balance - delta
	return p.trend*(before-p.Initial) >= 0 && (!f.expected || p.trend*(before-f.expect) >= 0)
}

// verify checks w.reply as far as one client can, and books what it charged.
func (w *worker) verify(f *flight) bool {
	p, r, n := &w.source.streams[f.stream], &w.reply, int64(f.Amount)
	switch f.Op {
	case Add:
		w.books(f, 0).Moved += n
		return r.kind == '+' && string(r.text) == "OK"
	case Set:
		return r.kind == '+' && string(r.text) == "OK"
	case Incr:
		w.books(f, 0).Moved += n
		return r.kind == ':' && w.follows(p, f, r.ints[0], n)
	case Get:
		balance, ok := r.counter()
		return ok && w.follows(p, f, balance, 0)
	case Take, Window, Slide:
		return r.count == 4 && p.limiterReplyFits(f.Op, r, n)
	case WholeRequest, Hold, Close:
		if p.ofAccounts {
			return w.verifyAccountCall(p, f)
		}
		return w.verifyChecks(p, f)
	case All:
		return r.count == 1+2*p.allKeys() && w.verifyAll(p, f)
	}
	if r.count != 2 || r.ints[0]&^1 != 0 {
		return false
	}
	if f.Op == Settle {
		return w.verifySettle(f, r.ints[0] == 1)
	}
	return w.verifyDebit(p, f, r.ints[0], r.ints[1])
}

func (w *worker) verifyDebit(p *plan, f *flight, granted, balance int64) bool {
	n := int64(f.Amount)
	switch {
	case f.repeat:
		return f.expect == 2*balance+granted || w.time > f.sent+p.ttlMs()*1e6/2 && w.doubtRepeat(f)
	case f.Op == Reserve && granted == 1:
		w.settleLater(p, f)
	case f.Op == Once && f.id%repeatOnceEvery == 0 && p.HoldMs == 0 && w.time-f.due < p.ttlMs()*1e6/4:
		w.sequels[f.stream].push(flight{Request: f.Request, due: w.time, repeat: true, expect: 2*balance + granted})
		fallthrough
	default:
		w.books(f, 0).Moved -= granted * n
	}
	return verdictFits(granted, balance, n) && w.follows(p, f, balance, -granted*n)
}

// settleLater is for a reserve that was granted.
func (w *worker) settleLater(p *plan, f *flight) {
	if p.abandons(&f.Request) {
		return
	}
	n := int64(f.Amount)
	// Until it is settled, the hold may be open or may have lapsed.
	w.books(f, 0).MayFall += n
	settle := flight{Request: f.Request, due: w.time + p.HoldMs*1e6, expect: f.sent + p.safeNanos}
	settle.Op, settle.held, settle.Amount = Settle, f.Amount, int32(f.id%uint64(n+1))
	w.sequels[f.stream].push(settle)
}

// doubtRepeat allows for a repeat so slow that its id may have been forgotten.
func (w *worker) doubtRepeat(f *flight) bool {
	w.books(f, 0).MayFall += int64(f.Amount)
	return true
}

func verdictFits(granted, balance, n int64) bool {
	return granted == 1 && balance >= 0 || granted == 0 && balance < n
}

func (w *worker) verifySettle(f *flight, found bool) bool {
	books := w.books(f, 0)
	books.MayFall -= int64(f.held)
	if found {
		books.Moved -= int64(f.Amount)
	}
	return found || w.time > f.expect || w.source.streams[f.stream].has("set")
}

func (w *worker) verifyAll(p *plan, f *flight) bool {
	granted, n := w.reply.ints[0], int64(f.Amount)
	room, ok := int64(1), true
	for key := range p.allKeys() {
		had, balance := w.reply.ints[1+2*key], w.reply.ints[2+2*key]
		w.books(f, key).Moved -= granted * n
		room &= had
		ok = ok && verdictFits(had, balance-(had-granted)*n, n)
	}
	return ok && granted == room && w.follows(p, f, w.reply.ints[2], -granted*n)
}

func (p *plan) limiterReplyFits(op Op, r *frame, n int64) bool {
	granted, remaining, retry, reset := r.ints[0], r.ints[1], r.ints[2], r.ints[3]
	switch {
	case remaining < 0 || reset < 0 || reset > p.PeriodMs+bit(op == Slide)*p.PeriodMs/16+1:
		return false
	case granted == 1:
		return retry == 0 && remaining <= p.Limit-n
	case n > p.Limit:
		return granted == 0 && retry == -1
	}
	return granted == 0 && remaining < n && retry > 0 && retry <= reset
}

// doubt books a request that may or may not have run.
func (w *worker) doubt(f *flight) {
	switch n := int64(f.Amount); f.Op {
	case Add, Incr:
		w.books(f, 0).MayRise += n
	case Debit, Reserve, Once:
		w.books(f, 0).MayFall += n
	case WholeRequest:
		for c, books := range w.counterBooks(&w.source.streams[f.stream], f) {
			books.MayFall += f.amountFor(c)
		}
	case All:
		for key := range w.source.streams[f.stream].allKeys() {
			w.books(f, key).MayFall += n
		}
	}
	w.traffic.Unknown++
}

func (w *worker) books(f *flight, key int) *Books {
	return &w.traffic.Streams[f.stream].Books[f.keys[key]%auditGroups]
}
