package checkpoint

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/tallyhouse/tallyhouse/internal/base/wire"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/store"
)

// A bundle is a segment on its way to a peer:
//
//	checksum of the rest (8) | span | cut | for each chunk, its compressed entries or nothing

// Offer says what bundles a store can make.
type Offer struct {
	// Head is the newest cut, or zero if there is none.
	Head uint64
	// A chunk at ChangesFrom or later can be brought to Head by its changes alone. If it is before
	// ExpiringBefore, those changes are in the older half of what is kept, and will soon go.
	ChangesFrom, ExpiringBefore uint64
}

// Offer describes the store to peers.
func (v *View) Offer() Offer {
	if v.Hollow {
		return Offer{}
	}
	deltas := v.current.without(func(s *segment) bool { return s.isImage() || s.trimmedBytes > 0 })
	o := Offer{v.Head.ID, v.Head.ID, v.Head.ID}
	for i, s := range slices.Backward(deltas) {
		if s.cut.ID >= o.ChangesFrom {
			o.ChangesFrom = min(o.ChangesFrom, s.since)
		}
		if i >= len(deltas)/2 {
			o.ExpiringBefore = o.ChangesFrom
		}
	}
	return o
}

// Want asks for a bundle that brings the chunks from First up to End from one cut
// to another. Since is zero for chunks that the asker lacks.
type Want struct {
	First, End   int
	Since, Until uint64
}

// Bundler is a bundle that is being made.
type Bundler struct {
	reader *Reader
	list   layers
	filter *entry.Filter
	// of is the chunks that body holds. It is to grow up to the chunk end, or to about so many bytes.
	of         span
	body       wire.Writer
	end, bytes int
	// FoldedBytes is what its steps have read so far.
	FoldedBytes int64
}

// BeginBundle starts a bundle with the first of the wanted chunks, and as many more as make
// about the given size. It holds only their changes if the store still has those, and otherwise
// the whole chunks. A bundle is no larger than a merge's segments, for which the receiver keeps
// room.
func (r *Reader) BeginBundle(want Want, bytes int) (*Bundler, error) {
	v := r.store.View()
	if r.store.changesTooMuch(v.current, want.First, want.Since, want.Until) {
		want.Since, want.End = 0, min(want.End, want.First+1)
	}
	of, ok := v.spanFor(want)
	if !ok {
		return nil, ErrGone
	}
	p := &Bundler{reader: r, list: v.current, of: of, end: want.End, bytes: min(bytes, int(r.store.segmentBytes()))}
	if p.filter = entry.FilterForChanges(of.cut.Moment); of.isImage() {
		p.filter = entry.FilterForChunks(of.cut.Moment)
	}
	return p, nil
}

// changesTooMuch reports a chunk that is better sent whole. Its changes may name far more than it holds.
func (s *Store) changesTooMuch(list layers, chunk int, since, until uint64) bool {
	found, _ := list.between(nil, chunk, since, until)
	return since != 0 && s.tooMuchToFold(found.rawBytes(chunk))
}

// Step folds about so many bytes of entries. It returns nil until the bundle is
// whole, and then that and the chunk at which it ends.
func (p *Bundler) Step(stepBytes int64) (bundle []byte, end int, err error) {
	of := &p.of
	for from := p.FoldedBytes; of.end < p.end && len(p.body) < p.bytes && err == nil; err = p.addRun() {
		if p.FoldedBytes-from >= stepBytes {
			return nil, 0, nil
		}
	}
	if of.end == of.first {
		return nil, 0, cmp.Or(err, ErrGone)
	}
	w := make(wire.Writer, 8, 256+len(p.body))
	of.write(&w)
	of.cut.write(&w)
	w = append(w, p.body...)
	binary.LittleEndian.PutUint64(w, xxh3.Hash(w[8:]))
	return w, of.end, nil
}

// addRun adds the next chunks, up to the first that fails. Where a run ends does not depend on the size of a
// step, so a bundle that is made again comes out the same.
func (p *Bundler) addRun() error {
	r, of := p.reader, &p.of
	mostBytes := min(r.store.RunBytes, r.store.segmentBytes()-int64(len(p.body)))
	results, _ := r.foldRun(r.runWithin(run{of.end, p.end}, mostBytes, p.list, of.since, of.cut.ID), nil, p.fold)
	for _, f := range results {
		if f.err != nil {
			return f.err
		}
		p.body.Bytes(f.compressed)
		of.end++
		p.FoldedBytes += f.readBytes
	}
	return nil
}

// errBetterWhole ends a bundle of changes before a chunk that the next one has whole.
var errBetterWhole = errors.New("the chunk has changed too much")

// fold gives a chunk in its compressed form, or nothing if it has no entries. A single layer needs no folding.
func (p *Bundler) fold(r *Reader, chunk int) folded {
	since, until := p.of.since, p.of.cut.ID
	if chunk > p.of.first && r.store.changesTooMuch(p.list, chunk, since, until) {
		return folded{err: errBetterWhole}
	}
	found, ok := p.list.between(r.found[:0], chunk, since, until)
	if r.found = found; ok && len(found) == 1 {
		return r.packAsItLies(found[0], chunk)
	}
	entries, err := r.read(p.list, chunk, since, until, p.filter.Fork(), nil)
	if err != nil {
		return folded{err: err}
	}
	f := r.pack(entries)
	f.readBytes = r.found.rawBytes(chunk)
	return f
}

func (r *Reader) packAsItLies(s *segment, chunk int) folded {
	compressed, err := s.readCompressed(r.store.file, chunk, &r.compressed)
	if err != nil {
		return folded{err: r.explain(err, s, chunk)}
	}
	start := len(r.packed)
	r.packed = append(r.packed, compressed...)
	return folded{compressed: r.packed[start:], readBytes: int64(s.section(chunk).rawBytes)}
}

// Bundle makes one in a single step.
func (r *Reader) Bundle(want Want, bytes int) (bundle []byte, end int, err error) {
	p, err := r.BeginBundle(want, bytes)
	if err != nil {
		return nil, 0, err
	}
	return p.Step(math.MaxInt64)
}

// spanFor begins the bundle that comes nearest to what is wanted. An offer is old by
// the time that it is taken up, so a cut that has gone is replaced by the newest.
func (v *View) spanFor(want Want) (of span, ok bool) {
	if want.First >= want.End || want.End > v.chunks || want.Since >= want.Until || want.Until > v.Head.ID {
		return of, false
	}
	for _, since := range []uint64{want.Since, 0} {
		for _, until := range []uint64{want.Until, v.Head.ID} {
			if _, ok := v.current.between(nil, want.First, since, until); ok {
				cut, _ := v.current.cut(until)
				return span{want.First, want.First, since, cut}, true
			}
		}
	}
	return of, false
}

// Received returns the cut that each chunk of the state being fetched has
// reached, or zero. Before the first bundle, that state is the replica's own.
func (v *View) Received() []uint64 { return v.fetching().reached(v.chunks) }

// FetchedSize is that of the whole state at the newest cut that any chunk has reached.
func (v *View) FetchedSize() store.SavedBytes {
	if list := v.fetching(); len(list) > 0 {
		return list[len(list)-1].cut.Size
	}
	return store.SavedBytes{}
}

// Fetching reports whether some bundles have been received.
func (v *View) Fetching() bool { return v.incoming != nil }

func (v *View) fetching() layers {
	if v.incoming != nil {
		return v.incoming
	}
	return v.current
}

// ErrBundle reports a bundle that no peer could have made.
var ErrBundle = errors.New("a malformed bundle")

// Receive durably adds a bundle to the state that is being fetched, unless
// another has overtaken it. No delta or merge may be under way, or go on afterwards.
//
// The replica's own state stays beside the new one while there is room for both.
// Then it is given up, and the store is Hollow until Install.
func (r *Reader) Receive(bundle []byte) error {
	s := r.store
	w, err := r.unwrap(bundle)
	defer s.abandon(w)
	if err != nil || !s.View().awaits(w.span) {
		return err
	}
	if err := r.makeRoom(w); err != nil || !s.View().awaits(w.span) {
		return err
	}
	return s.commitSegment(w, func(v *View, received *segment) { v.incoming = v.fetching().with(received) })
}

// awaits reports whether a segment would take each of its chunks further.
func (v *View) awaits(of span) bool {
	return !slices.ContainsFunc(v.Received()[of.first:of.end], func(at uint64) bool { return at < of.since || at >= of.cut.ID })
}

func (r *Reader) unwrap(bundle []byte) (*segmentWriter, error) {
	in := wire.NewReader(bundle)
	in.Require(in.Fixed() == xxh3.Hash(in.Rest()))
	w := r.store.newWriter(readSpan(in, r.store.Chunks))
	w.cut, w.incoming = readCut(in), true
	in.Require(w.since < w.cut.ID)
	var sections [][]byte
	for range w.end - w.first {
		sections = append(sections, in.Bytes())
	}
	if in.End() != nil {
		return w, ErrBundle
	}
	checked, err := r.foldRun(run{w.first, w.end}, nil, func(r *Reader, chunk int) folded { return r.checkSection(sections[chunk-w.first]) })
	w.buffer = make([]byte, 0, len(bundle))
	for i, f := range checked {
		if err = cmp.Or(err, f.err); len(f.compressed) > 0 {
			w.addCompressed(w.first+i, f.compressed, f.rawBytes)
		}
	}
	return w, err
}

func (r *Reader) checkSection(compressed []byte) folded {
	if len(compressed) == 0 {
		return folded{}
	}
	entries, err := Decompress(&r.decompressed, compressed)
	if err != nil || !r.wellFormed(entries) {
		return folded{err: ErrBundle}
	}
	return folded{compressed: compressed, rawBytes: len(entries)}
}

// wellFormed checks what folding and loading assume: that each entry parses, and that no name
// comes twice.
func (r *Reader) wellFormed(entries []byte) bool {
	if entry.Read(entries, func(*entry.Entry) error { return nil }) != nil {
		return false
	}
	seen := &r.fold.seen
	for seen.reset(len(entries) / typicalEntryBytes); len(entries) > 0; {
		var name []byte
		if name, _, entries = entry.Cut(entries); seen.has(name, true) {
			return false
		}
	}
	return true
}

// makeRoom finds room for a bundle. The state that is being fetched must also leave room for a
// merge, or it could not be merged once it is installed. These are tried in turn, until one is
// enough:
//
//  1. If all chunks have come whole, stop building on the replica's own state. The rest will come whole too.
//  2. Fold what has been fetched, so that each chunk has one segment.
//  3. Give up the replica's own state, and with it whatever was fetched as changes to that. Fold again.
//  4. Drop the oldest of what has been fetched, to fetch it again later.
func (r *Reader) makeRoom(w *segmentWriter) error {
	s := r.store
	roomy := func() bool { return s.fitsIncoming(w.bytes()) && s.staysMergeable(w) }
	if v := s.View(); !v.Fetching() && v.trimmableBytes > 0 { // once the two states share a segment, it stays whole
		if err := s.commit(func(v *View) { v.trim(v.trimmableBytes, s.blockBytes()) }); err != nil {
			return err
		}
	}
	if !s.staysMergeable(w) && w.isImage() && s.View().isBeingReplaced() {
		if err := s.commit(func(v *View) { v.incoming = v.fetched() }); err != nil {
			return err
		}
	}
	if !s.staysMergeable(w) {
		// Damage may be in the replica's own state, and then goes with it.
		if err := r.foldIncoming(); err != nil && !errors.As(err, new(*Damage)) {
			return err
		}
	}
	if !roomy() && s.View().hasState() {
		err := s.commit(func(v *View) {
			v.incoming = v.fetched()
			v.current, v.Hollow = nil, true
		})
		if err != nil {
			return err
		}
	}
	if roomy() {
		return nil
	}
	if err := r.foldIncoming(); err != nil || roomy() {
		return err
	}
	// Chunks of different cuts can be larger than any one state. The oldest are fetched again.
	for size := w.cut.Size; size.Owners+size.Dependents <= s.Bytes && s.View().Fetching(); {
		oldest := s.View().incoming[0]
		if oldest.cut.ID >= w.cut.ID {
			break
		}
		err := s.commit(func(v *View) { v.incoming = v.incoming.without(func(s *segment) bool { return s == oldest }) })
		if err != nil || roomy() {
			return err
		}
	}
	return cmp.Or(s.ForgetAfter(0),
		fmt.Errorf("the other replicas' state does not fit in the %d bytes that --max-disk leaves for it: raise it", s.Bytes))
}

// fetched is the state that is being fetched, without what it shares with the replica's own.
func (v *View) fetched() layers {
	return v.incoming.without(func(s *segment) bool { return slices.Contains(v.current, s) })
}

// isBeingReplaced reports a transfer that still builds on the replica's own state, though it has brought only whole chunks.
func (v *View) isBeingReplaced() bool {
	fetched := v.fetched()
	onlyImages := !slices.ContainsFunc(fetched, func(s *segment) bool { return !s.isImage() })
	return len(fetched) > 0 && len(fetched) < len(v.incoming) && onlyImages
}

func (v *View) hasState() bool { return v.Head.ID != 0 && !v.Hollow }

func (s *Store) fitsIncoming(bytes int64) bool {
	v := s.View()
	for _, each := range v.segments() {
		if !v.isSpare(each) || slices.Contains(v.incoming, each) {
			bytes += each.extents.bytes()
		}
	}
	return bytes+s.blockBytes()+s.MergeBytes() <= s.Bytes
}

// staysMergeable counts images too: chunks of different cuts can be larger than any one state.
func (s *Store) staysMergeable(w *segmentWriter) bool {
	list := s.View().fetching()
	list = list.among(list.needed(s.Chunks))
	u := usage{overlapBytes: list.with(&w.segment).overlapBytes(s.Options)}
	for _, each := range list {
		u.add(each, each.first, s.Options) // nothing is trimmed until it is installed
	}
	return s.hasRoom(&u, w.roomBytes())
}

// foldIncoming gives each chunk that has been fetched a new image, at the cut that it
// has reached. It stops early if the replica's own state is in the way.
func (r *Reader) foldIncoming() error {
	s := r.store
	reached := s.View().Received()
	// When a key drops its holds, no change is recorded for them, so only the key shows that they
	// are gone. That can be relied on only if every chunk of keys is here, and none is at a later
	// cut than the holds.
	owners, keys := entry.NewOwners(), reached[:len(reached)/2]
	allKeys, newestKeys := !slices.Contains(keys, 0), slices.Max(keys)
	var w *segmentWriter
	defer func() { s.abandon(w) }()
	for chunk, at := range reached {
		if at == 0 {
			continue
		}
		list := s.View().fetching()
		cut, _ := list.cut(at)
		filter := entry.FilterForChunks(cut.Moment)
		if allKeys && (chunk < len(keys) || at >= newestKeys) {
			filter = owners.Filter(cut.Moment, uint64(at))
		}
		entries, err := r.read(list, chunk, 0, at, filter, nil)
		if err != nil {
			return err
		}
		if w == nil {
			w = s.newWriter(span{first: chunk, cut: cut})
			w.incoming = true
		}
		if w.add(chunk, entries); w.end == len(reached) || reached[w.end] != at || w.bytes() >= s.segmentBytes() {
			if s.View().hasState() && !s.fitsIncoming(w.bytes()) {
				return nil
			}
			if err := s.commitSegment(w, func(v *View, image *segment) { v.incoming = v.fetching().with(image) }); err != nil {
				return err
			}
			w, r.Folded = nil, r.Folded+1
		}
	}
	return nil
}

// ForgetAfter drops what has been fetched of cuts later than the given one.
func (s *Store) ForgetAfter(cut uint64) error {
	return s.commit(func(v *View) { v.incoming = v.incoming.without(func(s *segment) bool { return s.cut.ID > cut }) })
}

// Install makes the fetched state the store's own. All its chunks must be at one cut.
func (s *Store) Install(logStart uint64) error {
	return s.commit(func(v *View) {
		reached := v.Received()
		if slices.Min(reached) != slices.Max(reached) || v.incoming == nil {
			panic(fmt.Sprintf("checkpoint: installing chunks at cuts from %d to %d", slices.Min(reached), slices.Max(reached)))
		}
		head, _ := v.incoming.cut(reached[0])
		current := v.incoming.without(func(s *segment) bool { return s.cut.ID > head.ID })
		*v = View{chunks: v.chunks, Head: head, LogStart: logStart, Fetched: true, Unconfirmed: true, current: current}
	})
}

// Confirm records that a state which was fetched has turned out right.
func (s *Store) Confirm() error { return s.commit(func(v *View) { v.Unconfirmed = false }) }

// Discard gives up a state that has turned out wrong, and all that
// was fetched on top of it. The store is Hollow until Install.
func (s *Store) Discard() error {
	return s.commit(func(v *View) { *v = View{chunks: v.chunks, Head: v.Head, LogStart: v.LogStart, Hollow: true} })
}
