package resp

import (
	"bytes"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/syntax"
)

// retriedPrefixes are those for which go-redis tries again by itself.
var retriedPrefixes = [][]byte{[]byte("-TRYAGAIN "), []byte("-LOADING "), []byte("-CLUSTERDOWN ")}

// batch keeps go-redis from sending commands again that have run. That client judges a whole pipeline by
// its first reply, which is safe with Redis, where a refusal of the first means a refusal of all.
//
// It sends a pipeline only when it is owed nothing, so the first reply never waits behind another.
type batch struct {
	resentWhole bool
	// more says that input lay behind the latest command.
	more bool
}

// see comes before a command is run.
func (b *batch) see(args [][]byte, last bool) {
	b.more, b.resentWhole = !last, b.resentWhole || isGoRedis(args)
}

// isGoRedis knows it by its name or, since that can be turned off, by the lower case of its greeting.
func isGoRedis(args [][]byte) bool {
	return string(args[0]) == "hello" ||
		len(args) == 4 && syntax.Is(args[0], "CLIENT") && syntax.Is(args[2], "LIB-NAME") && bytes.HasPrefix(args[3], []byte("go-redis"))
}

// guard takes output whose last reply begins at start, and whether later commands have been taken.
// If that is a refusal with company, it puts a colon after the prefix, which go-redis then does not know.
func (b *batch) guard(out []byte, start int, followed bool) []byte {
	if !b.resentWhole || !followed && !b.more {
		return out
	}
	for _, prefix := range retriedPrefixes {
		if bytes.HasPrefix(out[start:], prefix) {
			return slices.Insert(out, start+len(prefix)-1, ':')
		}
	}
	return out
}
