package account

import (
	"bytes"
	"fmt"
)

var errPath = fmt.Errorf("a path has 1 to %d levels of 1 to %d bytes, with slashes between them", MaxLevels, MaxLevelBytes)

// depthOf counts a path's levels. It is zero for what is no path.
func depthOf(path []byte) (depth int) {
	for level := range bytes.SplitSeq(path, []byte("/")) {
		if depth++; depth > MaxLevels || len(level) == 0 || len(level) > MaxLevelBytes {
			return 0
		}
	}
	return depth
}

// names makes the names of the records along one valid path.
type names struct {
	bytes []byte // the path, and a slash
	ends  [MaxLevels]int
	depth int
}

func (n *names) set(path []byte) {
	n.bytes, n.depth = append(append(n.bytes[:0], path...), '/'), 0
	for at := 0; at < len(n.bytes); n.depth++ {
		at += bytes.IndexByte(n.bytes[at:], '/') + 1
		n.ends[n.depth] = at
	}
}

// level counts from zero, which is the customer.
func (n *names) level(i int) []byte { return n.bytes[:n.ends[i]] }

// withID names a call or a payment. No level is empty, so two slashes cannot be part of a path.
func (n *names) withID(id []byte) []byte {
	n.bytes = append(append(n.level(n.depth-1), '/'), id...)
	return n.bytes
}
