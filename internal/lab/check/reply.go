package check

import (
	"strconv"
	"strings"
)

// The kinds of reply, named by their RESP markers.
const (
	replyLost   = 0
	replyText   = '$'
	replyInt    = ':'
	replyArray  = '*'
	replyNull   = '_'
	replyError  = '-'
	replyBroken = '?'
)

type reply struct {
	kind  byte
	n     int64
	text  string
	items []reply
}

// Ints encodes an array of integers, for Op.Reply.
func Ints(values ...int64) string {
	out := "*" + strconv.Itoa(len(values)) + "\r\n"
	for _, v := range values {
		out += Int(v)
	}
	return out
}

// Int encodes an integer, for Op.Reply.
func Int(v int64) string { return ":" + strconv.FormatInt(v, 10) + "\r\n" }

// Bulk encodes a string, for Op.Reply.
func Bulk(s string) string { return "$" + strconv.Itoa(len(s)) + "\r\n" + s + "\r\n" }

// The constant replies, for Op.Reply.
const (
	OK   = "+OK\r\n"
	Null = "$-1\r\n"
)

func parseReply(wire string) reply {
	if wire == "" || strings.HasPrefix(wire, "-UNKNOWN") {
		return reply{}
	}
	r, rest := nextReply(wire)
	if rest != "" {
		return reply{kind: replyBroken}
	}
	return r
}

func nextReply(wire string) (reply, string) {
	line, rest, ok := strings.Cut(wire, "\r\n")
	if !ok || line == "" {
		return reply{kind: replyBroken}, ""
	}
	switch line[0] {
	case '+':
		return reply{kind: replyText, text: line[1:]}, rest
	case '-':
		return reply{kind: replyError, text: line[1:]}, rest
	case '_':
		return reply{kind: replyNull}, rest
	}
	n, err := strconv.ParseInt(line[1:], 10, 64)
	switch {
	case err != nil:
	case line[0] == ':':
		return reply{kind: replyInt, n: n}, rest
	case n == -1:
		return reply{kind: replyNull}, rest
	case line[0] == '$' && n >= 0 && n <= int64(len(rest)-2):
		return reply{kind: replyText, text: rest[:n]}, rest[n+2:]
	case line[0] == '*' && n >= 0 && n <= int64(len(rest)):
		r := reply{kind: replyArray, items: make([]reply, n)}
		for i := range r.items {
			r.items[i], rest = nextReply(rest)
		}
		return r, rest
	}
	return reply{kind: replyBroken}, ""
}

func (r *reply) lost() bool { return r.kind == replyLost }

func (r *reply) wrongType() bool {
	return r.kind == replyError && strings.HasPrefix(r.text, "WRONGTYPE")
}

// failed replies say that the command changed nothing, because of what it found.
func (r *reply) failed() bool { return r.wrongType() || r.closedHold() }

// rejected replies say that the command did not run, and nothing of its keys.
func (r *reply) rejected() bool { return r.kind == replyError && !r.failed() }

// The methods below ask whether the reply could have been the one given, so a
// lost reply passes them all.

func (r *reply) isNull() bool         { return r.lost() || r.kind == replyNull }
func (r *reply) isInt(n int64) bool   { return r.lost() || r.kind == replyInt && r.n == n }
func (r *reply) isText(s string) bool { return r.lost() || r.kind == replyText && r.text == s }

func (r *reply) isArray(length int) bool {
	return r.lost() || r.kind == replyArray && len(r.items) == length
}

// isVerdict accepts an array of integers whose first is 0 or 1.
func (r *reply) isVerdict(length int) bool {
	for i := range r.items {
		if r.items[i].kind != replyInt {
			return false
		}
	}
	return r.lost() || r.isArray(length) && r.items[0].n&^1 == 0
}

// item is an array's element. Those of a lost reply are lost.
func (r *reply) item(i int) reply {
	switch {
	case r.lost():
		return reply{}
	case i >= len(r.items):
		return reply{kind: replyBroken}
	}
	return r.items[i]
}

// refused reports a verdict that is known to be no.
func (r *reply) refused() bool {
	return len(r.items) > 0 && r.items[0].kind == replyInt && r.items[0].n == 0
}
