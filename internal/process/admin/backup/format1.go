package backup

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"

	"github.com/zeebo/xxh3"

	"github.com/tallyhouse/tallyhouse/internal/base/int128"
	"github.com/tallyhouse/tallyhouse/internal/base/wire"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/checkpoint"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

// Backups of format 1 can still be verified, exported and restored. After the
// first line comes a record for the manifest, and one for each chunk:
//
//	checksum (8) | chunk (4) | length (4) | digest (8) | checksum of the rest (8) | packed entries
//
// In them a counter's balance has its open holds taken off, and holds have no generation.
const format1Magic = "tallyhouse backup 1\n"

const (
	format1HeaderBytes = 32
	format1Manifest    = math.MaxUint32
	format1ClockEntry  = 8
)

var errFormat1 = fmt.Errorf("the backup is damaged: %w", checkpoint.ErrDamaged)

type format1Reader struct {
	source   io.Reader
	buffer   bytes.Buffer // grows as bytes arrive, never on the word of a length
	unpacked []byte
}

func readFormat1(source io.Reader, progress Progress, each func(*entry.Entry) error) (cut checkpoint.Cut, digest uint64, err error) {
	r := format1Reader{source: source}
	manifest, err := r.record(0, format1Manifest)
	if err != nil {
		return cut, 0, err
	}
	salt, in := xxh3.Hash(manifest), wire.NewReader(bytes.Clone(manifest))
	cut.ID = in.Fixed()
	sizes := in.Fixed()
	cut.Cover = in.Take(int(uint32(sizes)))
	digests := in.Take(8 * int(sizes>>32))
	if in.End() != nil {
		return cut, 0, errFormat1
	}
	chunks := len(digests) / 8
	for chunk := range chunks {
		entries, err := r.record(salt, uint32(chunk))
		if err == nil {
			err = readFormat1Chunk(entries, binary.LittleEndian.Uint64(digests[8*chunk:]), &cut, each)
		}
		if err != nil {
			return cut, 0, fmt.Errorf("chunk %d of the backup: %w", chunk, err)
		}
		progress(chunk+1, chunks)
	}
	return cut, xxh3.Hash(digests), checkpoint.RequireEnd(source)
}

func (r *format1Reader) fill(size int64) ([]byte, error) {
	_, err := io.CopyN(&r.buffer, r.source, size-int64(r.buffer.Len()))
	if errors.Is(err, io.EOF) {
		err = fmt.Errorf("the backup is cut short: %w", checkpoint.ErrDamaged)
	}
	return r.buffer.Bytes(), err
}

func (r *format1Reader) record(salt uint64, index uint32) ([]byte, error) {
	le := binary.LittleEndian
	r.buffer.Reset()
	record, err := r.fill(format1HeaderBytes)
	if err != nil {
		return nil, err
	}
	if le.Uint64(record) != xxh3.HashSeed(record[8:], salt) || le.Uint32(record[8:]) != index {
		return nil, errFormat1
	}
	if record, err = r.fill(24 + int64(le.Uint32(record[12:]))); err != nil {
		return nil, err
	}
	if le.Uint64(record[24:]) != xxh3.Hash(record[format1HeaderBytes:]) {
		return nil, errFormat1
	}
	return checkpoint.Decompress(&r.unpacked, record[format1HeaderBytes:])
}

func readFormat1Chunk(chunk []byte, digest uint64, cut *checkpoint.Cut, each func(*entry.Entry) error) error {
	r := wire.NewReader(chunk)
	r.Require(r.Byte() == 1)
	for len(r.Rest()) > 0 {
		before := r.Rest()
		e := readFormat1Entry(r)
		digest -= xxh3.Hash(before[:len(before)-len(r.Rest())])
		switch {
		case r.Err() != nil:
		case e.Kind == format1ClockEntry:
			cut.Clock = e.Time
		default:
			if err := each(&e); err != nil {
				return err
			}
		}
	}
	if r.Err() != nil || digest != 0 {
		return errFormat1
	}
	return nil
}

func readFormat1Entry(r *wire.Reader) (e entry.Entry) {
	const kindMask, wide, expires, timed = 0x0f, 0x10, 0x20, 0x80
	tag := r.Byte()
	time := func() command.Time { return command.Time(r.Fixed()) }
	if e.Kind = record.Kind(tag & kindMask); e.Kind <= record.KindOnce {
		e.Key = r.Bytes()
	} else if e.Kind != format1ClockEntry {
		copy(e.Session[:], r.Take(len(e.Session)))
	}
	if tag&timed != 0 {
		e.Time = time()
	}
	switch e.Kind {
	case record.KindNothing:
	case record.KindCounter:
		if lo := uint64(0); tag&wide != 0 {
			lo = r.Fixed()
			e.Balance = int128.From(int64(r.Fixed()), lo)
		} else {
			zigzag := r.Uint()
			e.Balance = e.Balance.Plus(int64(zigzag>>1) ^ -int64(zigzag&1))
		}
		if tag&expires != 0 {
			e.ExpiresMs = int64(r.Fixed())
		}
	case record.KindBucket, record.KindWindow:
		e.Deadline, e.Amount = time(), int64(r.Uint())
	case record.KindHold:
		e.Hold, e.Deadline, e.Amount = r.Bytes(), time(), int64(r.Uint())
	case record.KindOnce:
		e.Deadline, e.Fingerprint, e.Reply = time(), r.Fixed(), r.Bytes()
	case record.KindSession:
		e.Deadline, e.Number = time()+command.Time(command.DefaultSessionHorizon), r.Uint()
		e.Floor = e.Number - r.Uint()
	case record.KindOutcome:
		e.Number, e.Fingerprint, e.Reply = r.Uint(), r.Fixed(), r.Bytes()
	case format1ClockEntry:
		e.Time = time()
	default:
		r.Require(false)
	}
	return e
}
