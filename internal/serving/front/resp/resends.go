package resp

import (
	"bytes"
	"crypto/sha1"
	"fmt"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/serving/syntax"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// resends keeps clients from sending anything again by themselves. A refusal is of one command, but some then resend a
// whole pipeline, or a transaction without its WATCH. They know a refusal by its first word, so that gets a colon.
// Even a command that came alone gets one, since the rest of its pipeline may still be on its way.
type resends struct {
	// overwrites says that the only unanswered command is django-redis's increment. That takes
	// any error for an overflow, and then adds by GET and SET, which undoes others' increments.
	overwrites bool
	// hangUp says that a reply has been left out, so that the connection must end.
	hangUp bool
	// lastInDoubt is the highest tag that is known to get UNKNOWN.
	lastInDoubt uint64
}

var replyReadAheadOfDoubt = command.AppendError(nil, command.CodeUnknown, "the read got no answer, and a write behind it may have run")

// foresee takes each reply of a pack before any of them is passed on.
func (r *resends) foresee(tag uint64, reply command.Reply) {
	if reply.Code() == command.CodeUnknown {
		r.lastInDoubt = max(r.lastInDoubt, tag)
	}
}

// hidesDoubt reports a refusal that comes ahead of an UNKNOWN. Clients judge a pipeline by its first error,
// and Redisson, which the colon does not stop, would then send the write in doubt again.
func (r *resends) hidesDoubt(tag uint64, reply command.Reply) bool {
	return tag < r.lastInDoubt && isPassingRefusal(reply)
}

func isPassingRefusal(reply command.Reply) bool {
	code := reply.Code()
	return code == command.CodeTryAgain || code == command.CodeClusterDown || code == command.CodeLoading
}

const prefixLoading = "-LOADING "

// retriedPrefixes are those for which a client may try again by itself.
var retriedPrefixes = [][]byte{[]byte("-TRYAGAIN "), []byte(prefixLoading), []byte("-CLUSTERDOWN ")}

// see comes before a command is run. owed says that earlier ones are unanswered.
func (r *resends) see(args [][]byte, owed bool) { r.overwrites = !owed && isDjangosIncrement(args) }

// guard may change the reply that begins at start, and ends out.
func (r *resends) guard(out []byte, start int) []byte {
	if out[start] != '-' {
		return out
	}
	switch end := endOfRetriedPrefix(out[start:]); {
	case r.overwrites:
		return r.asLostConnection(out, start, end)
	case end > 0:
		return slices.Insert(out, start+end, ':')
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
