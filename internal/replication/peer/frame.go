package peer

import (
	"cmp"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"math"
)

// MaxFrameBytes is the size of the largest frame.
const MaxFrameBytes = 64 << 20

// On the wire a frame is
//
//	length (4) | checksum of the length (4) | checksum of the body (4) | body
//
// The length has its own checksum because a damaged one would otherwise swallow
// megabytes of later frames before anybody noticed.
const (
	frameHeaderBytes = 12
	maxBodyBytes     = MaxFrameBytes + sliceHeaderBytes
	heartbeatLength  = math.MaxUint32
	// trustBytes is the most that is allocated on the word of a length alone.
	trustBytes = 128 << 10
)

var (
	castagnoli  = crc32.MakeTable(crc32.Castagnoli)
	heartbeat   = appendHeader(nil, heartbeatLength, 0)
	errBadFrame = errors.New("a frame is damaged or too large")
)

func checksum(p []byte) uint32 { return crc32.Checksum(p, castagnoli) }

func appendHeader(dst []byte, length, bodySum uint32) []byte {
	dst = binary.LittleEndian.AppendUint32(dst, length)
	dst = binary.LittleEndian.AppendUint32(dst, checksum(dst[len(dst)-4:]))
	return binary.LittleEndian.AppendUint32(dst, bodySum)
}

func appendFrame(dst, body []byte, sum uint32) []byte {
	return append(appendHeader(dst, uint32(len(body)), sum), body...)
}

type frameReader struct {
	source io.Reader
	header [frameHeaderBytes]byte
	// mostBytes, if set, is a lower limit on a frame than maxBodyBytes.
	mostBytes uint32
	// hearCard, if set, is given the cards that come between frames.
	hearCard func(card)
}

// next returns the next frame in memory of its own, skipping heartbeats.
func (r *frameReader) next() ([]byte, error) {
	for h := r.header[:]; ; {
		if _, err := io.ReadFull(r.source, h); err != nil {
			return nil, err
		}
		length := binary.LittleEndian.Uint32(h)
		switch {
		case binary.LittleEndian.Uint32(h[4:]) != checksum(h[:4]):
			return nil, errBadFrame
		case length == heartbeatLength:
			continue
		case length == cardLength && r.hearCard != nil:
			body, err := r.body(cardBytes, binary.LittleEndian.Uint32(h[8:]))
			if err != nil {
				return nil, err
			}
			r.hearCard(parseCard(body))
			continue
		case length > cmp.Or(r.mostBytes, maxBodyBytes):
			return nil, errBadFrame
		}
		return r.body(int(length), binary.LittleEndian.Uint32(h[8:]))
	}
}

// body allocates in proportion to what has really arrived.
func (r *frameReader) body(length int, sum uint32) ([]byte, error) {
	body := []byte{}
	for len(body) < length {
		larger := make([]byte, min(length, max(trustBytes, 8*len(body))))
		if _, err := io.ReadFull(r.source, larger[copy(larger, body):]); err != nil {
			return nil, err
		}
		body = larger
	}
	if checksum(body) != sum {
		return nil, errBadFrame
	}
	return body, nil
}
