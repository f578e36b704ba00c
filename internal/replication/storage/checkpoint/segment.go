package checkpoint

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/tallyhouse/tallyhouse/internal/base/keyed"
	"github.com/tallyhouse/tallyhouse/internal/base/wire"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/store"
)

// Cut is a point in the history at which the state was saved.
type Cut struct {
	// ID rises with the history, and names the same state on every replica.
	// Zero is the empty history.
	ID uint64
	// Cover says which commands lie before the cut. It is opaque here.
	Cover []byte
	entry.Moment
	Size store.SavedBytes
	// Checkpoint means that the replicas agreed to merge up to here.
	Checkpoint bool
	// Digester makes the digest of the state here.
	Digester entry.Digester
}

// The flags that end a cut. Backups of format 5 have only the first.
const cutIsCheckpoint, cutHasKey, cutHasKept, cutHasIdle = 1, 2, 4, 8

func (c *Cut) write(w *wire.Writer) {
	w.Uint(c.ID)
	w.Bytes(c.Cover)
	w.Fixed(uint64(c.Clock))
	w.Uint(c.Era)
	w.Uint(uint64(c.Size.Owners))
	w.Uint(uint64(c.Size.Dependents))
	var flags byte
	if c.Checkpoint {
		flags = cutIsCheckpoint
	}
	if c.Digester != (entry.Digester{}) {
		flags |= cutHasKey
	}
	if c.Kept != "" {
		flags |= cutHasKept
	}
	if c.Idle != 0 {
		flags |= cutHasIdle
	}
	if w.Byte(flags); flags&cutHasKey != 0 {
		c.Digester.Key.Write(w)
	}
	if c.Kept != "" {
		w.Bytes([]byte(c.Kept))
	}
	if c.Idle != 0 {
		w.Uint(uint64(c.Idle / command.Second))
	}
}

func readCut(r *wire.Reader) Cut {
	c := Cut{
		ID: r.Uint(), Cover: slices.Clone(r.Bytes()), Moment: entry.Moment{Clock: command.Time(r.Fixed()), Era: r.Uint()},
		Size: store.SavedBytes{Owners: readSize(r), Dependents: readSize(r)},
	}
	flags := r.Byte()
	if c.Checkpoint = flags&cutIsCheckpoint != 0; flags&cutHasKey != 0 {
		c.Digester.Key = keyed.Read(r)
	}
	if flags&cutHasKept != 0 {
		c.Kept = string(r.Bytes())
	}
	if flags&cutHasIdle != 0 {
		c.Idle = command.Time(r.Below(int(max(c.Clock, 0)/command.Second)+1)) * command.Second
	}
	return c
}

// The flags that say what a listed cut shares.
const sharesDigester, sharesWithPrevious, sharesKept = 1, 2, 4

// writeBeside leaves out what the cut shares with the catalog's head, or with the cut that is listed before it: its Digester,
// and the end of its cover, which holds the cluster's secrets, terms and voters. A catalog lists many cuts, and counts towards the disk's bound.
func (c Cut) writeBeside(w *wire.Writer, head, previous *Cut) {
	var flags byte
	shared := sharedEnd(c.Cover, head.Cover)
	if more := sharedEnd(c.Cover, previous.Cover); more > shared {
		shared, flags = more, sharesWithPrevious
	}
	if c.Cover = c.Cover[:len(c.Cover)-shared]; c.Digester == head.Digester {
		c.Digester, flags = entry.Digester{}, flags|sharesDigester
	}
	if c.Kept != "" && c.Kept == previous.Kept {
		c.Kept, flags = "", flags|sharesKept
	}
	c.write(w)
	w.Int(shared)
	w.Byte(flags)
}

// moreEntriesBeside says for how many more of a catalog's usual entries a cut takes the room. After a change
// of voters, each Join keeps the next cover from sharing its ownership with the last, and that may be kilobytes.
func (c *Cut) moreEntriesBeside(other *Cut) int {
	const usualBytes = 256
	return (len(c.Cover) - sharedEnd(c.Cover, other.Cover)) / usualBytes
}

func sharedEnd(a, b []byte) (bytes int) {
	for bytes < min(len(a), len(b)) && a[len(a)-1-bytes] == b[len(b)-1-bytes] {
		bytes++
	}
	return bytes
}

func readCutBeside(r *wire.Reader, head, previous *Cut) Cut {
	c, shared, flags := readCut(r), r.Below(math.MaxInt32), r.Byte()
	other := head.Cover
	if flags&sharesWithPrevious != 0 {
		other = previous.Cover
	}
	r.Require(shared <= len(other) && flags <= sharesDigester|sharesWithPrevious|sharesKept)
	c.Cover = append(c.Cover, other[max(len(other)-shared, 0):]...)
	if flags&sharesDigester != 0 {
		c.Digester = head.Digester
	}
	if flags&sharesKept != 0 {
		c.Kept = previous.Kept
	}
	return c
}

func readSize(r *wire.Reader) int64 { return int64(r.Below(math.MaxInt64 / 4)) }

// span says what a segment holds. It covers the chunks from first up to end. For every name in
// them that changed after the cut since, it has the entry as of the later cut. If since is
// zero, which is the empty history, that is every name, and the segment is an image.
type span struct {
	first, end int
	since      uint64
	cut        Cut
}

func (s *span) has(chunk int) bool { return s.first <= chunk && chunk < s.end }

func (s *span) isImage() bool { return s.since == 0 }

// write leaves the cut out, since many spans share one.
func (s *span) write(w *wire.Writer) {
	w.Int(s.first)
	w.Int(s.end)
	w.Uint(s.since)
}

func readSpan(r *wire.Reader, chunks int) span {
	s := span{first: r.Below(chunks), end: r.Below(chunks + 1), since: r.Uint()}
	r.Require(s.first < s.end)
	return s
}

// segment is a section for each chunk that has entries, and then an index of
// them. Once committed its bytes never change.
type segment struct {
	span
	// extents lacks the first trimmedBytes. If there are any, the segment began at chunk
	// zero, and its index still lists the sections from there.
	extents      extents
	trimmedBytes int64
	sections     []section
	// The catalog vouches for the index, and the index for the sections.
	indexBytes int64
	indexSum   uint64
}

type section struct {
	chunk int32
	// end is where its compressed entries end in the segment, and the next begin.
	end, rawBytes, sum uint32
}

// errRotten is damage that cannot pass, as an error in reading may.
var errRotten = fmt.Errorf("fails its checksum: %w", ErrDamaged)

func checksum(compressed []byte) uint32 { return uint32(xxh3.Hash(compressed)) }

// rawBytes is the size of all its entries.
func (s *segment) rawBytes() int64 { return s.rawBytesFrom(s.first) }

func (s *segment) rawBytesFrom(chunk int) (total int64) {
	first, _ := s.search(chunk)
	for _, each := range s.sections[first:] {
		total += int64(each.rawBytes)
	}
	return total
}

func (s *segment) dataBytes() int64 {
	if len(s.sections) == 0 {
		return 0
	}
	return int64(s.sections[len(s.sections)-1].end)
}

func (s *segment) search(chunk int) (index int, found bool) {
	return slices.BinarySearchFunc(s.sections, chunk, func(s section, chunk int) int { return cmp.Compare(int(s.chunk), chunk) })
}

// offset is where in the extents the sections from a chunk on begin.
func (s *segment) offset(chunk int) int64 {
	if i, _ := s.search(chunk); i > 0 {
		return int64(s.sections[i-1].end) - s.trimmedBytes
	}
	return -s.trimmedBytes
}

// section returns the chunk's section, which is empty if there is none.
func (s *segment) section(chunk int) section {
	if i, ok := s.search(chunk); ok && s.has(chunk) {
		return s.sections[i]
	}
	return section{}
}

// indexedFrom is the chunk at which the segment began.
func (s *segment) indexedFrom() int {
	if s.trimmedBytes > 0 {
		return 0
	}
	return s.first
}

// bytesBefore is what trimming would free, if only the chunks from the given one on were needed.
// Images and bundles are short, and go whole.
func (s *segment) bytesBefore(chunk int, blockBytes int64) int64 {
	if s.isImage() || s.indexedFrom() > 0 {
		return 0
	}
	return s.offset(chunk) / blockBytes * blockBytes
}

// from returns a delta without the chunks before the given one.
func (s *segment) from(chunk int, blockBytes int64) *segment {
	bytes, rest := s.bytesBefore(chunk, blockBytes), *s
	rest.first, rest.extents, rest.trimmedBytes = chunk, s.extents.after(bytes), s.trimmedBytes+bytes
	return &rest
}

// readCompressed reads and verifies a chunk's section into buffer, which may grow.
func (s *segment) readCompressed(file disk.File, chunk int, buffer *[]byte) (compressed []byte, err error) {
	found := s.section(chunk)
	if found.end == 0 {
		return nil, nil
	}
	start, end := s.offset(chunk), int64(found.end)-s.trimmedBytes
	*buffer = slices.Grow((*buffer)[:0], int(end-start))
	compressed = (*buffer)[:end-start]
	if err = s.extents.read(file, compressed, start); err == nil && checksum(compressed) != found.sum {
		err = fmt.Errorf("its part of cut %d %w", s.cut.ID, errRotten)
	}
	return compressed, err
}

func (s *segment) encodeIndex() []byte {
	var w wire.Writer
	previous := section{chunk: int32(s.indexedFrom())}
	for _, each := range s.sections {
		w.Int(int(each.chunk - previous.chunk))
		w.Uint(uint64(each.end - previous.end))
		w.Uint(uint64(each.rawBytes))
		w.Uint(uint64(each.sum))
		previous = each
	}
	return w
}

func (s *segment) readIndex(file disk.File, dataBytes int64) (sections []section, err error) {
	data := make([]byte, s.indexBytes)
	if err := s.extents.read(file, data, dataBytes-s.trimmedBytes); err != nil {
		return nil, err
	}
	if xxh3.Hash(data) != s.indexSum {
		return nil, fmt.Errorf("the index of cut %d fails its checksum: %w", s.cut.ID, ErrDamaged)
	}
	previous := section{chunk: int32(s.indexedFrom())}
	for r := wire.NewReader(data); len(r.Rest()) > 0; sections = append(sections, previous) {
		previous = section{previous.chunk + int32(r.Uint()), previous.end + uint32(r.Uint()), uint32(r.Uint()), uint32(r.Uint())}
	}
	return sections, nil
}

// segmentWriter fills free blocks with a segment. Until a catalog names it, a
// crash leaves them free.
type segmentWriter struct {
	store *Store
	segment
	// incoming means that it is for the state that is being fetched.
	incoming bool
	// buffer holds the bytes that follow written.
	buffer  []byte
	written int64
	// pieceBytes, unless it is zero, is the most that the disk is given at once.
	pieceBytes int
}

func (w *segmentWriter) bytes() int64 { return w.written + int64(len(w.buffer)) }

// add appends a chunk's entries. Chunks come in order.
func (w *segmentWriter) add(chunk int, entries []byte) {
	if w.end = chunk + 1; len(entries) > 0 {
		start := len(w.buffer)
		w.buffer = Compress(w.buffer, entries)
		w.store.giveWay()
		w.sections = append(w.sections, section{int32(chunk), uint32(w.bytes()), uint32(len(entries)), checksum(w.buffer[start:])})
	}
}

// addFolded is add for entries that are compressed already.
func (w *segmentWriter) addFolded(chunk int, f folded) {
	if w.end = chunk + 1; f.rawBytes > 0 {
		w.addCompressed(chunk, f.compressed, f.rawBytes)
	}
}

func (w *segmentWriter) addCompressed(chunk int, compressed []byte, rawBytes int) {
	w.buffer = append(w.buffer, compressed...)
	w.sections = append(w.sections, section{int32(chunk), uint32(w.bytes()), uint32(rawBytes), checksum(compressed)})
}

// addRotten stands in for a chunk that has rotted. Whoever reads it finds it as damaged as it was.
func (w *segmentWriter) addRotten(chunk int) {
	w.addCompressed(chunk, Compress(nil, nil), 0)
	w.sections[len(w.sections)-1].sum++
	w.end = chunk + 1
}

// flush sends the buffer to the disk once it has the given size.
func (w *segmentWriter) flush(atBytes int) error {
	if len(w.buffer) < max(atBytes, 1) {
		return nil
	}
	for room := w.extents.bytes(); room < w.bytes(); {
		block, err := w.store.takeBlock()
		if err != nil {
			return err
		}
		w.extents, room = w.extents.with(block), room+block.bytes
	}
	offset := w.written
	for piece := range slices.Chunk(w.buffer, cmp.Or(w.pieceBytes, len(w.buffer))) {
		if err := w.store.write(w.extents, piece, offset); err != nil {
			return err
		}
		offset += int64(len(piece))
	}
	w.written, w.buffer = w.bytes(), w.buffer[:0]
	return nil
}

// finish makes the whole segment durable.
func (w *segmentWriter) finish() (*segment, error) {
	index := w.encodeIndex()
	w.indexBytes, w.indexSum, w.buffer = int64(len(index)), xxh3.Hash(index), append(w.buffer, index...)
	if err := w.flush(0); err != nil {
		return nil, err
	}
	finished := w.segment
	return &finished, w.store.file.Sync()
}
