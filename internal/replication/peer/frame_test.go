package peer

import (
	"bytes"
	"io"
	"runtime"
	"slices"
	"testing"
)

func encode(frames ...[]byte) []byte {
	var wire []byte
	for _, frame := range frames {
		wire = appendFrame(wire, frame, checksum(frame))
	}
	return wire
}

func decode(wire []byte) (frames [][]byte, err error) {
	r := frameReader{source: bytes.NewReader(wire)}
	for {
		frame, err := r.next()
		if err != nil {
			return frames, err
		}
		frames = append(frames, frame)
	}
}

func TestAnyFlippedBitEndsTheStreamAtItsFrame(t *testing.T) {
	sent := [][]byte{[]byte("first"), {}, []byte("third")}
	wire := encode(sent...)
	for bit := range 8 * len(wire) {
		harmed := slices.Clone(wire)
		harmed[bit/8] ^= 1 << (bit % 8)
		got, err := decode(harmed)
		if err != errBadFrame || len(got) == len(sent) || !slices.EqualFunc(got, sent[:len(got)], bytes.Equal) {
			t.Fatalf("bit %d: %q, %v", bit, got, err)
		}
	}
}

func TestLengthsAreNotTrusted(t *testing.T) {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := decode(append(appendHeader(nil, MaxFrameBytes, 0), "and no more"...))
	runtime.ReadMemStats(&after)
	if allocated := after.TotalAlloc - before.TotalAlloc; err != io.ErrUnexpectedEOF || allocated > 1<<20 {
		t.Errorf("allocated %d bytes: %v", allocated, err)
	}
	if _, err := decode(appendHeader(nil, maxBodyBytes+1, 0)); err != errBadFrame {
		t.Errorf("an oversized frame: %v", err)
	}
}

// FuzzWire requires that whatever is accepted is, byte for byte, what a sender
// would have written.
func FuzzWire(f *testing.F) {
	ours := hello{wireVersion, 3, 0, 1, live}
	f.Add(slices.Concat(encode([]byte("one")), heartbeat, encode(nil, []byte("two"))))
	f.Add(appendHeader(nil, MaxFrameBytes, 0))
	f.Add(hello{wireVersion, 3, 1, 0, live}.encode())
	f.Fuzz(func(t *testing.T, wire []byte) {
		frames, _ := decode(wire)
		for _, frame := range frames {
			if !bytes.Contains(wire, encode(frame)) {
				t.Fatalf("accepted %q", frame)
			}
		}
		if got, err := decode(encode(wire)); err != io.EOF || len(got) != 1 || !bytes.Equal(got[0], wire) {
			t.Fatalf("sent one frame and got %d: %v", len(got), err)
		}
		theirs, err := readHello(bytes.NewReader(wire))
		if err == nil && ours.check(theirs) == nil && !bytes.HasPrefix(wire, hello{wireVersion, 3, 1, 0, live}.encode()) {
			t.Fatalf("accepted %+v", theirs)
		}
	})
}
