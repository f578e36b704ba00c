package checkpoint

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/zeebo/xxh3"

	"github.com/tallyhouse/tallyhouse/internal/base/wire"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
)

// BackupMagic is the first line of a backup. Records follow: the cut, each chunk
// of the canonical state there, and its digest.
//
//	length (4) | checksum (8) | payload
//
// Each checksum is seeded with the one before, so records cannot be dropped,
// swapped, or mixed with another backup's.
const BackupMagic = "tallyhouse backup 2\n"

const recordHeaderBytes = 4 + 8

// BackupWriter writes a backup's records.
type BackupWriter struct {
	w       io.Writer
	sum     uint64
	entries uint64
	cut     Cut
	buffer  []byte
}

// BeginBackup starts a backup of so many chunks.
func BeginBackup(w io.Writer, cut Cut, chunks int) (*BackupWriter, error) {
	if _, err := io.WriteString(w, BackupMagic); err != nil {
		return nil, err
	}
	var header wire.Writer
	header.Int(chunks)
	cut.write(&header)
	b := &BackupWriter{w: w, cut: cut}
	return b, b.record(func(dst []byte) []byte { return append(dst, header...) })
}

func (b *BackupWriter) record(appendPayload func([]byte) []byte) error {
	b.buffer = appendPayload(append(b.buffer[:0], make([]byte, recordHeaderBytes)...))
	b.sum = xxh3.HashSeed(b.buffer[recordHeaderBytes:], b.sum)
	binary.LittleEndian.PutUint32(b.buffer, uint32(len(b.buffer)-recordHeaderBytes))
	binary.LittleEndian.PutUint64(b.buffer[4:], b.sum)
	_, err := b.w.Write(b.buffer)
	return err
}

// Add writes the next chunk.
func (b *BackupWriter) Add(entries []byte) error {
	b.entries += b.cut.Digester.Entries(entries)
	return b.record(func(dst []byte) []byte { return Compress(dst, entries) })
}

// Digest is that of the chunks so far.
func (b *BackupWriter) Digest() uint64 { return b.cut.Digester.State(b.entries, b.cut.Clock) }

// End vouches for the chunks with a digest.
func (b *BackupWriter) End(digest uint64) error {
	return b.record(func(dst []byte) []byte { return binary.LittleEndian.AppendUint64(dst, digest) })
}

// Progress says how much of a merge's result a backup may send by now.
type Progress struct {
	// Cut is the one that the merge goes to.
	Cut Cut
	// Chunks are ready, counted from the first. Once all are, Digest is that of the state.
	Chunks int
	Digest uint64
}

// Progress describes a merge to a cut after the given one: the last that has ended if that will
// do, and otherwise the one under way. It is zero if there is no such merge.
func (k *Manager) Progress(after uint64) Progress {
	v := k.store.View()
	if cut, kept := v.current.cut(v.Merged.ID); kept && cut.ID > after {
		return Progress{cut, v.chunks, v.Merged.Digest}
	}
	if m := k.merge; m != nil && m.cut.ID > after {
		return Progress{Cut: m.cut, Chunks: m.readyChunks}
	}
	return Progress{}
}

// Backup follows a merge, and writes its images as they lie on the disk. So it folds and compresses
// nothing, and goes no faster than the merge. later should wait a moment, and then ask for the
// progress again. agreed should return once other replicas have the same digest: only then is the backup made whole.
//
// It pins nothing. It fails with ErrGone if the merge is given up, or if w is so
// slow that the next merge, or a repair, replaces an image that has not been sent.
func (s *Store) Backup(w io.Writer, p Progress, later func() (Progress, error), agreed func() error) error {
	r, id := s.NewReader(), p.Cut.ID
	b, err := BeginBackup(w, p.Cut, s.Chunks)
	if err != nil {
		return err
	}
	for chunk := range s.Chunks {
		for p.Chunks <= chunk {
			if p, err = later(); err != nil || p.Cut.ID != id {
				return cmp.Or(err, ErrGone)
			}
		}
		compressed, err := r.image(chunk, id)
		if err == nil {
			err = b.record(func(dst []byte) []byte { return append(dst, compressed...) })
		}
		if err != nil {
			return err
		}
	}
	if err := agreed(); err != nil {
		return err
	}
	return b.End(p.Digest)
}

// image returns a chunk's image at a cut, still compressed.
func (r *Reader) image(chunk int, cut uint64) (compressed []byte, err error) {
	var ok bool
	if r.found, ok = r.store.View().current.between(r.found[:0], chunk, 0, cut); !ok || len(r.found) != 1 {
		return nil, ErrGone
	}
	if compressed, err = r.found[0].readCompressed(r.store.file, chunk, &r.compressed); err != nil {
		return nil, r.explain(err, r.found[0], chunk)
	}
	if compressed == nil {
		return Compress(nil, nil), nil
	}
	return compressed, nil
}

// Salvage writes a backup of the newest cut, which it folds itself. It is for a store that no replica is using.
func (s *Store) Salvage(w io.Writer) error {
	head := s.View().Head
	r, filter := s.NewReader(), entry.FilterForState(head.Moment)
	b, err := BeginBackup(w, head, s.Chunks)
	if err != nil {
		return err
	}
	for chunk := range s.Chunks {
		entries, err := r.Read(chunk, head.ID, filter)
		if err == nil {
			err = b.Add(entries)
		}
		if err != nil {
			return err
		}
	}
	if merged := s.View().Merged; merged.ID == head.ID {
		return b.End(merged.Digest) // the one that the replicas compared
	}
	return b.End(b.Digest())
}

// ReadBackup reads what follows a backup's first line, to its end. It passes on
// the cut, and then the chunks in order, each valid only during the call. The
// backup is whole only if ReadBackup returns no error.
func ReadBackup(source io.Reader, begin func(cut Cut, chunks int) error, each func(entries []byte) error) (digest uint64, err error) {
	b := backupReader{source: source}
	payload, err := b.record()
	if err != nil {
		return 0, err
	}
	header := wire.NewReader(payload)
	chunks, cut := header.Below(1<<16+1), readCut(header)
	if header.End() != nil {
		return 0, fmt.Errorf("the backup's header is malformed: %w", ErrDamaged)
	}
	if err := begin(cut, chunks); err != nil {
		return 0, err
	}
	b.digester = cut.Digester
	for chunk := range chunks {
		if err := b.chunk(each); err != nil {
			return 0, fmt.Errorf("chunk %d of the backup: %w", chunk, err)
		}
	}
	digest = cut.Digester.State(b.entries, cut.Clock)
	return digest, b.end(digest)
}

type backupReader struct {
	source       io.Reader
	buffer       bytes.Buffer // grows as bytes arrive, never on the word of a length
	decompressed []byte
	sum, entries uint64
	digester     entry.Digester
}

func (b *backupReader) record() (payload []byte, err error) {
	b.buffer.Reset()
	if _, err = io.CopyN(&b.buffer, b.source, recordHeaderBytes); err == nil {
		_, err = io.CopyN(&b.buffer, b.source, int64(binary.LittleEndian.Uint32(b.buffer.Bytes())))
	}
	if errors.Is(err, io.EOF) {
		err = fmt.Errorf("the backup is cut short: %w", ErrDamaged)
	}
	if err != nil {
		return nil, err
	}
	payload = b.buffer.Bytes()[recordHeaderBytes:]
	if b.sum = xxh3.HashSeed(payload, b.sum); b.sum != binary.LittleEndian.Uint64(b.buffer.Bytes()[4:]) {
		return nil, fmt.Errorf("a record fails its checksum: %w", ErrDamaged)
	}
	return payload, nil
}

func (b *backupReader) chunk(each func(entries []byte) error) error {
	compressed, err := b.record()
	if err != nil {
		return err
	}
	entries, err := Decompress(&b.decompressed, compressed)
	if err != nil {
		return err
	}
	b.entries += b.digester.Entries(entries)
	return each(entries)
}

func (b *backupReader) end(digest uint64) error {
	payload, err := b.record()
	if err != nil {
		return err
	}
	if !bytes.Equal(payload, binary.LittleEndian.AppendUint64(nil, digest)) {
		return fmt.Errorf("the backup does not match its digest: %w", ErrDamaged)
	}
	return RequireEnd(b.source)
}

// RequireEnd fails if a backup goes on after its last record.
func RequireEnd(source io.Reader) error {
	n, err := io.CopyN(io.Discard, source, 1)
	if n > 0 {
		return fmt.Errorf("the backup goes on after its end: %w", ErrDamaged)
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// Restore gives an empty store a state, whose chunks it asks for in order.
func (s *Store) Restore(cut Cut, entriesOf func(chunk int) []byte) error {
	m, f := newMerge(s.View(), cut), s.newFold()
	if err := s.commit(func(v *View) { v.Head = cut }); err != nil {
		return err
	}
	for chunk := range s.Chunks {
		f.begin(m.filter, 0)
		if err := f.addLayer(entriesOf(chunk), false); err != nil {
			return err
		}
		if err := m.add(s, f.entries); err != nil {
			return err
		}
	}
	return nil
}
