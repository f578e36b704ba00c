package workload

import (
	"bytes"
	"errors"
)

// frame is a RESP2 value, flattened.
type frame struct {
	// kind is its first byte, or '_' for a null.
	kind byte
	// text is a string's or an error's.
	text []byte
	// ints are the first integers in it, of count in all.
	ints  [1 + max(2*maxAllKeys, 5*maxChecks)]int64
	count int
}

var errNotRESP = errors.New("the server's reply is not RESP2")

// scan reads one value from the front of data. It returns 0 if data holds only
// part of one.
func (f *frame) scan(data []byte) (size int, err error) {
	f.count, f.text = 0, nil
	for values := 1; values > 0; values-- {
		end := size + 1
		for end < len(data) && data[end] != '\n' {
			end++
		}
		if end >= len(data) {
			return 0, nil
		} else if end < size+2 {
			return 0, errNotRESP
		}
		kind, line := data[size], data[size+1:end-1]
		n, numeric := parseInt(line)
		if size == 0 {
			f.kind = kind
		}
		switch size = end + 1; {
		case kind == '+' || kind == '-':
			f.text = line
		case kind == ':' && numeric:
			f.ints[min(f.count, len(f.ints)-1)] = n
			f.count++
		case !numeric || n > 1<<24 || kind != '$' && kind != '*':
			return 0, errNotRESP
		case n < 0:
			f.kind = '_'
		case kind == '*':
			values += int(n)
		case size+int(n)+2 > len(data):
			return 0, nil
		default:
			f.text, size = data[size:size+int(n)], size+int(n)+2
		}
	}
	return size, nil
}

func parseInt(digits []byte) (n int64, ok bool) {
	sign := int64(1)
	if len(digits) > 0 && digits[0] == '-' {
		sign, digits = -1, digits[1:]
	}
	for _, d := range digits {
		if d -= '0'; d > 9 {
			return 0, false
		}
		n = n*10 + int64(d)
	}
	return sign * n, len(digits) > 0 && len(digits) < 20
}

// errorCode is an error's first word, without the colon that a refusal has.
func (f *frame) errorCode() []byte {
	code, _, _ := bytes.Cut(f.text, []byte(" "))
	return bytes.TrimSuffix(code, []byte(":"))
}

// notServing reports an error which says that another address may do better.
func (f *frame) notServing() bool {
	code := f.errorCode()
	return f.kind == '-' && (string(code) == "LOADING" || string(code) == "CLUSTERDOWN")
}

// passing reports an error that is worth trying again after.
func (f *frame) passing() bool {
	return f.notServing() || f.kind == '-' && (string(f.errorCode()) == "TRYAGAIN" || f.unknown())
}

func (f *frame) unknown() bool { return f.kind == '-' && string(f.errorCode()) == "UNKNOWN" }

// counter is the value in a reply to GET.
func (f *frame) counter() (int64, bool) {
	if f.kind == '$' {
		return parseInt(f.text)
	}
	return 0, f.kind == '_'
}
