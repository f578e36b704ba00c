package resp

import (
	"bytes"
	"crypto/sha1"
	"fmt"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/serving/syntax"
)

// resends keeps clients from sending again what has run. A refusal is of one command, but some clients
// then send the whole pipeline again. They know a refusal by its first word, so one in a pipeline gets a colon after that.
//
// Nothing marks a pipeline's end. It is taken to last until all that has come is answered, and nothing more has come.
type resends struct {
	// commands counts those of the pipeline at hand. A transaction is one.
	commands int
	// more says that input may lie behind the latest command.
	more bool
	// overwrites says that the latest command is django-redis's increment. That takes
	// any error for an overflow, and then adds by GET and SET, which undoes others' increments.
	overwrites bool
	// hangUp says that a reply has been left out, so that the connection must end.
	hangUp bool
	// clusterMode says that the client may be in that mode. Only one of its connections would show it.
	clusterMode bool
}

const (
	prefixLoading     = "-LOADING "
	prefixClusterDown = "-CLUSTERDOWN "
)

// retriedPrefixes are those for which a client may try again by itself.
var retriedPrefixes = [][]byte{[]byte("-TRYAGAIN "), []byte(prefixLoading), []byte(prefixClusterDown)}

// beginInput comes before input is run. owed says that earlier commands are unanswered.
func (r *resends) beginInput(owed bool) {
	if !r.more && !owed {
		r.commands = 0
	}
	r.more = true
}

// endInput says that the socket is empty. unfinished says that a part of a command has come.
func (r *resends) endInput(unfinished bool) { r.more = unfinished }

// see comes before a command is run. last says that nothing lies behind it.
func (r *resends) see(args [][]byte, last bool) {
	r.commands++
	r.more, r.overwrites = !last, isDjangosIncrement(args)
}

// queued says that the latest command has only begun a transaction, or added to one.
func (r *resends) queued() { r.commands-- }

// guard may change the reply that begins at start, and ends out.
func (r *resends) guard(out []byte, start int) []byte {
	if out[start] != '-' {
		return out
	}
	switch end := endOfRetriedPrefix(out[start:]); {
	case r.overwrites && r.commands == 1:
		return r.asLostConnection(out, start, end)
	case end == 0:
		return out
	case r.commands > 1 || r.more:
		return slices.Insert(out, start+end, ':')
	case bytes.HasPrefix(out[start:], []byte(prefixLoading)):
		// redis-py sends a pipeline again if any reply is LOADING, and it writes a long one
		// in pieces. So even a command that came by itself may be one of many that run.
		return slices.Insert(out, start+1, []byte("TRYAGAIN ")...)
	case r.clusterMode && bytes.HasPrefix(out[start:], []byte(prefixClusterDown)):
		// redis-py 5 would close all its connections, even those on which a command has run and awaits its reply.
		return slices.Insert(out, start+1, []byte("TRYAGAIN ")...)
	}
	return out
}

// endOfRetriedPrefix is zero if the reply has none.
func endOfRetriedPrefix(reply []byte) int {
	for _, prefix := range retriedPrefixes {
		if bytes.HasPrefix(reply, prefix) {
			return len(prefix) - 1
		}
	}
	return 0
}

// djangosScripts are the SHA-1 hashes of its two increments, which it never puts in a pipeline.
var djangosScripts = []string{"f4a7da3e5d8ea3b46642af08427151cae0190400", "4d15273b16b10c15e1d9202cbe93c959ab7d250b"}

func isDjangosIncrement(args [][]byte) bool {
	const indent = "\n                    " // with which both begin, so that hardly any other is hashed
	if len(args) != 5 || !bytes.HasPrefix(args[1], []byte(indent)) || !syntax.Is(args[0], "EVAL") {
		return false
	}
	return slices.Contains(djangosScripts, fmt.Sprintf("%x", sha1.Sum(args[1])))
}

// asLostConnection gives django-redis what it takes for a failed connection: LOADING
// for a command that did not run, and a real end for one that may have.
func (r *resends) asLostConnection(out []byte, start, prefixBytes int) []byte {
	if prefixBytes > 0 {
		return slices.Replace(out, start, start+prefixBytes+1, []byte(prefixLoading)...)
	}
	if bytes.HasPrefix(out[start:], []byte("-UNKNOWN ")) {
		r.hangUp = true
		return out[:start]
	}
	return out
}
