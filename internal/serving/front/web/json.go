package web

import (
	"bytes"
	"encoding/json"
	"slices"
	"strconv"
)

// encoding/json goes through a map by reflection, which took a tenth of a request's time. So objects are
// taken apart and put together here. It still says what is valid, and reads and writes all that is not plain.

var (
	errNoObject = badRequest("the body must be one JSON object")
	errNoList   = badRequest(`"checks" must be a list of objects`)
	// To take either value would charge another amount, or another key, than a proxy or the caller's own code has seen.
	errTwice = badRequest("a field is given twice")
)

// UnmarshalJSON takes valid JSON, to which the values then point.
func (args *arguments) UnmarshalJSON(valid []byte) error {
	rest := skipSeparators(valid)
	if rest[0] == 'n' {
		return nil
	} else if rest[0] != '{' {
		return errNoObject
	}
	*args = arguments{}
	for rest = skipSeparators(rest[1:]); rest[0] != '}'; {
		var quoted, value []byte
		quoted, rest = cutValue(rest)
		value, rest = cutValue(rest)
		name, _ := unquote(quoted)
		if (*args)[string(name)] != nil {
			return errTwice
		}
		(*args)[string(name)] = value
	}
	return nil
}

// checksIn takes a value of valid JSON, or nothing. That must be a list of objects, or null.
func checksIn(valid []byte) (list []arguments, err error) {
	if string(valid) == "null" {
		return nil, nil
	}
	if len(valid) == 0 || valid[0] != '[' {
		return nil, errNoList
	}
	for rest := skipSeparators(valid[1:]); rest[0] != ']'; {
		var value []byte
		var args arguments
		value, rest = cutValue(rest)
		switch err := args.UnmarshalJSON(value); err {
		case nil:
			list = append(list, args)
		case errNoObject:
			return nil, errNoList
		default:
			return nil, err
		}
	}
	return list, nil
}

func isSeparator(c byte) bool { return c <= ' ' || c == ',' || c == ':' }

func skipSeparators(valid []byte) []byte {
	for isSeparator(valid[0]) {
		valid = valid[1:]
	}
	return valid
}

// cutValue takes the rest of a valid object or list, from the start of a name or a value.
func cutValue(valid []byte) (value, rest []byte) {
	for at, depth := 0, 0; ; at++ {
		switch c := valid[at]; {
		case c == '"':
			at = endOfString(valid, at)
		case depth == 0 && (c == '}' || c == ']' || isSeparator(c)):
			return valid[:at:at], skipSeparators(valid[at:])
		case c == '{' || c == '[':
			depth++
		case c == '}' || c == ']':
			depth--
		}
	}
}

// endOfString returns the place of the quote that closes the one at start.
func endOfString(valid []byte, start int) (end int) {
	for end = start; ; {
		end += 1 + bytes.IndexByte(valid[end+1:], '"')
		escapes := 0
		for valid[end-1-escapes] == '\\' {
			escapes++
		}
		if escapes%2 == 0 {
			return end
		}
	}
}

// unquote reports false for a value that is no string. It may leave bytes that are not UTF-8.
func unquote(value []byte) (text []byte, ok bool) {
	if len(value) >= 2 && value[0] == '"' && value[len(value)-1] == '"' && isPlainText(value[1:len(value)-1]) {
		return slices.Clip(value[1 : len(value)-1]), true
	}
	var s string
	err := json.Unmarshal(value, &s)
	return []byte(s), err == nil
}

func isPlainText(text []byte) bool {
	for _, c := range text {
		if c < ' ' || c == '"' || c == '\\' {
			return false
		}
	}
	return true
}

// appendJSON gives what json.Marshal does.
func appendJSON(out []byte, value any) []byte {
	switch v := value.(type) {
	case bool:
		return strconv.AppendBool(out, v)
	case int64:
		return strconv.AppendInt(out, v, 10)
	case object:
		if names := plainNames(make([]string, 0, 8), v); len(names) > 0 {
			for i, name := range names {
				out = append(append(append(out, "{,"[min(i, 1)], '"'), name...), '"', ':')
				out = appendJSON(out, v[name])
			}
			return append(out, '}')
		}
	case []object:
		for i, o := range v {
			out = appendJSON(append(out, "[,"[min(i, 1)]), o)
		}
		if len(v) > 0 {
			return append(out, ']')
		}
	}
	encoded, _ := json.Marshal(value)
	return append(out, encoded...)
}

// plainNames appends an object's names in order, or returns nil if any is more than a word.
func plainNames(names []string, o object) []string {
	for name := range o {
		for _, c := range []byte(name) {
			if c < '_' || c > 'z' {
				return nil
			}
		}
		names = append(names, name)
	}
	slices.Sort(names)
	return names
}
