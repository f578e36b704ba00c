package peer

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func newTestJoiner(stripes int, roomBytes int) (j *joiner, delivered *[]string) {
	delivered = new([]string)
	j = newSliceRoom(roomBytes).newJoiner(stripes, func(frame []byte) { *delivered = append(*delivered, string(frame)) })
	return j, delivered
}

func sliceOf(number int, part string) []byte {
	return append(binary.LittleEndian.AppendUint64(nil, uint64(number)), part...)
}

func TestExactlyTheFramesThatLostNoSliceArriveInOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const roomBytes = 1 << 20
		stripes := make([][][]byte, rapid.IntRange(1, 4).Draw(t, "stripes"))
		var want []string
		frames := rapid.IntRange(1, 20).Draw(t, "frames")
		for number := range frames {
			frame, whole := "", true
			for i := range stripes {
				part := rapid.StringN(0, 3, -1).Draw(t, "part")
				if frame += part; number < frames-1 && rapid.IntRange(0, 9).Draw(t, "luck") == 0 {
					whole = false
				} else {
					stripes[i] = append(stripes[i], sliceOf(number, part))
				}
			}
			if whole {
				want = append(want, frame)
			}
		}
		j, got := newTestJoiner(len(stripes), roomBytes)
		for slices.ContainsFunc(stripes, func(left [][]byte) bool { return len(left) > 0 }) {
			i := rapid.IntRange(0, len(stripes)-1).Draw(t, "next")
			for len(stripes[i]) == 0 {
				i = (i + 1) % len(stripes)
			}
			j.hear(i, stripes[i][0])
			stripes[i] = stripes[i][1:]
		}
		if !slices.Equal(*got, want) || j.room.freeBytes.Load() != roomBytes {
			t.Fatalf("got %q, want %q, and %d bytes are still held", *got, want, roomBytes-j.room.freeBytes.Load())
		}
	})
}

func TestSlicesThatWaitForADeadStripeAreBounded(t *testing.T) {
	const roomBytes = 10_000
	j, got := newTestJoiner(2, roomBytes)
	for number := range 1000 {
		j.hear(0, sliceOf(number, ""))
		j.hear(0, []byte("short"))
		j.hear(0, append(binary.LittleEndian.AppendUint64(nil, carriedMark), "\x02for a stripe that there is not"...))
		if held := len(j.waiting[0]) * sliceOverheadBytes; held > roomBytes {
			t.Fatalf("%d bytes are held", held)
		}
	}
	if j.dropAll(); j.room.freeBytes.Load() != roomBytes {
		t.Fatalf("%d bytes are held after the loss", roomBytes-j.room.freeBytes.Load())
	}
	j.hear(1, sliceOf(1000, "b"))
	j.hear(0, sliceOf(1000, "a"))
	if !slices.Equal(*got, []string{"ab"}) {
		t.Fatalf("got %q", *got)
	}
}

// narrowProxy forwards to target, but each connection only carries its first limit bytes,
// as a connection with a buffer of that size does in the first round trip of a long link.
func narrowProxy(t *testing.T, target string, limit int64) string {
	l, addr := listen()
	t.Cleanup(func() { l.Close() })
	go func() {
		for in, err := l.Accept(); err == nil; in, err = l.Accept() {
			if out, err := net.Dial("tcp", target); err == nil {
				go io.CopyN(out, in, limit)
				go func() { io.Copy(in, out); in.Close(); out.Close() }()
			}
		}
	}()
	return addr
}

func TestOneDonorCanSendAsMuchInARoundTripAsAllPeersTogether(t *testing.T) {
	t.Parallel()
	const replicas, bufferBytes, frameBytes = 5, 1 << 20, 128 << 10
	addrs := slices.Repeat([]string{nowhere}, replicas)
	listener, addr := listen()
	far := start(t, Config{ID: 1, Addrs: addrs, Listener: listener})
	addrs[1] = narrowProxy(t, addr, bufferBytes+frameBytes/8)
	donor := start(t, Config{Addrs: addrs})
	donor.settle(t, 1)

	const frames = (replicas - 1) * bufferBytes / frameBytes
	frame := func(i int) []byte { return bytes.Repeat([]byte{byte(i), 1, 2}, frameBytes/3) }
	for i := range frames {
		donor.SendBulk(1, frame(i))
	}
	eventually(t, "all arrive", func() bool { return len(far.received(0)) == frames })
	for i, got := range far.received(0) {
		if !bytes.Equal(got, frame(i)) {
			t.Fatalf("frame %d is wrong", i)
		}
	}
}

// A donor lost some slices with a connection, and has sent nothing since. The rest must not
// keep the room from the next donor.
func TestSlicesThatOnePeerLeftBehindDoNotShutAnotherOut(t *testing.T) {
	const roomBytes = 10_000
	delivered := 0
	addrs := slices.Repeat([]string{nowhere}, 3)
	far := start(t, Config{Addrs: addrs, SliceBytes: roomBytes, Deliver: func(int, []byte) { delivered++ }})
	part := string(make([]byte, roomBytes/10-sliceOverheadBytes))
	for number := range 10 {
		far.peer(1).incoming.hear(0, sliceOf(number, part))
	}
	const frames = 100
	for number := range frames {
		far.peer(2).incoming.hear(0, sliceOf(number, part))
		far.peer(2).incoming.hear(1, sliceOf(number, part))
	}
	if delivered < frames-1 {
		t.Errorf("%d of %d frames arrived", delivered, frames)
	}
}

// hangUp ends the links of one route, as a firewall that forgets them would.
func (r *route) hangUp() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, l := range r.links {
		l.fail(errors.New("hung up"))
	}
}

func TestBulkFramesStayWholeWhileStripesAreCut(t *testing.T) {
	t.Parallel()
	secure := replicaTLS(t)
	for _, replicas := range []int{3, 7} {
		t.Run(fmt.Sprint(replicas), func(t *testing.T) {
			addrs, donorListener, farListener := slices.Repeat([]string{nowhere}, replicas), net.Listener(nil), net.Listener(nil)
			donorListener, addrs[0] = listen()
			farListener, addrs[1] = listen()
			const roomBytes = 256 << 10
			donor := start(t, Config{Addrs: addrs, Listener: donorListener, ServerTLS: secure, ClientTLS: secure})
			far := start(t, Config{ID: 1, Addrs: addrs, Listener: farListener, ServerTLS: secure, ClientTLS: secure, SliceBytes: roomBytes})
			frame := func(i uint32) []byte { return bytes.Repeat(binary.LittleEndian.AppendUint32(nil, i), 1+int(i*i%5000)) }
			var sent uint32
			for range 20 {
				stripes := far.peer(0).routes[firstStripe:]
				stripes[rand.IntN(len(stripes))].hangUp()
				before := len(far.received(0))
				eventually(t, "frames arrive again", func() bool {
					for range 5 {
						donor.SendBulk(1, frame(sent))
						sent++
					}
					return len(far.received(0)) > before+10
				})
			}
			seen := map[uint32]bool{}
			for _, got := range far.received(0) {
				i := binary.LittleEndian.Uint32(got)
				if seen[i] || !bytes.Equal(got, frame(i)) {
					t.Fatalf("frame %d is wrong, or came twice", i)
				}
				seen[i] = true
			}
			donor.Close()
			eventually(t, "all the room is free", func() bool { return far.peer(0).incoming.room.freeBytes.Load() == roomBytes })
		})
	}
}

// choosyProxy forwards to target, but hangs up on the connections of some classes.
func choosyProxy(t *testing.T, target string, barred ...class) string {
	l, addr := listen()
	t.Cleanup(func() { l.Close() })
	forward := func(in net.Conn) {
		defer in.Close()
		h, err := readHello(in)
		if err != nil || slices.Contains(barred, h.class) {
			return
		}
		if out, err := net.Dial("tcp", target); err == nil {
			defer out.Close()
			go io.Copy(out, io.MultiReader(bytes.NewReader(h.encode()), in))
			io.Copy(in, out)
		}
	}
	go func() {
		for in, err := l.Accept(); err == nil; in, err = l.Accept() {
			go forward(in)
		}
	}()
	return addr
}

func TestBulkFramesArriveOverWhicheverStripesConnect(t *testing.T) {
	t.Parallel()
	for _, barred := range [][]class{{firstStripe}, {firstStripe, firstStripe + 2, firstStripe + 3}} {
		addrs := slices.Repeat([]string{nowhere}, 5)
		listener, addr := listen()
		far := start(t, Config{ID: 1, Addrs: addrs, Listener: listener})
		addrs[1] = choosyProxy(t, addr, barred...)
		donor := start(t, Config{Addrs: addrs})
		frame := []byte("a frame that is long enough to slice")
		eventually(t, "frames arrive", func() bool {
			donor.SendBulk(1, frame)
			return len(far.received(0)) > 20
		})
		for _, got := range far.received(0) {
			if !bytes.Equal(got, frame) {
				t.Fatalf("got %q", got)
			}
		}
		eventually(t, "nothing holds the donor back", func() bool { return donor.BulkBytes(1) == 0 })
	}
}
