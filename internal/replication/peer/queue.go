package peer

// blockBytes is the most that a queue keeps in one piece, apart from a single larger frame.
const blockBytes = 1 << 20

// frameQueue holds whole frames, as on the wire. What waits for a peer that has stopped grows by tens of megabytes a
// second. To copy that whenever it outgrew its room would stall the loop just when every other replica is needed.
type frameQueue struct {
	// full blocks come before the open one, oldest first.
	full  [][]byte
	open  []byte
	bytes int
	// spare is the next open block.
	spare []byte
}

func (q *frameQueue) add(frame []byte, sum uint32) {
	size := frameHeaderBytes + len(frame)
	if len(q.open) > 0 && len(q.open)+size > blockBytes {
		q.full, q.open = append(q.full, q.open), make([]byte, 0, max(size, blockBytes))
	}
	q.open, q.bytes = appendFrame(q.open, frame, sum), q.bytes+size
}

// take removes the oldest block.
func (q *frameQueue) take() (frames []byte) {
	if len(q.full) > 0 {
		frames, q.full[0], q.full = q.full[0], nil, q.full[1:]
	} else {
		frames, q.open, q.spare = q.open, q.spare, nil
	}
	q.bytes -= len(frames)
	return frames
}

// recycle takes a block that has been written.
func (q *frameQueue) recycle(block []byte) {
	if cap(block) <= maxIdleBufferBytes {
		q.spare = block[:0]
	}
}

func (q *frameQueue) clear() { q.full, q.open, q.bytes = nil, q.open[:0], 0 }
