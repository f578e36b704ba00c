package httpd

import (
	"bufio"
	"bytes"
	"io"
	"net/http"
	"net/textproto"
	"net/url"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/net/http/httpguts"
)

// net/http's parser makes a dozen objects for each request, which costs more than reading it from the socket does.
// Nearly all heads are plain, and those are taken apart here into memory that is used again. Whatever is in the
// least unusual is left to net/http, and FuzzPlainHeads holds the two to the same result.

// mostPlainFields bounds what a pooled exchange holds.
const mostPlainFields = 24

// exchange is the memory of one request and its response.
type exchange struct {
	request http.Request
	url     url.URL
	header  http.Header
	values  [mostPlainFields]string
	content sized

	response response
}

var exchanges = sync.Pool{New: func() any {
	return &exchange{header: http.Header{}, response: response{header: http.Header{}}}
}}

// release is for an exchange of which no handler can have kept anything but strings.
func (e *exchange) release() {
	clear(e.header)
	clear(e.response.header)
	*e = exchange{header: e.header, response: response{header: e.response.header}}
	exchanges.Put(e)
}

// readPlain returns nil, and takes no input, unless a whole head has been buffered and is plain.
func (e *exchange) readPlain(input *bufio.Reader) *http.Request {
	buffered, _ := input.Peek(input.Buffered())
	end := bytes.Index(buffered, []byte("\r\n\r\n"))
	if end < 0 {
		return nil
	}
	first, fields, _ := strings.Cut(string(buffered[:end]), "\r\n")
	if !e.takeFirstLine(first) || !e.takeFields(fields) {
		return nil
	}
	input.Discard(end + len("\r\n\r\n"))
	if e.request.Body = http.NoBody; e.request.ContentLength > 0 {
		e.content = sized{input, e.request.ContentLength}
		e.request.Body = &e.content
	}
	return &e.request
}

func (e *exchange) takeFirstLine(line string) (isPlain bool) {
	method, rest, _ := strings.Cut(line, " ")
	target, protocol, _ := strings.Cut(rest, " ")
	path, query, hasQuery := strings.Cut(target, "?")
	e.url = url.URL{Path: path, RawQuery: query}
	e.request = http.Request{Method: method, URL: &e.url, RequestURI: target, Proto: protocol, ProtoMajor: 1, ProtoMinor: 1, Header: e.header}
	return (method == http.MethodPost || method == http.MethodGet) && protocol == "HTTP/1.1" && isPlainPath(path) && (!hasQuery || isPlainQuery(query))
}

func isPlainPath(path string) bool {
	for _, c := range []byte(path) {
		if !('a' <= c && c <= 'z' || '0' <= c && c <= '9' || c == '/') {
			return false
		}
	}
	return strings.HasPrefix(path, "/")
}

func isPlainQuery(query string) bool {
	for _, c := range []byte(query) {
		if c <= ' ' || c > '~' {
			return false
		}
	}
	return query != ""
}

func (e *exchange) takeFields(lines string) (isPlain bool) {
	for count := 0; lines != ""; count++ {
		var line string
		line, lines, _ = strings.Cut(lines, "\r\n")
		name, value, hasColon := strings.Cut(line, ":")
		if count == mostPlainFields || !hasColon || !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value) {
			return false
		}
		e.values[count] = textproto.TrimString(value)
		if !e.takeField(http.CanonicalHeaderKey(name), e.values[count:count+1:count+1]) {
			return false
		}
	}
	return e.request.Host != ""
}

// takeField takes a list of one value.
func (e *exchange) takeField(name string, values []string) (isPlain bool) {
	r, value := &e.request, values[0]
	switch name {
	case "Host":
		isFirst := r.Host == ""
		r.Host = value
		return isFirst && value != ""
	case lengthField:
		length, err := strconv.ParseUint(value, 10, 31)
		if r.ContentLength = int64(length); err != nil {
			return false
		}
	case "Connection":
		if r.Close = value == "close"; !r.Close && value != "keep-alive" {
			return false
		}
	case codingField, "Trailer", "Pragma":
		return false
	}
	before := len(e.header)
	e.header[name] = values
	return len(e.header) > before
}

// sized is a body whose length the head has given.
type sized struct {
	input *bufio.Reader
	left  int64
}

func (s *sized) Read(p []byte) (int, error) {
	if s.left == 0 {
		return 0, io.EOF
	}
	n, err := s.input.Read(p[:min(int64(len(p)), s.left)])
	switch s.left -= int64(n); {
	case s.left == 0:
		return n, io.EOF
	case err == io.EOF:
		return n, io.ErrUnexpectedEOF
	}
	return n, err
}

func (s *sized) Close() error { return nil }
