package workload

import "cmp"

// flight is one attempt at a request.
type flight struct {
	Request
	// due is when the request was wanted, sent when this attempt was made, and firstSent when the first was.
	due, sent, firstSent int64
	// expect is what is known of the answer beforehand: the balance that it must
	// not fall behind, a repeat's first reply, or until when a hold is safe.
	expect   int64
	expected bool
	// repeat marks a TH.ONCE that has been answered once already.
	repeat bool
	// doubted marks a request that is safe to repeat, of which an earlier attempt may have run.
	doubted bool
	// abandoned marks an attempt whose gateway has moved on.
	abandoned bool
	attempt   uint8
}

// The kinds of failure that are not an error reply, which goes by its first word.
const (
	failedBroken   = "connection broke"
	failedTimeout  = "timed out"
	failedGaveUp   = "gave up"
	failedProtocol = "not RESP"
	failedBacklog  = "generator's backlog full"
	failedWrong    = "wrong answer"
)

// issue sends the next request. A sequel that is due takes the place of a new
// one, so that the rate is the workload's.
func (w *worker) issue(g *gateway, due int64) {
	var f flight
	if !w.takeSequel(&f) {
		w.source.Next(&f.Request)
		w.expectTrend(&f)
	}
	lagging := w.GiveUp > 0 && w.time-due > int64(longestLag)
	if f.due = due; lagging || w.inFlight >= maxInFlight || w.Backlog > 0 && g.conn.flights.size >= w.Backlog {
		w.mendCall(&f)
		w.finish(&f, failedBacklog)
		return
	}
	w.launch(g, &f)
}

func (w *worker) takeSequel(f *flight) bool {
	for i := range w.sequels {
		if q := &w.sequels[i]; q.size > 0 && q.first().due <= w.time {
			*f = q.pop()
			return true
		}
	}
	return false
}

func (w *worker) launch(g *gateway, f *flight) {
	c := g.conn
	f.sent, f.firstSent = w.time, cmp.Or(f.firstSent, w.time)
	*c.flights.push() = *f
	c.out = w.source.streams[f.stream].encode(c.out, &f.Request)
	w.inFlight++
	w.touch(c)
}

// land takes the oldest flight off a connection.
func (w *worker) land(c *conn) flight {
	w.inFlight--
	c.abandoned = max(c.abandoned-1, 0)
	return c.flights.pop()
}

// answered handles the reply in w.reply.
func (w *worker) answered(c *conn, raw []byte) {
	f := w.land(c)
	w.record(c, &f, raw)
	switch reply := &w.reply; {
	case reply.kind == '-':
		if g := c.gateway; reply.notServing() && !w.Stay && g.conn == c && w.time-g.settled > stepNanos {
			w.dial(g, w.elsewhere(g, c.address), 0)
		}
		w.traffic.example(reply.text)
		w.failed(&f, string(reply.errorCode()), reply.unknown(), reply.passing())
	case f.abandoned && f.Op.isSafeToRepeat():
		// The id is accounted for by whichever attempt the gateway waited on last.
	case w.Echo || w.verify(&f):
		w.finish(&f, "")
	default:
		w.traffic.wrong("%q got %q", w.source.streams[f.stream].encode(nil, &f.Request), raw)
		w.finish(&f, failedWrong)
	}
}

// lost handles the oldest flight of a connection that has ended.
func (w *worker) lost(c *conn, sent bool, why string) {
	f := w.land(c)
	if sent {
		w.record(c, &f, nil)
	}
	w.failed(&f, why, sent, true)
}

func (w *worker) failed(f *flight, why string, mayHaveRun, passing bool) {
	if f.Op.isSafeToRepeat() {
		f.doubted = f.doubted || mayHaveRun
	} else if mayHaveRun {
		w.doubt(f)
	}
	if f.abandoned || passing && w.retry(*f) {
		return
	}
	if f.doubted {
		w.doubt(f)
	}
	w.mendCall(f)
	w.finish(f, why)
}

// abandon stops waiting for a flight. Its reply still counts for the audit.
func (w *worker) abandon(f *flight) {
	moved := *f
	f.abandoned = true
	w.failed(&moved, failedGaveUp, moved.Op.isSafeToRepeat(), true)
}

// retry sends the request again, if the gateway would. Like a real one it does
// so even when that may charge twice. Holds are left to lapse instead.
func (w *worker) retry(f flight) bool {
	if int(f.attempt) >= min(w.Retries, 255) || f.Op == Reserve || f.Op == Settle || w.inFlight >= maxInFlight || w.dialContext.Err() != nil {
		return false
	}
	f.attempt++
	w.traffic.Retries++
	w.launch(w.nextGateway(), &f)
	return true
}

// finish measures a request that has ended, in failure if why is not empty.
func (w *worker) finish(f *flight, why string) {
	if f.abandoned || f.due < w.start {
		return
	}
	wait := w.time - f.due
	w.traffic.add(int(f.stream), f.due, wait, why)
	w.unpublished.add(wait, why == "")
}

func (w *worker) record(c *conn, f *flight, reply []byte) {
	if w.Recorder == nil {
		return
	}
	w.request = w.source.streams[f.stream].encode(w.request[:0], &f.Request)
	if w.block.Add(c.id, f.sent, w.time, w.request, reply); w.block.Full() {
		w.Recorder.Write(&w.block)
	}
}
