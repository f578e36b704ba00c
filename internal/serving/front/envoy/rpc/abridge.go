package rpc

import (
	"bytes"
	"errors"
	"io"
)

// maxStringBytes is the longest name or value, as it is sent, that is decoded. Huffman's
// longest code has 30 bits, so a longer one cannot fit the table of headers.
const maxStringBytes = 16 << 10

var (
	// standIn is HPACK for a string that is too long for the table as well, so it
	// empties the table just as the real one does at the client. An entry for no name
	// is a zero, a zero and then the value.
	standIn = appendHeaders(nil, "", string(bytes.Repeat([]byte{'x'}, headerTableBytes)))[2:]

	errLongNumber = errors.New("a number in HPACK is too long")
)

// abridger goes before the HPACK decoder, and swaps each long string for standIn.
//
// Envoy copies its visitors' tracing headers into its calls, at any length. The decoder
// would have to keep such a header whole, or else give up, and with it would go the
// connection and everybody else's calls. See RFC 7541, sections 5 and 6, for the format.
type abridger struct {
	decoder io.Writer
	// number is the integer that is arriving: a field's first, or a string's length.
	number []byte
	// strings counts those that the field has yet to begin.
	strings int
	// left is what has yet to come of a string, which is dropped if it is long.
	left int
	long bool
}

func (a *abridger) write(fragment []byte) (err error) {
	// Whatever passes unchanged is handed on in one piece, which begins at kept.
	for at, kept := 0, 0; err == nil; {
		switch {
		case at == len(fragment):
			return a.pass(fragment[kept:])
		case a.left > 0:
			step := min(a.left, len(fragment)-at)
			if a.left, at = a.left-step, at+step; a.long {
				kept = at
			}
		case len(a.number) == 0 && a.strings == 0 && fragment[at]&0x80 != 0 && fragment[at] != 0xff:
			at++ // a whole field from the table, as most are
		default:
			if err = a.pass(fragment[kept:at]); err == nil {
				err = a.addToNumber(fragment[at])
			}
			at++
			kept = at
		}
	}
	return err
}

// inField reports whether the block so far ends in the middle of a field.
func (a *abridger) inField() bool { return len(a.number) > 0 || a.strings > 0 || a.left > 0 }

func (a *abridger) pass(data []byte) error {
	_, err := a.decoder.Write(data)
	return err
}

// addToNumber holds a number back until it is whole.
func (a *abridger) addToNumber(b byte) error {
	const longest = 5
	a.number = append(a.number, b)
	bits, literal := 7, false
	if a.strings == 0 {
		bits, literal = fieldForm(a.number[0])
	}
	value, whole := readNumber(a.number, bits)
	if !whole && len(a.number) == longest {
		return errLongNumber
	} else if !whole {
		return nil
	}
	data := a.number
	a.number = a.number[:0]
	switch {
	case a.strings > 0:
		a.strings--
		if a.left, a.long = value, value > maxStringBytes; a.long {
			data = standIn
		}
	case literal && value == 0: // its name is not in the table
		a.strings = 2
	case literal:
		a.strings = 1
	}
	return a.pass(data)
}

// fieldForm says how many bits of a field's first byte belong to a number, and whether a value follows.
func fieldForm(first byte) (bits int, literal bool) {
	switch {
	case first&0x80 != 0: // from the table
		return 7, false
	case first&0x40 != 0: // to be added to the table
		return 6, true
	case first&0x20 != 0: // a new size for the table
		return 5, false
	}
	return 4, true
}

func readNumber(data []byte, bits int) (value int, whole bool) {
	full := 1<<bits - 1
	if value = int(data[0]) & full; value < full {
		return value, true
	}
	for i, b := range data[1:] {
		value += int(b&0x7f) << (7 * i)
		whole = b&0x80 == 0
	}
	return value, whole
}
