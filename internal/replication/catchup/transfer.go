package catchup

import (
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/wire"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/checkpoint"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/store"
)

// Offer is what a peer can give. It is zero for one that cannot help.
type Offer struct {
	checkpoint.Offer
	// The history after HistoryFrom is in the newer half of its log, so it
	// will still be there when a state has been loaded.
	HistoryFrom uint64
	// LogEnd is the position up to which its log is durable.
	LogEnd uint64
}

// Write encodes the offer.
func (o Offer) Write(w *wire.Writer) {
	w.Uint(o.Head)
	w.Uint(o.ChangesFrom)
	w.Uint(o.ExpiringBefore)
	w.Uint(o.HistoryFrom)
	w.Uint(o.LogEnd)
}

// ReadOffer reads what Write wrote.
func ReadOffer(r *wire.Reader) Offer {
	return Offer{checkpoint.Offer{Head: r.Uint(), ChangesFrom: r.Uint(), ExpiringBefore: r.Uint()}, r.Uint(), r.Uint()}
}

// Transfer decides which chunks to ask of whom. It keeps bundleSlots streams open,
// each with its share of the read-ahead, so the pace is whatever the link and the disks allow.
type Transfer struct {
	Config
	history *HistoryReader
	// received is the cut that each chunk has reached on the disk, or zero.
	received []uint64
	// target is the cut that all chunks are being brought to, once none is missing. When that
	// round began, the oldest chunk was lag extensions behind it.
	target, lag uint64
	donors      []donorState // by donor
	// turn is the donor that was last given a stream.
	turn int
	// whole holds the bundles that are waiting for the disk. The first may be on its way there.
	whole []wholeBundle
	// awaited is a cut that some chunks have reached and no donor offers, since the one that sent
	// them has died. It is zero if there is none. It has been waited for since awaitedAt.
	awaited   uint64
	awaitedAt time.Duration
	// gapAt is since when the chunks have been level, and the history that is coming has begun after every cut on offer.
	gapAt time.Duration
}

// donorState is what a Transfer knows of one donor.
type donorState struct {
	fetches [bundleSlots]fetch
	// It has owed a piece since waitingAt. overdue means that it has been asked again since.
	waitingAt time.Duration
	overdue   bool
	timeout   adaptiveTimeout
	// refused is the last cut that the donor could not serve, at refusedAt.
	refused   uint64
	refusedAt time.Duration
	// A chunk that we have is expiring if donors will soon drop the changes since its cut, after
	// which it would have to be fetched whole again. To renew it is to fetch those changes in
	// time. renewing means that the donor's last stream did that. Such streams follow one another
	// until no chunk is before renewBefore.
	renewing    bool
	renewBefore uint64
	// roundLogEnd is where its log ended when the last round began, or zero.
	roundLogEnd uint64
}

// fetch is one stream of bundles. Its slot is taken until they are all on the disk.
type fetch struct {
	inflow
	want    checkpoint.Want
	askedAt time.Duration
	// bundle is the part that has come of the one that is under way, and bytes all that has come.
	bundle   []byte
	bytes    int
	unstored int
}

type wholeBundle struct {
	data []byte
	of   *fetch
}

func (f *fetch) taken() bool { return f.streamID != 0 || f.unstored > 0 }

// claims reports whether other streams should leave the fetch's chunks alone. An
// overdue bundle may still come, but nothing waits for it.
func (s *donorState) claims(f *fetch) bool { return f.unstored > 0 || f.streamID != 0 && !s.overdue }

// owes reports whether the donor has some stream to send.
func (s *donorState) owes() bool {
	return slices.ContainsFunc(s.fetches[:], func(f fetch) bool { return f.streamID != 0 })
}

// NewTransfer goes on from what the store has received. It has the history that
// follows read when that is due.
func NewTransfer(history *HistoryReader, received []uint64) *Transfer {
	t := &Transfer{Config: history.Config, history: history, received: received, donors: make([]donorState, history.Replicas)}
	for i := range t.donors {
		t.donors[i].timeout = newAdaptiveTimeout(t.Timeout)
	}
	return t
}

// Progress counts the chunks that are here, at whatever cut.
func (t *Transfer) Progress() (done, total int) {
	for _, at := range t.received {
		done += int(min(at, 1))
	}
	return done, len(t.received)
}

// Gap measures what is left, for an estimate of the time. While chunks are missing, that is
// their share of the state. After that it is how many extensions the chunks are behind the
// furthest base among the peers. The first half of the chunks and the second hold different
// kinds of record, and size says how much each does.
func (t *Transfer) Gap(size store.SavedBytes, furthest uint64) (unit string, gap float64) {
	var missing, behind, all float64
	for chunk, at := range t.received {
		weight := float64(1 + size.Owners)
		if chunk >= len(t.received)/2 {
			weight = float64(1 + size.Dependents)
		}
		if all += weight; at == 0 {
			missing += weight
		}
		behind += weight * float64(furthest-min(at, furthest))
	}
	if missing > 0 {
		return "state", missing / all
	}
	return "changes", behind / all
}

// Storing reports whether some bundle is on its way to the disk.
func (t *Transfer) Storing() bool { return len(t.whole) > 0 }

// Awaited returns a cut that donors should be asked to reach, or zero.
func (t *Transfer) Awaited() uint64 { return t.awaited }

// Outcome is what the owner of a Transfer must do next, besides sending its requests.
type Outcome struct {
	// Install is the cut that all chunks have reached, if they are ready.
	Install uint64
	// ForgetAfter, if not zero, is the newest cut on offer. Some chunks have reached a later one,
	// from a donor that is gone, and no other donor has made such a cut in time. What was fetched
	// beyond it must be dropped.
	ForgetAfter uint64
}

// Advance asks each idle donor for what is most useful, and again for what is overdue.
// No cut before leastCut is of use, and none is on offer.
func (t *Transfer) Advance(now time.Duration, offers []Offer, leastCut uint64, send Send) Outcome {
	best := t.best(now, offers)
	oldest, newest := slices.Min(t.received), slices.Max(t.received)
	if newest <= best.Head {
		t.awaited = 0
	} else if t.awaited == 0 {
		t.awaited, t.awaitedAt = newest, now
	}
	// Once all chunks are level, at one cut, they wait only for the history that follows it.
	level := oldest == newest && oldest >= leastCut && !t.Storing()
	if !level || !t.history.beginsAfter(best.Head) {
		t.gapAt = now
	}
	switch {
	case best.Head == 0: // all that can be done is to ask again
	case oldest == 0 || oldest < best.ChangesFrom: // some chunk must still be fetched whole
		t.target, t.lag = 0, 0
		t.history.Stop(send)
	case t.awaited != 0 && now-t.awaitedAt > longestWait*t.Timeout && !t.Storing():
		return Outcome{ForgetAfter: best.Head}
	case t.awaited != 0:
		t.target = best.Head
	case level && t.gainsByAnotherRound(best.Head-min(oldest, best.Head), offers):
		t.beginRound(now, oldest, best.Head, offers, send)
	case level && t.history.follows(oldest, best.HistoryFrom):
		return Outcome{Install: oldest}
	case level && t.history.awaitsAnswer(): // it is about to tell whether this cut will do
	case level && t.history.streamID == 0 && oldest >= best.HistoryFrom:
		t.history.follow(now, oldest, t.reliable(offers), send)
	case t.target != best.Head && (t.target <= oldest || t.target < newest || !t.anyoneServes(now, offers)):
		t.beginRound(now, oldest, best.Head, offers, send)
	case now-t.gapAt > longestWait*t.Timeout: // the donors may need this replica to reach a later cut
		t.history.Stop(send)
	}
	for donor, offer := range offers {
		if offer.Head == 0 {
			t.Lost(donor) // or its chunks would stay claimed for ever
		}
		t.chase(now, donor, send)
	}
	for t.openStream(now, offers, best.ChangesFrom, send) {
	}
	return Outcome{}
}

// beginRound sets out to bring all chunks to a newer cut. Each round fetches the changes that
// were made during the one before, so rounds get shorter, until they take little more than a
// round trip. The donors may overwrite the history after the cut even in that time. So once
// rounds stop getting shorter, that history is fetched beside them. Before then it would only
// crowd a thin link.
func (t *Transfer) beginRound(now time.Duration, oldest, target uint64, offers []Offer, send Send) {
	lag := target - min(oldest, target)
	switch {
	case t.history.flowing():
	case t.lag != 0 && lag >= t.lag:
		t.history.follow(now, target, t.reliable(offers), send)
	default:
		t.history.Stop(send)
	}
	t.target, t.lag = target, lag
	for donor, offer := range offers {
		t.donors[donor].roundLogEnd = offer.LogEnd
	}
}

// heavyHistoryBytes of log keep an executor busy for about a tenth of a second.
const heavyHistoryBytes = 8 << 20

// gainsByAnotherRound reports that many commands have come during the last round, and that the next would be half
// as long at most. Under such a load the commands take far longer to apply than their changes take to fetch.
func (t *Transfer) gainsByAnotherRound(lag uint64, offers []Offer) bool {
	if lag == 0 || lag > t.lag/2 || t.history.streamID != 0 {
		return false
	}
	for donor, offer := range offers {
		if from := t.donors[donor].roundLogEnd; from != 0 && offer.LogEnd > from+heavyHistoryBytes {
			return true
		}
	}
	return false
}

// reliable returns a test for the donors that have something to offer. It leaves out those that
// are overdue, unless all are.
func (t *Transfer) reliable(offers []Offer) func(donor int) bool {
	prompt := func(donor int) bool { return offers[donor].Head != 0 && !t.donors[donor].overdue }
	for donor := range offers {
		if prompt(donor) {
			return prompt
		}
	}
	return func(donor int) bool { return offers[donor].Head != 0 }
}

// chase resumes a donor's streams that have lost a piece. It asks those that are silent
// how far they have got, which costs a thin link nothing and shows a loss at their end.
func (t *Transfer) chase(now time.Duration, donor int, send Send) {
	s := &t.donors[donor]
	limit, late := s.timeout.limit(), false
	for slot := range s.fetches {
		switch f := &s.fetches[slot]; {
		case f.streamID == 0:
		case f.lostPiece(now, t.Stall):
			f.inflow = inflow{streamID: t.NewStreamID(), at: f.at}
			t.ask(now, donor, slot, send)
		case now-f.askedAt > s.timeout.probeAfter():
			late = late || now-s.waitingAt > limit
			t.ask(now, donor, slot, send)
		}
	}
	if late {
		s.overdue = true
		s.timeout.ranOut()
	}
}

func (t *Transfer) streamBytes() int { return t.ReadAheadBytes / bundleSlots }

func (t *Transfer) ask(now time.Duration, donor, slot int, send Send) {
	f := &t.donors[donor].fetches[slot]
	f.askedAt = now
	room := max(t.streamBytes()-f.bytes+len(f.bundle), 1)
	send(donor, &Request{Slot: 1 + slot, StreamID: f.streamID, From: f.at, Bytes: uint64(room), Want: f.want})
}

// openStream gives the next donor that can use it one more stream, if the read-ahead has room. A
// donor that has no stream may always get one, or a silent donor could hold all of the read-ahead.
func (t *Transfer) openStream(now time.Duration, offers []Offer, changesFrom uint64, send Send) bool {
	open := 0
	for donor := range t.donors {
		open += t.donors[donor].streams()
	}
	for i := range t.donors {
		donor := (t.turn + 1 + i) % len(t.donors)
		s := &t.donors[donor]
		if offers[donor].Head == 0 || s.streams() > 0 && (s.overdue || open >= bundleSlots) {
			continue
		}
		want, ok := t.choose(now, s, offers[donor], changesFrom)
		if !ok {
			continue
		}
		if !s.owes() {
			s.waitingAt, s.overdue = now, false
		}
		slot := slices.IndexFunc(s.fetches[:], func(f fetch) bool { return !f.taken() })
		s.fetches[slot], t.turn = fetch{inflow: inflow{streamID: t.NewStreamID(), at: Cursor{Unit: uint64(want.First)}}, want: want}, donor
		t.ask(now, donor, slot, send)
		return true
	}
	return false
}

func (s *donorState) streams() (count int) {
	for i := range s.fetches {
		if s.fetches[i].taken() {
			count++
		}
	}
	return count
}

// best combines the offers: the newest cut of any, and the furthest that any reaches back. It
// leaves out donors that offer and do not deliver.
func (t *Transfer) best(now time.Duration, offers []Offer) (best Offer) {
	for donor, o := range offers {
		if s := &t.donors[donor]; o.Head == 0 || s.silent(now) || s.refuses(now, o.Head) {
			continue
		}
		if best.Head == 0 {
			best = o
		}
		best.Head, best.ChangesFrom, best.HistoryFrom = max(best.Head, o.Head), min(best.ChangesFrom, o.ChangesFrom), min(best.HistoryFrom, o.HistoryFrom)
	}
	return best
}

// silent reports a donor that has let several requests in a row go unanswered.
func (s *donorState) silent(now time.Duration) bool {
	return s.overdue && s.owes() && now-s.waitingAt > 8*s.timeout.least
}

func (t *Transfer) anyoneServes(now time.Duration, offers []Offer) bool {
	for donor, offer := range offers {
		if s := &t.donors[donor]; offer.Head >= t.target && !s.silent(now) && !s.refuses(now, t.target) {
			return true
		}
	}
	return false
}

// refuses forgets a refusal after a while, since a donor repairs what it could not read.
func (s *donorState) refuses(now time.Duration, cut uint64) bool {
	return s.refused == cut && now-s.refusedAt < s.timeout.limit()
}

// choose returns what to want of a donor, if there is anything.
func (t *Transfer) choose(now time.Duration, s *donorState, offer Offer, changesFrom uint64) (chosen checkpoint.Want, ok bool) {
	until := offer.Head
	if t.target != 0 {
		until = t.target
	}
	if until > offer.Head || s.refuses(now, until) {
		return chosen, false
	}
	claimed := t.claimed()
	want := func(useful func(at uint64) bool) bool {
		chosen = t.firstRun(offer, until, claimed, useful)
		return chosen.First < chosen.End
	}
	missing := func(at uint64) bool { return at == 0 || at < changesFrom }
	expiring := func(at uint64) bool { return !missing(at) && at >= offer.ChangesFrom && at < s.renewBefore }
	if t.target != 0 {
		// Only when all donors that have a chunk's changes lack the target is it sent whole.
		s.renewing = false
		ok = want(func(at uint64) bool { return at >= offer.ChangesFrom }) || len(claimed) == 0 && want(func(uint64) bool { return true })
		return chosen, ok
	}
	// When cuts follow each other quickly, something is always expiring. So a round of
	// renewals takes turns with a stream of what is missing.
	if !s.renewing {
		s.renewBefore = offer.ExpiringBefore
	}
	s.renewing = want(expiring)
	ok = s.renewing || want(missing)
	return chosen, ok
}

// claimed lists what is on its way.
func (t *Transfer) claimed() (wants []checkpoint.Want) {
	for donor := range t.donors {
		s := &t.donors[donor]
		for i := range s.fetches {
			if s.claims(&s.fetches[i]) {
				wants = append(wants, s.fetches[i].want)
			}
		}
	}
	return wants
}

// firstRun finds the first run of useful chunks that are at one cut, and that nobody is
// sending. It keeps the run short, to leave some for the other streams. Expiring chunks cannot
// wait for a round trip each, so they share a run even if they are at different cuts, and all
// get the changes since the oldest of those.
func (t *Transfer) firstRun(offer Offer, until uint64, claimed []checkpoint.Want, useful func(at uint64) bool) checkpoint.Want {
	expiring := func(at uint64) bool {
		return at != 0 && offer.ChangesFrom <= at && at < min(offer.ExpiringBefore, until)
	}
	free := func(chunk int) bool {
		return !slices.ContainsFunc(claimed, func(w checkpoint.Want) bool { return w.First <= chunk && chunk < w.End })
	}
	for first, at := range t.received {
		if at >= until || !useful(at) || !free(first) {
			continue
		}
		end, limit := first+1, min(first+len(t.received)/bundleSlots, len(t.received))
		for end < limit && (t.received[end] == at || expiring(at) && expiring(t.received[end])) && free(end) {
			at, end = min(at, t.received[end]), end+1
		}
		return checkpoint.Want{First: first, End: end, Since: at, Until: until}
	}
	return checkpoint.Want{}
}

// Hear takes in a piece, and reports whether it belongs to some stream.
func (t *Transfer) Hear(now time.Duration, donor int, piece *Piece) (wanted bool) {
	s := &t.donors[donor]
	f := &s.fetches[piece.Slot-1]
	if f.streamID == 0 || piece.StreamID != f.streamID {
		return false
	}
	s.timeout.saw(now - s.waitingAt)
	s.waitingAt, s.overdue, f.askedAt = now, false, now
	for _, p := range f.hear(now, piece) {
		f.bundle, f.bytes = append(f.bundle, p.Data...), f.bytes+len(p.Data)
		if p.Next.Unit != p.From.Unit {
			t.whole, f.bundle = append(t.whole, wholeBundle{f.bundle, f}), nil
			f.unstored++
		}
		// Only the bundle that is under way may run over the stream's room.
		if p.Last || f.bytes-len(f.bundle) >= t.streamBytes() || len(f.bundle) > maxBundleBytes {
			if f.streamID, f.bundle = 0, nil; f.bytes == 0 {
				s.refused, s.refusedAt = f.want.Until, now
			}
			break
		}
	}
	return true
}

// Unstored returns the next whole bundle, if there is one. It stays the next until Stored.
func (t *Transfer) Unstored() (bundle []byte, ok bool) {
	if !t.Storing() {
		return nil, false
	}
	return t.whole[0].data, true
}

// Stored says that the next bundle has been dealt with, and what the store has now.
func (t *Transfer) Stored(received []uint64) {
	t.whole[0].of.unstored--
	t.whole, t.received = slices.Delete(t.whole, 0, 1), received
}

// Lost says that a donor's connections have closed, and its streams with them.
func (t *Transfer) Lost(donor int) {
	for i := range t.donors[donor].fetches {
		f := &t.donors[donor].fetches[i]
		f.inflow, f.bundle = inflow{}, nil
	}
}
