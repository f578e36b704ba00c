package resp

import (
	"bytes"
	"errors"
	"strconv"
)

// errIncomplete asks for more input. Any other error from the parser ends the
// connection, since there is no telling where the next command starts.
var errIncomplete = errors.New("incomplete frame")

var (
	errArrayLength = errors.New("ERR Protocol error: invalid multibulk length")
	errBulkLength  = errors.New("ERR Protocol error: invalid bulk length")
	errNotBulk     = errors.New("ERR Protocol error: expected '$'")
	errBulkEnd     = errors.New("ERR Protocol error: expected CRLF after a bulk string")
	errQuotes      = errors.New("ERR Protocol error: unbalanced quotes in request")
	errFrameSize   = errors.New("ERR Protocol error: too big request")
)

// maxArgs is above the keys that any command accepts, so that too many get that
// command's own error, and the connection lives.
const maxArgs = 8192

// parseFrame splits the first command in buf into arguments, appended to args.
// They point into buf. It returns the size of the frame, which is at most limit.
func parseFrame(args [][]byte, buf []byte, limit int) (_ [][]byte, size int, err error) {
	if len(buf) == 0 {
		return args, 0, errIncomplete
	}
	buf = buf[:min(len(buf), limit)]
	if buf[0] == '*' {
		args, size, err = parseArray(args, buf, limit)
	} else {
		args, size, err = parseInline(args, buf)
	}
	if err == errIncomplete && len(buf) == limit {
		err = errFrameSize
	}
	return args, size, err
}

// isOneFrame reports that buf is one whole command, and no more. Unlike parseFrame, it leaves an inline one as it is.
func isOneFrame(buf []byte, limit int) bool {
	if !bytes.HasPrefix(buf, []byte("*")) {
		return len(buf) > 0 && bytes.IndexByte(buf, '\n') == len(buf)-1
	}
	_, size, err := parseFrame(nil, buf, limit)
	return err == nil && size == len(buf)
}

func parseArray(args [][]byte, buf []byte, limit int) ([][]byte, int, error) {
	count, at, err := parseLength(buf, 1, maxArgs, errArrayLength)
	if err != nil {
		return args, 0, err
	}
	for range count {
		length, start := shortBulkHead(buf, at)
		if start == 0 {
			if length, start, err = parseBulkHead(buf, at, limit); err != nil {
				return args, 0, err
			}
		}
		end := start + length
		if end+2 > len(buf) {
			return args, 0, errIncomplete
		}
		if buf[end] != '\r' || buf[end+1] != '\n' {
			return args, 0, errBulkEnd
		}
		args, at = append(args, buf[start:end:end]), end+2
	}
	return args, at, nil
}

// shortBulkHead is parseBulkHead for a length of one or two digits, as nearly all are. For anything else next is zero.
func shortBulkHead(buf []byte, at int) (length, next int) {
	if at+5 > len(buf) {
		return 0, 0
	}
	head := (*[5]byte)(buf[at:])
	switch first, second := head[1]-'0', head[2]-'0'; {
	case head[0] != '$' || first > 9:
	case head[2] == '\r' && head[3] == '\n':
		return int(first), at + 4
	case second <= 9 && head[3] == '\r' && head[4] == '\n':
		return int(first*10 + second), at + 5
	}
	return 0, 0
}

func parseBulkHead(buf []byte, at, limit int) (length, next int, err error) {
	if at == len(buf) {
		return 0, 0, errIncomplete
	}
	if buf[at] != '$' {
		return 0, 0, errNotBulk
	}
	return parseLength(buf, at+1, limit, errBulkLength)
}

// parseLength reads a number of at most limit and the CRLF after it.
func parseLength(buf []byte, start, limit int, invalid error) (n, next int, err error) {
	const maxDigits = 10
	at := start
	for ; at < len(buf) && buf[at]-'0' <= 9; at++ {
		if n = n*10 + int(buf[at]-'0'); n > limit || at-start == maxDigits {
			return 0, 0, invalid
		}
	}
	switch {
	case at+2 > len(buf):
		return 0, 0, errIncomplete
	case at == start || buf[at] != '\r' || buf[at+1] != '\n':
		return 0, 0, invalid
	}
	return n, at + 2, nil
}

// parseInline reads a line as typed into telnet: words, which may be quoted.
// It unquotes in place, which is safe because a whole line is parsed only once.
func parseInline(args [][]byte, buf []byte) ([][]byte, int, error) {
	end := bytes.IndexByte(buf, '\n')
	if end < 0 {
		return args, 0, errIncomplete
	}
	for line := buf[:end]; len(line) > 0; {
		if isSpace(line[0]) {
			line = line[1:]
			continue
		}
		word, rest, ok := cutWord(line)
		if !ok {
			return args, 0, errQuotes
		}
		if len(args) == maxArgs {
			return args, 0, errArrayLength
		}
		args, line = append(args, word), rest
	}
	return args, end + 1, nil
}

func cutWord(line []byte) (word, rest []byte, ok bool) {
	word = line[:0]
	var quote byte
	for at := 0; at < len(line); at++ {
		c := line[at]
		switch {
		case quote == 0 && isSpace(c):
			return word, line[at:], true
		case quote == 0 && (c == '"' || c == '\''):
			quote = c
			continue
		case quote != 0 && c == quote:
			rest = line[at+1:]
			return word, rest, len(rest) == 0 || isSpace(rest[0])
		case quote != 0 && c == '\\' && at+1 < len(line):
			var skip int
			c, skip = unescape(line[at+1:], quote)
			at += skip
		}
		word = append(word, c)
	}
	return word, nil, quote == 0
}

// unescape decodes what follows a backslash, and says how much of it that took.
func unescape(after []byte, quote byte) (c byte, size int) {
	if quote == '\'' {
		if after[0] == quote {
			return quote, 1
		}
		return '\\', 0
	}
	if after[0] == 'x' && len(after) >= 3 {
		if n, err := strconv.ParseUint(string(after[1:3]), 16, 8); err == nil {
			return byte(n), 3
		}
	}
	if i := bytes.IndexByte([]byte("nrtba"), after[0]); i >= 0 {
		return "\n\r\t\b\a"[i], 1
	}
	return after[0], 1
}

func isSpace(c byte) bool { return c == ' ' || c == '\t' || c == '\r' }
