package checkpoint

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/tallyhouse/tallyhouse/internal/disk"
)

// A backup is one snapshot as a stream: a line that names the format, the
// manifest's record, and the chunks' records in order. Those are salted with the
// manifest's digest, so that parts of two backups cannot be mixed.
const (
	streamName  = "tallyhouse backup "
	streamMagic = streamName + "1\n"
)

// WriteTo writes the snapshot as a backup. It fails with ErrGone if w is so slow
// that the slot is reused first.
func (s *Snapshot) WriteTo(w io.Writer) (written int64, err error) {
	first := record(appendPacked(startRecord(nil), s.Manifest.Append(nil))).finish(0, notAChunk, 0)
	n, err := w.Write(append([]byte(streamMagic), first...))
	written, salt := int64(n), s.Digest()
	for index := 0; index < len(s.Digests) && err == nil; index++ {
		var r record
		if r, err = s.record(index); err == nil {
			n, err = w.Write(r.finish(salt, index, s.Digests[index]))
			written += int64(n)
		}
	}
	return written, err
}

// ReadStream reads a backup to its end. It passes on the manifest, then the
// unpacked chunks in order, each verified and valid only during the call. The
// backup is whole only if ReadStream returns nil.
func ReadStream(r io.Reader, manifest func(Manifest) error, each func(index int, chunk []byte) error) error {
	s := streamReader{source: r}
	m, err := s.manifest()
	if err != nil {
		return err
	}
	if err := manifest(m); err != nil {
		return err
	}
	salt := m.Digest()
	for index, digest := range m.Digests {
		chunk, err := s.next(salt, index, digest)
		if err != nil {
			return fmt.Errorf("chunk %d of the backup: %w", index, err)
		}
		if err := each(index, chunk); err != nil {
			return err
		}
	}
	n, err := io.CopyN(io.Discard, r, 1)
	if n > 0 {
		return fmt.Errorf("the backup goes on after its last chunk: %w", ErrDamaged)
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

type streamReader struct {
	source io.Reader
	buffer bytes.Buffer // grows as bytes arrive, never on the word of a length
	chunk  []byte
}

// fill reads until the buffer holds size bytes.
func (s *streamReader) fill(size int64) ([]byte, error) {
	_, err := io.CopyN(&s.buffer, s.source, size-int64(s.buffer.Len()))
	if errors.Is(err, io.EOF) {
		err = fmt.Errorf("the backup is cut short: %w", ErrDamaged)
	}
	return s.buffer.Bytes(), err
}

func (s *streamReader) manifest() (Manifest, error) {
	magic, err := s.fill(int64(len(streamMagic)))
	switch {
	case err != nil:
		return Manifest{}, err
	case !bytes.HasPrefix(magic, []byte(streamName)):
		return Manifest{}, fmt.Errorf("this is not a Tallyhouse backup: %w", ErrDamaged)
	case string(magic) != streamMagic:
		return Manifest{}, fmt.Errorf("%q: %w", magic, disk.ErrVersion)
	}
	data, err := s.next(0, notAChunk, 0)
	if err != nil {
		return Manifest{}, fmt.Errorf("the backup's manifest: %w", err)
	}
	return ParseManifest(data)
}

func (s *streamReader) next(salt uint64, index int, digest uint64) (_ []byte, err error) {
	s.buffer.Reset()
	var r record
	if r, err = s.fill(recordPrefixBytes); err != nil {
		return nil, err
	}
	if err := r.checkPrefix(salt); err != nil {
		return nil, err
	}
	if r.index() != index || r.digest() != digest {
		return nil, fmt.Errorf("found record %d instead: %w", r.index(), ErrDamaged)
	}
	if r, err = s.fill(r.bytes()); err != nil {
		return nil, err
	}
	s.chunk, err = Unpack(s.chunk[:0], r.packed())
	return s.chunk, err
}
