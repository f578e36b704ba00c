package resp

import (
	"bytes"
	"crypto/sha1"
	"fmt"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/serving/syntax"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// quirks keeps three clients from doing harm with errors that a lone Redis does not give them.
// Each sends only when it is owed nothing, so the reply that matters never waits behind another.
type quirks struct {
	// resendsPipelines is true of go-redis, which judges a whole pipeline by its first reply.
	resendsPipelines bool
	// resendsIfLoading is true of redis-py, which sends a whole pipeline again if any reply is LOADING.
	resendsIfLoading bool
	// proposed counts the commands for the backend since the connection began.
	proposed int
	// more says that input may lie behind the latest command, and behind says that it followed an unanswered one.
	more, behind bool
	// overwrites says that the latest command is django-redis's increment. That takes
	// any error for an overflow, and then adds by GET and SET, which undoes others' increments.
	overwrites bool
	// hangUp says that the connection must end, and run nothing more: a reply has been left out, or asks for a resend.
	hangUp bool
}

// retriedPrefixes are those for which go-redis tries again by itself.
var retriedPrefixes = [][]byte{[]byte("-TRYAGAIN "), []byte("-LOADING "), []byte("-CLUSTERDOWN ")}

// see comes before a command is run. owed says that earlier ones are unanswered.
func (q *quirks) see(args [][]byte, last, owed bool) {
	q.behind = owed
	q.resendsIfLoading = q.resendsIfLoading || namesLibrary(args, "redis-py")
	q.more, q.resendsPipelines, q.overwrites = !last, q.resendsPipelines || isGoRedis(args), isDjangosIncrement(args)
}

// isGoRedis knows it by its name or, since that can be turned off, by the lower case of its greeting.
func isGoRedis(args [][]byte) bool {
	return string(args[0]) == "hello" || namesLibrary(args, "go-redis")
}

func namesLibrary(args [][]byte, name string) bool {
	return len(args) == 4 && syntax.Is(args[0], "CLIENT") && syntax.Is(args[2], "LIB-NAME") && bytes.HasPrefix(args[3], []byte(name))
}

// djangosScripts are the SHA-1 hashes of its two. The library names itself in no other way.
var djangosScripts = []string{"f4a7da3e5d8ea3b46642af08427151cae0190400", "4d15273b16b10c15e1d9202cbe93c959ab7d250b"}

func isDjangosIncrement(args [][]byte) bool {
	const indent = "\n                    " // with which both begin, so that hardly any other is hashed
	if len(args) != 5 || !bytes.HasPrefix(args[1], []byte(indent)) || !syntax.Is(args[0], "EVAL") {
		return false
	}
	return slices.Contains(djangosScripts, fmt.Sprintf("%x", sha1.Sum(args[1])))
}

// withoutLoading gives redis-py TRYAGAIN in place of LOADING, if other commands of its pipeline may run.
// It writes a long pipeline in pieces, so a command that comes by itself may still be part of one.
// Only a connection's first is known to follow none, and none follows that if the connection ends.
func (q *quirks) withoutLoading(refusal command.Reply) command.Reply {
	if !q.resendsIfLoading || refusal.Code() != command.CodeLoading {
		return refusal
	}
	if q.proposed <= 1 && !q.more {
		q.hangUp = true // as redis-py would, on reading it
		return refusal
	}
	v, _, _ := refusal.Next()
	return command.AppendError(nil, command.CodeTryAgain, string(v.Bytes))
}

// guard may change the reply that begins at start, and ends out. followed says that later commands have been taken.
func (q *quirks) guard(out []byte, start int, followed bool) []byte {
	switch {
	case q.overwrites && !followed:
		return q.asLostConnection(out, start)
	case q.resendsPipelines && (followed || q.more || q.behind):
		if end := endOfRetriedPrefix(out[start:]); end > 0 {
			return slices.Insert(out, start+end, ':') // a prefix that go-redis does not know
		}
	}
	return out
}

// asLostConnection gives redis-py what it takes for a failed connection: LOADING
// for a command that did not run, and a real end for one that may have.
func (q *quirks) asLostConnection(out []byte, start int) []byte {
	if end := endOfRetriedPrefix(out[start:]); end > 0 {
		return slices.Replace(out, start, start+end, []byte("-LOADING")...)
	}
	if bytes.HasPrefix(out[start:], []byte("-UNKNOWN ")) {
		q.hangUp = true
		return out[:start]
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
