package poll

// chunkBytes is the unit in which a backlog gives its memory back.
const chunkBytes = 64 << 10

// queue is bytes that wait for a socket.
type queue [][]byte

func (q *queue) push(p []byte) {
	for len(p) > 0 {
		if len(*q) == 0 || len((*q)[len(*q)-1]) >= chunkBytes {
			*q = append(*q, nil)
		}
		last := &(*q)[len(*q)-1]
		n := min(len(p), chunkBytes-len(*last))
		*last, p = append(*last, p[:n]...), p[n:]
	}
}

// drop removes n bytes from the first chunk.
func (q *queue) drop(n int) {
	if (*q)[0] = (*q)[0][n:]; len((*q)[0]) > 0 {
		return
	}
	if (*q)[0], *q = nil, (*q)[1:]; len(*q) == 0 {
		*q = nil
	}
}
