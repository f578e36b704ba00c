package accountcheck

import (
	"slices"
	"strconv"
	"strings"
)

// Error is a reply that is an error. It holds only the first word, such as ERR.
type Error string

// Err is the reply to a command that is wrong, and has changed nothing.
const Err Error = "ERR"

// Lost stands for the reply to a command that may or may not have run.
const Lost Error = "UNKNOWN"

// garbled stands for what is no reply at all. No command may get it.
type garbled string

// Decode makes a plain value of a command's reply in RESP2 or RESP3. An empty reply is [Lost].
func Decode(words []string, wire string) any {
	if wire == "" {
		return Lost
	}
	value, rest, ok := nextValue(wire)
	if !ok || rest != "" {
		return garbled(wire)
	}
	if o, ok := parse(words); ok && strings.HasSuffix(o.verb, "GET") {
		return asMap(value)
	}
	return value
}

// nextValue reads a map as the list of its names and values, which is how RESP2 has it.
func nextValue(wire string) (value any, rest string, ok bool) {
	line, rest, ok := strings.Cut(wire, "\r\n")
	if !ok || line == "" {
		return nil, "", false
	}
	n, err := strconv.ParseInt(line[1:], 10, 64)
	switch kind := line[0]; {
	case kind == '+':
		return line[1:], rest, true
	case kind == '-':
		prefix, _, _ := strings.Cut(line[1:], " ")
		return Error(strings.TrimSuffix(prefix, ":")), rest, true
	case kind == ':':
		return n, rest, err == nil
	case kind == '_' || n == -1:
		return nil, rest, true
	case err != nil || n < 0 || n > int64(len(rest)):
	case kind == '$' && strings.HasPrefix(rest[n:], "\r\n"):
		return rest[:n], rest[n+2:], true
	case kind == '*' || kind == '%':
		list := make([]any, n+n*flag(kind == '%'))
		for i := 0; i < len(list) && ok; i++ {
			list[i], rest, ok = nextValue(rest)
		}
		return list, rest, ok
	}
	return nil, "", false
}

// asMap makes a map of a list of names and values, and of those of its values that are maps too.
func asMap(value any) any {
	list, isList := value.([]any)
	if !isList || len(list)%2 != 0 {
		return value
	}
	fields := map[string]any{}
	for pair := range slices.Chunk(list, 2) {
		name, _ := pair[0].(string)
		switch inner, isList := pair[1].([]any); {
		case name == "statements" && isList:
			fields[name] = plainList(inner, asMap)
		case name == "options" || name == "used" || name == "left" || name == "totals":
			fields[name] = asMap(pair[1])
		default:
			fields[name] = pair[1]
		}
	}
	return fields
}

func flag(b bool) int64 {
	if b {
		return 1
	}
	return 0
}

func plainMap[V any](m map[string]V) map[string]any {
	plain := map[string]any{}
	for name, v := range m {
		plain[name] = v
	}
	return plain
}

func plainList[V any](list []V, plain func(V) any) []any {
	values := []any{}
	for _, v := range list {
		values = append(values, plain(v))
	}
	return values
}

func itself[V any](v V) any { return v }
