package catchup

import (
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/storage/checkpoint"
	"github.com/tallyhouse/tallyhouse/internal/wire"
)

// ParcelRequest asks for a piece of a parcel. The one at offset zero has the donor make it.
type ParcelRequest struct {
	Ticket uint64
	checkpoint.Want
	Offset int
}

// ParcelPiece is part of a parcel of TotalBytes, which is zero if the donor cannot make it.
type ParcelPiece struct {
	Ticket             uint64
	Offset, TotalBytes int
	Data               []byte
}

// maxParcelBytes is far beyond any parcel, whose size follows that of one chunk.
const maxParcelBytes = 1 << 30

// Write encodes the request.
func (m *ParcelRequest) Write(w *wire.Writer) {
	w.Uint(m.Ticket)
	w.Int(m.First)
	w.Int(m.End)
	w.Uint(m.Since)
	w.Uint(m.Until)
	w.Int(m.Offset)
}

// ReadParcelRequest reads what Write wrote.
func ReadParcelRequest(r *wire.Reader) *ParcelRequest {
	const maxChunks = 1 << 16
	return &ParcelRequest{
		r.Uint(), checkpoint.Want{First: r.Below(maxChunks), End: r.Below(maxChunks + 1), Since: r.Uint(), Until: r.Uint()},
		r.Below(maxParcelBytes),
	}
}

// Write encodes the piece.
func (m *ParcelPiece) Write(w *wire.Writer) {
	w.Uint(m.Ticket)
	w.Int(m.Offset)
	w.Int(m.TotalBytes)
	w.Bytes(m.Data)
}

// ReadParcelPiece reads what Write wrote.
func ReadParcelPiece(r *wire.Reader) *ParcelPiece {
	return &ParcelPiece{r.Uint(), r.Below(maxParcelBytes), r.Below(maxParcelBytes), r.Bytes()}
}

// Offer is what a peer can give. It is zero for one that cannot help.
type Offer struct {
	checkpoint.Offer
	// The history after HistoryFrom is in the newer half of its log, so it
	// will still be there when a state has been loaded.
	HistoryFrom uint64
}

// Write encodes the offer.
func (o Offer) Write(w *wire.Writer) {
	w.Uint(o.Head)
	w.Uint(o.ChangesFrom)
	w.Uint(o.FadingBefore)
	w.Uint(o.HistoryFrom)
}

// ReadOffer reads what Write wrote.
func ReadOffer(r *wire.Reader) Offer {
	return Offer{checkpoint.Offer{Head: r.Uint(), ChangesFrom: r.Uint(), FadingBefore: r.Uint()}, r.Uint()}
}

// Transfer decides which chunks to ask of whom. Each donor has one parcel under
// way, and one piece of it, so the pace is whatever the link and the disks allow.
type Transfer struct {
	Config
	// received is the cut that each chunk has reached on the disk, or zero.
	received []uint64
	// target is the cut that all chunks are being brought to, once none is missing.
	target  uint64
	fetches []fetch // by donor
	// awaited is a cut that some chunks have reached and no donor has, or zero.
	// That has been so since awaitedAt.
	awaited   uint64
	awaitedAt time.Duration
}

// fetch is the parcel that one donor is sending.
type fetch struct {
	ParcelRequest // the ticket is zero if there is none
	parcel        []byte
	askedAt       time.Duration
	// firstAskedAt is askedAt, unless the request is overdue and has been repeated.
	firstAskedAt time.Duration
	patience     patience
	// storing means that the parcel is whole, and on its way to the disk.
	storing bool
	// refused is the last cut that the donor could not serve, at refusedAt.
	refused   uint64
	refusedAt time.Duration
	// renewing means that the parcel only keeps chunks from fading. Such parcels follow
	// one another until no chunk is before renewBefore.
	renewing    bool
	renewBefore uint64
}

// claims reports whether other donors should leave the chunk alone. An overdue
// parcel may still come, but nothing waits for it.
func (f *fetch) claims(chunk int) bool {
	return f.Ticket != 0 && f.First <= chunk && chunk < f.End && (f.storing || f.askedAt == f.firstAskedAt)
}

// NewTransfer goes on from what the store has received.
func NewTransfer(config Config, received []uint64) *Transfer {
	t := &Transfer{Config: config, received: received, fetches: make([]fetch, config.Replicas)}
	for i := range t.fetches {
		t.fetches[i].patience.least = config.Patience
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

// Storing reports whether some parcel is on its way to the disk.
func (t *Transfer) Storing() bool {
	return slices.ContainsFunc(t.fetches, func(f fetch) bool { return f.storing })
}

// Awaited returns a cut that donors should be asked to reach, or zero.
func (t *Transfer) Awaited() uint64 { return t.awaited }

// Outcome is what the owner of a Transfer must do next, besides sending its requests.
type Outcome struct {
	// Install is the cut that all chunks have reached, if they are ready.
	Install uint64
	// ForgetAfter, if not zero, is the newest cut on offer. Some chunks are
	// beyond it, from a donor that is gone. No other has followed in time, so they must go back.
	ForgetAfter uint64
}

// Advance asks each idle donor for what is most useful, and again for what is overdue.
// No cut before leastCut is of use, and none is on offer.
func (t *Transfer) Advance(now time.Duration, offers []Offer, leastCut uint64, send func(donor int, request *ParcelRequest)) Outcome {
	best := t.best(now, offers)
	oldest, newest := slices.Min(t.received), slices.Max(t.received)
	if newest <= best.Head {
		t.awaited = 0
	} else if t.awaited == 0 {
		t.awaited, t.awaitedAt = newest, now
	}
	switch {
	case best.Head == 0: // all that can be done is to ask again
	case oldest == 0 || oldest < best.ChangesFrom:
		t.target = 0
	case t.awaited != 0 && now-t.awaitedAt > longestWait*t.Patience && !t.Storing():
		return Outcome{ForgetAfter: best.Head}
	case t.awaited != 0:
		t.target = best.Head
	case oldest == newest && oldest >= max(best.HistoryFrom, leastCut) && !t.Storing():
		return Outcome{Install: oldest}
	case t.target <= oldest || t.target < newest || !t.anyoneServes(now, offers):
		t.target = best.Head
	}
	for donor, offer := range offers {
		f := &t.fetches[donor]
		switch {
		case f.storing:
		case offer.Head == 0:
			t.Lost(donor) // or its chunks would stay claimed for ever
		case f.Ticket == 0 && t.choose(now, f, offer, best.ChangesFrom):
			f.Ticket, f.Offset, f.parcel, f.askedAt, f.firstAskedAt = t.Ticket(), 0, f.parcel[:0], now, now
			send(donor, &f.ParcelRequest)
		case f.Ticket != 0 && now-f.askedAt > f.patience.limit():
			f.askedAt = now
			f.patience.ranOut()
			send(donor, &f.ParcelRequest)
		}
	}
	return Outcome{}
}

// best takes from each offer what is best about it. It leaves out donors that offer and do not deliver.
func (t *Transfer) best(now time.Duration, offers []Offer) (best Offer) {
	for donor, o := range offers {
		if f := &t.fetches[donor]; o.Head == 0 || f.silent(now) || f.refuses(now, o.Head) {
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
func (f *fetch) silent(now time.Duration) bool {
	return f.Ticket != 0 && !f.storing && f.askedAt != f.firstAskedAt && now-f.firstAskedAt > 8*f.patience.least
}

func (t *Transfer) anyoneServes(now time.Duration, offers []Offer) bool {
	for donor, offer := range offers {
		if f := &t.fetches[donor]; offer.Head >= t.target && !f.silent(now) && !f.refuses(now, t.target) {
			return true
		}
	}
	return false
}

// refuses forgets a refusal after a while, since a donor repairs what it could not read.
func (f *fetch) refuses(now time.Duration, cut uint64) bool {
	return f.refused == cut && now-f.refusedAt < f.patience.limit()
}

// choose fills in what to want of a donor, and reports whether there is anything.
func (t *Transfer) choose(now time.Duration, f *fetch, offer Offer, changesFrom uint64) bool {
	until := offer.Head
	if t.target != 0 {
		until = t.target
	}
	if until > offer.Head || f.refuses(now, until) {
		return false
	}
	want := func(useful func(at uint64) bool) bool {
		f.Want = t.firstRun(offer, until, useful)
		return f.First < f.End
	}
	missing := func(at uint64) bool { return at == 0 || at < changesFrom }
	fading := func(at uint64) bool { return !missing(at) && at >= offer.ChangesFrom && at < f.renewBefore }
	if t.target != 0 {
		// Only when all donors that have a chunk's changes lack the target is it sent whole.
		f.renewing = false
		return want(func(at uint64) bool { return at >= offer.ChangesFrom }) || t.idle() && want(func(uint64) bool { return true })
	}
	// When cuts follow each other quickly, something is always fading. So a round of
	// renewals takes turns with a parcel of what is missing.
	if !f.renewing {
		f.renewBefore = offer.FadingBefore
	}
	f.renewing = want(fading)
	return f.renewing || want(missing)
}

func (t *Transfer) idle() bool {
	return !slices.ContainsFunc(t.fetches, func(f fetch) bool { return f.claims(f.First) })
}

// firstRun finds chunks that are at one cut, and that nobody is sending. It
// leaves enough for the other donors. Fading chunks have no time for a round trip
// each, so they go together, with all the changes since the oldest.
func (t *Transfer) firstRun(offer Offer, until uint64, useful func(at uint64) bool) checkpoint.Want {
	fading := func(at uint64) bool { return at != 0 && offer.ChangesFrom <= at && at < min(offer.FadingBefore, until) }
	free := func(chunk int) bool {
		for i := range t.fetches {
			if t.fetches[i].claims(chunk) {
				return false
			}
		}
		return true
	}
	for first, at := range t.received {
		if at >= until || !useful(at) || !free(first) {
			continue
		}
		end, limit := first+1, min(first+len(t.received)/8, len(t.received))
		for end < limit && (t.received[end] == at || fading(at) && fading(t.received[end])) && free(end) {
			at, end = min(at, t.received[end]), end+1
		}
		return checkpoint.Want{First: first, End: end, Since: at, Until: until}
	}
	return checkpoint.Want{}
}

// Hear takes in a piece. It returns either the request for the next, or a whole
// parcel, which the owner must store and then report as Stored; or neither.
func (t *Transfer) Hear(now time.Duration, donor int, piece *ParcelPiece) (next *ParcelRequest, parcel []byte) {
	f := &t.fetches[donor]
	if piece.Ticket != f.Ticket || piece.Offset != f.Offset || f.Ticket == 0 || f.storing {
		return nil, nil
	}
	f.patience.took = now - f.firstAskedAt
	f.parcel, f.Offset = append(f.parcel, piece.Data...), f.Offset+len(piece.Data)
	switch {
	case len(piece.Data) == 0 || f.Offset > piece.TotalBytes:
		if f.Ticket = 0; f.Offset == 0 {
			f.refused, f.refusedAt = f.Until, now
		}
		return nil, nil
	case f.Offset < piece.TotalBytes:
		f.askedAt, f.firstAskedAt = now, now
		return &f.ParcelRequest, nil
	}
	f.storing = true
	return nil, f.parcel
}

// Stored says that a donor's parcel has been dealt with, and what the store has now.
func (t *Transfer) Stored(donor int, received []uint64) {
	f := &t.fetches[donor]
	f.Ticket, f.storing = 0, false
	t.received = received
}

// Lost says that a donor's connections have closed, and its parcel with them.
func (t *Transfer) Lost(donor int) {
	if f := &t.fetches[donor]; !f.storing {
		f.Ticket = 0
	}
}
