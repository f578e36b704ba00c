package peer

import (
	"bytes"
	"slices"
	"testing"
)

func TestALongQueueKeepsItsFramesAndNeverMovesThem(t *testing.T) {
	var q frameQueue
	var frames [][]byte
	for i := range 300 {
		frame := bytes.Repeat([]byte{byte(i)}, []int{100, 50 << 10, blockBytes + 1}[min(i%2+i/299*2, 2)])
		q.add(frame, checksum(frame))
		if frames = append(frames, frame); len(q.open) > max(blockBytes, frameHeaderBytes+len(frame)) {
			t.Fatalf("a block has grown to %d bytes", len(q.open))
		}
	}
	var wire []byte
	for q.bytes > 0 {
		block := q.take()
		wire = append(wire, block...)
		q.recycle(block)
	}
	if got, _ := decode(wire); !slices.EqualFunc(got, frames, bytes.Equal) {
		t.Errorf("%d of %d frames came out, or they differ", len(got), len(frames))
	}
}

func TestLittleWaitsForAPeerThatHasHungUp(t *testing.T) {
	r := route{queueBytes: 32 * blockBytes}
	for range 100 {
		r.enqueue(make([]byte, blockBytes/10))
	}
	if waiting := r.waitingBytes(); waiting == 0 || waiting > blockBytes {
		t.Errorf("%d bytes wait", waiting)
	}
}
