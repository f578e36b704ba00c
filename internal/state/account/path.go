package account

import (
	"bytes"
	"fmt"
)

// Kind is a sort of record. Its name says which it is, and begins with its customer and a slash.
type Kind uint8

// No level is empty, so two slashes cannot be part of a path. The kinds that have a letter put it behind those.
const (
	KindCustomer   Kind = iota + 1 // acme/
	KindLevel                      // acme/lab/
	KindCall       Kind = 'c'      // acme/lab//cID: an open call, and then its receipt
	KindPayment    Kind = 'p'      // acme//pID
	KindStatements Kind = 's'      // acme//s
	KindRefusals   Kind = 'r'      // acme//r
)

// MaxNameBytes is the longest name of a record.
const MaxNameBytes = maxPrefixBytes + 2 + MaxIDBytes

// CustomerOf returns the start of a record's name: its customer and a slash.
func CustomerOf(name []byte) []byte { return name[:bytes.IndexByte(name, '/')+1] }

// KindOf is zero for what is no record's name.
func KindOf(name []byte) Kind {
	var n names
	return n.parse(name)
}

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

// names is the name of a record. Those of the levels on its path are its prefixes.
type names struct {
	bytes []byte
	ends  [MaxLevels]uint16
	depth int
}

// split finds the levels with which the bytes begin, given the length of the first, and returns what follows them.
func (n *names) split(name []byte, customerBytes int) (rest []byte) {
	n.bytes, n.ends[0], n.depth = name, uint16(customerBytes), 1
	start := customerBytes
	for at := start; at < len(name); at++ {
		if name[at] != '/' {
			continue
		}
		if at == start || at-start > MaxLevelBytes || n.depth == MaxLevels {
			break
		}
		start = at + 1
		n.ends[n.depth], n.depth = uint16(start), n.depth+1
	}
	return name[start:]
}

// parse is safe on any bytes, and returns zero unless they are a name.
func (n *names) parse(name []byte) Kind {
	customerBytes := len(CustomerOf(name))
	if customerBytes < 2 || customerBytes > MaxLevelBytes+1 {
		return 0
	}
	rest := n.split(name, customerBytes)
	switch {
	case len(rest) == 0:
		return min(Kind(n.depth), KindLevel)
	case len(rest) < 2 || rest[0] != '/' || len(rest) > 2+MaxIDBytes:
		return 0
	}
	switch kind, hasID := Kind(rest[1]), len(rest) > 2; {
	case kind == KindCall && hasID, n.depth == 1 && (kind == KindPayment && hasID || (kind == KindStatements || kind == KindRefusals) && !hasID):
		return kind
	}
	return 0
}

// level counts from zero, which is the customer.
func (n *names) level(i int) []byte { return n.bytes[:n.ends[i]] }
